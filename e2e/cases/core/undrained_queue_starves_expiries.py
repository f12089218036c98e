"""Without any fault, the expiries of a nearly sold-out SKU wait for as long as its queue of buyers does not drain.

Holds of the SKU expire one after another, while SHOPPER_COUNT (60) shoppers who have reached its purchase limit keep requesting its last
free unit for 15 s. The zones are ZONE_RTT (30ms) apart. --control leaves out the shoppers. Other values of LOAD have shown no bug: release
and refund return the unit at once, unfunded has empty accounts, card repeats a used authorization, and timeout disconnects early.
"""
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

from case_library import Cluster, build_card_cart, build_cart, generate_key, run_case

SHOPPER_COUNT, HOLD_COUNT, DURATION_SECONDS, SKU = int(os.environ.get("SHOPPER_COUNT", "60")), 6, 15, "scarce"
LOAD = os.environ.get("LOAD", "limit")


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--payment-groups", "1", "--inventory-groups", "1", "--zone-rtt", os.environ.get("ZONE_RTT", "30ms"))
    customers = [f"shopper-{index}" for index in range(SHOPPER_COUNT)]
    cluster.send_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 0} for customer in customers]}).require_status(200)
    row = {"sku": SKU, "price": 100, "stock": SHOPPER_COUNT + HOLD_COUNT + 1, "purchase_limit": 1 if LOAD == "limit" else None}
    cluster.send_request("POST", "/v1/skus", {"skus": [row]}).require_status(200)
    first_carts = {customer: build_card_cart(SKU) for customer in customers}
    for future in [cluster.start_request("POST", f"/v1/customers/{customer}/checkouts", cart, generate_key()) for customer, cart in first_carts.items()]:
        future.result().require_status(201)
    holds = [cluster.create_hold(f"holder-{index}", SKU, 3 + index) for index in range(HOLD_COUNT)]
    deadline, results = time.monotonic() + DURATION_SECONDS, list[object]()

    def run_shopper(customer: str) -> None:
        while time.monotonic() < deadline:
            cart = {"release": build_cart(SKU, ttl_seconds=600), "unfunded": build_cart(SKU), "card": first_carts[customer]}.get(LOAD, build_card_cart(SKU))
            path = f"/v1/customers/{customer}/{'holds' if LOAD == 'release' else 'checkouts'}"
            response = cluster.send_once("POST", path, cart, generate_key(), timeout=0.01 if LOAD == "timeout" else 10)
            results.append(response.body.get("code", response.status))
            if response.status == 201 and LOAD == "release":
                cluster.send_request("POST", f"/v1/holds/{response.body['hold_id']}/release").require_status(200)
            elif response.status == 201:
                cluster.send_request("POST", f"/v1/orders/{response.body['order_id']}/refunds", {"restock": True}, generate_key()).require_status(201)
            time.sleep(random.uniform(0, 0.1))

    def measure_lateness(hold: Any) -> float:
        """Returns the start of the last read that saw the hold active, in seconds after expires_at."""
        expires_at, lateness = datetime.fromisoformat(hold["expires_at"]).timestamp(), 0.0
        time.sleep(max(expires_at - time.time(), 0))
        while (sent_at := time.time()) and cluster.get_body(f"/v1/holds/{hold['hold_id']}")["status"] == "active":
            lateness = sent_at - expires_at
            time.sleep(0.05)
        return lateness

    with ThreadPoolExecutor(SHOPPER_COUNT + HOLD_COUNT) as executor:
        shoppers = [] if is_control else [executor.submit(run_shopper, customer) for customer in customers]
        delays = list(executor.map(measure_lateness, holds))
        for shopper in shoppers:
            shopper.result()
    print(f"delays {[round(delay, 2) for delay in delays]}; results {dict(Counter(results))}")
    late_count = sum(delay > 1 for delay in delays)
    return [f"{late_count} of {HOLD_COUNT} holds expired late, by up to {max(delays):.1f} s"] if late_count else []


run_case(find_violations)
