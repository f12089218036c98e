"""One slow order set delays the expiries of a sold-out SKU in the other set, whose groups all serve normally.

100 shoppers, a fifth of them in the slow set, hold one scarce SKU for 1 or 2 s. Only the holds of the healthy set are observed.
FAULT is a delay of the slow set's messages (300ms), or pause, which has shown no bug. --control leaves out the fault.
"""
import os
import random
import subprocess
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime
from typing import Any

from case_library import Cluster, build_cart, generate_key, run_case

SHOPPER_COUNT, OBSERVER_COUNT, STOCK, DURATION_SECONDS, FAULT = 100, 400, 60, 15, os.environ.get("FAULT", "300ms")


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "2", "--payment-groups", "1", "--zone-rtt", "2ms")
    healthy_group, slow_group = sorted(cluster.list_groups("order"), key=lambda group: "order-1" not in cluster.list_members(group))
    sku = cluster.select_names(next(group for group in cluster.list_groups("inventory") if "order-1" in cluster.list_members(group)), "sku")[0]
    healthy_customers, slow_customers = (cluster.select_names(group, "customer", 5000) for group in (healthy_group, slow_group))
    cluster.create_skus(sku, stock=STOCK)
    slow_nodes = cluster.list_members(slow_group)
    if not is_control and FAULT != "pause":
        subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, "slow", *slow_nodes, "--delay", FAULT], check=True, capture_output=True)
    deadline, observations, statuses = time.monotonic() + DURATION_SECONDS, list[Future[float]](), list[int]()

    def measure_lateness(hold: Any) -> float:
        """Returns the start of the last late read that saw the hold active, in seconds after expires_at, or 0."""
        expires_at, lateness = datetime.fromisoformat(hold["expires_at"]).timestamp(), 0.0
        if time.time() > expires_at:  # Its own creation was slow, which is not the expiry's delay.
            return lateness
        time.sleep(max(expires_at + 1 - time.time(), 0))
        while (sent_at := time.time()) and cluster.get_body(f"/v1/holds/{hold['hold_id']}")["status"] == "active":
            lateness = sent_at - expires_at
            time.sleep(0.05)
        return lateness

    def create_holds(is_healthy: bool) -> None:
        while time.monotonic() < deadline:
            path = f"/v1/customers/{random.choice(healthy_customers if is_healthy else slow_customers)}/holds"
            response = cluster.send_once("POST", path, build_cart(sku, ttl_seconds=random.randint(1, 2)), generate_key())
            if is_healthy:
                statuses.append(response.status)
            if response.status == 201 and is_healthy:
                observations.append(executor.submit(measure_lateness, response.body))
            time.sleep(random.uniform(0, 0.2))

    with ThreadPoolExecutor(SHOPPER_COUNT + OBSERVER_COUNT) as executor:
        shoppers = [executor.submit(create_holds, index % 5 > 0) for index in range(SHOPPER_COUNT)]
        while not is_control and FAULT == "pause" and time.monotonic() < deadline:
            time.sleep(random.uniform(0.02, 0.3))
            cluster.pause_nodes(slow_nodes)
            time.sleep(1.5)
            cluster.resume_nodes()
        for shopper in shoppers:
            shopper.result()
    delays = [lateness for observation in observations if (lateness := observation.result()) > 0]
    summary = f"{len(delays)} of {len(observations)} holds of the healthy set expired late, by up to {max(delays, default=0):.1f} s"
    print(f"{summary}; statuses {dict(Counter(statuses))}")
    return [summary] if delays else []


run_case(find_violations)
