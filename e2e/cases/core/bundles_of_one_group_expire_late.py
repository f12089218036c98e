"""Without any fault, holds of several sold-out SKUs in one inventory group expire over 1 s late if customers have concurrent requests.

150 shoppers with CUSTOMER_COUNT (50) customer IDs hold one to three of four scarce SKUs for 1 or 2 s. A hold that still reads active 1 s
after its expires_at is read until it has expired. Afterwards all units must have returned. ZONE_RTT (2ms), INVENTORY_GROUPS (1),
SKU_COUNT (4) and STOCK (100) vary the load. --control sends each request as a new customer.
"""
import os
import random
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime
from typing import Any

from case_library import Cluster, build_cart, generate_key, require_true, run_case

SHOPPER_COUNT, OBSERVER_COUNT, DURATION_SECONDS, MAX_LATENESS_SECONDS = 150, 600, 15, 1
SKU_COUNT, STOCK = int(os.environ.get("SKU_COUNT", "4")), int(os.environ.get("STOCK", "100"))
CUSTOMER_COUNT = int(os.environ.get("CUSTOMER_COUNT", "50"))


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    zone_rtt = os.environ.get("ZONE_RTT", "2ms")
    cluster.start_nodes("--order-groups", "2", "--payment-groups", "1", "--inventory-groups", os.environ.get("INVENTORY_GROUPS", "1"), "--zone-rtt", zone_rtt)
    groups = cluster.list_groups("inventory")
    skus = [cluster.select_names(groups[index % len(groups)], f"sku{index}")[0] for index in range(SKU_COUNT)]
    cluster.create_skus(*skus, stock=STOCK)
    deadline, observations, statuses, latencies = time.monotonic() + DURATION_SECONDS, list[Future[float]](), list[int](), list[float]()

    def measure_lateness(hold: Any) -> float:
        """Returns the start of the last late read that saw the hold active, in seconds after expires_at, or 0."""
        expires_at, lateness = datetime.fromisoformat(hold["expires_at"]).timestamp(), 0.0
        if time.time() > expires_at:  # Its own creation was slow, which is not the expiry's delay.
            return lateness
        time.sleep(max(expires_at + MAX_LATENESS_SECONDS - time.time(), 0))
        while (sent_at := time.time()) and cluster.get_body(f"/v1/holds/{hold['hold_id']}")["status"] == "active":
            lateness = sent_at - expires_at
        return lateness

    def create_holds() -> None:
        while (sent_at := time.monotonic()) < deadline:
            cart = build_cart(*random.sample(skus, random.randint(1, min(3, SKU_COUNT))), ttl_seconds=random.randint(1, 2))
            path = f"/v1/customers/{generate_key() if is_control else random.randrange(CUSTOMER_COUNT)}/holds"
            response = cluster.send_once("POST", path, cart, generate_key(), node=random.choice(list(cluster.addresses)))
            statuses.append(response.status)
            latencies.append(time.monotonic() - sent_at)
            if response.status == 201:
                observations.append(executor.submit(measure_lateness, response.body))
            time.sleep(random.uniform(0, 0.2))

    with ThreadPoolExecutor(SHOPPER_COUNT + OBSERVER_COUNT) as executor:
        for shopper in [executor.submit(create_holds) for _ in range(SHOPPER_COUNT)]:
            shopper.result()
    require_true(len(observations) >= STOCK, f"expected at least {STOCK} holds, got {len(observations)}")
    delays = [lateness for observation in observations if (lateness := observation.result()) > 0]
    summary = f"{len(delays)} of {len(observations)} holds expired late, by up to {max(delays, default=0):.1f} s"
    print(f"{summary}; statuses {dict(Counter(statuses))}; longest request {max(latencies):.1f} s")
    time.sleep(3)  # A hold without an answer may still be active.
    stocks = {sku: cluster.get_body(f"/v1/skus/{sku}")["stock"] for sku in skus}
    return ([summary] if delays else []) + [f"{sku} has stock {stock}, expected {STOCK}" for sku, stock in stocks.items() if stock != STOCK]


run_case(find_violations)
