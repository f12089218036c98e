"""Without any fault, holds of several sold-out SKUs expire over 1 s late.

120 shoppers, each request as a new customer, hold one to three of four scarce SKUs in four inventory groups for 1 s. The zones are
30 ms apart. A hold that still reads active 1 s after its expires_at is read until it has expired. --control holds one SKU at a time.
"""
import random
import time
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime
from typing import Any

from case_library import Cluster, build_cart, generate_key, require_true, run_case

SHOPPER_COUNT, OBSERVER_COUNT, STOCK, DURATION_SECONDS, MAX_LATENESS_SECONDS = 120, 400, 40, 20, 1


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "4", "--zone-rtt", "30ms")
    skus = [cluster.select_names(group, "sku")[0] for group in cluster.list_groups("inventory")]
    cluster.create_skus(*skus, stock=STOCK)
    deadline, observations = time.monotonic() + DURATION_SECONDS, list[Future[float]]()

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
        while time.monotonic() < deadline:
            cart = build_cart(*random.sample(skus, 1 if is_control else random.randint(1, 3)), ttl_seconds=1)
            response = cluster.send_once("POST", f"/v1/customers/{generate_key()}/holds", cart, generate_key(), node=random.choice(list(cluster.addresses)))
            if response.status == 201:
                observations.append(executor.submit(measure_lateness, response.body))
            time.sleep(random.uniform(0, 0.2))

    with ThreadPoolExecutor(SHOPPER_COUNT + OBSERVER_COUNT) as executor:
        for shopper in [executor.submit(create_holds) for _ in range(SHOPPER_COUNT)]:
            shopper.result()
    require_true(len(observations) >= STOCK, f"expected at least {STOCK} holds, got {len(observations)}")
    delays = [lateness for observation in observations if (lateness := observation.result()) > 0]
    summary = f"{len(delays)} of {len(observations)} holds expired late, by up to {max(delays, default=0):.1f} s"
    print(summary)
    return [summary] if delays else []


run_case(find_violations)
