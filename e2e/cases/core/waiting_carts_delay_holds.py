"""Carts that wait for another order group's reservation delay their customer's holds, although all groups of those holds serve.

One order set is paused with the last unit of a SKU reserved. A customer of the other set has two carts that wait for that unit,
and holds of an unrelated SKU. Each checkout of a hold that is sent 0.5 s before expires_at must buy it, and each other hold must
expire within 1 s. --control sends the waiting carts as another customer of the same order group.
"""
import threading
import time
from datetime import datetime

from case_library import Cluster, build_card_cart, generate_key, run_case, wait_until

HOLD_COUNT, CART_COUNT, CHECKOUT_LEAD_SECONDS = 12, 2, 0.5


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "2", "--payment-groups", "1")
    healthy_group, paused_group = sorted(cluster.list_groups("order"), key=lambda group: "order-1" not in cluster.list_members(group))
    inventory_group = next(group for group in cluster.list_groups("inventory") if "order-1" in cluster.list_members(group))
    scarce_sku, held_sku = cluster.select_names(inventory_group, "sku", 2)
    customer, other_customer = cluster.select_names(healthy_group, "customer", 2)
    cluster.create_skus(scarce_sku, stock=1)
    cluster.create_skus(held_sku)
    holds = []
    for index in range(2 * HOLD_COUNT):
        holds.append(cluster.create_hold(customer, held_sku, 9 + index))
        time.sleep(0.13)
    paused_nodes = cluster.list_members(paused_group)
    cluster.set_faults(paused_nodes, hold_decisions=True)
    cluster.start_request("POST", f"/v1/customers/{cluster.select_names(paused_group, 'customer')[0]}/checkouts", build_card_cart(scarce_sku), generate_key())
    wait_until("a reservation", lambda: cluster.get_body(f"/v1/skus/{scarce_sku}/availability")["min_stock"] == 0)
    cluster.pause_nodes(paused_nodes)
    is_finished = threading.Event()
    cluster.exit_stack.callback(is_finished.set)

    def retry_cart() -> None:
        cart, key = build_card_cart(scarce_sku), generate_key()
        while not is_finished.is_set():
            cluster.send_once("POST", f"/v1/customers/{other_customer if is_control else customer}/checkouts", cart, key)

    def observe_hold(hold: dict[str, str], is_bought: bool) -> tuple[bool, bool]:
        """Returns whether a timely checkout was declined, and whether the expiry was late."""
        expires_at = datetime.fromisoformat(hold["expires_at"]).timestamp()
        time.sleep(max(expires_at - CHECKOUT_LEAD_SECONDS - time.time(), 0))
        lead_seconds, lateness, cart = expires_at - time.time(), 0.0, build_card_cart(held_sku, hold_id=hold["hold_id"])
        checkout = cluster.start_request("POST", f"/v1/customers/{customer}/checkouts", cart, generate_key()) if is_bought else None
        while (sent_at := time.time()) and cluster.get_body(f"/v1/holds/{hold['hold_id']}")["status"] == "active":
            lateness = max(sent_at - expires_at, 0)
            time.sleep(0.01)
        result = checkout.result().body.get("code", "committed") if checkout else "none"
        print(f"checkout {lead_seconds:.2f} s before expires_at: {result}; the hold read active until {lateness:.2f} s after expires_at")
        return result == "hold_not_active" and lead_seconds > 0.8 * CHECKOUT_LEAD_SECONDS, lateness > 1

    for _ in range(CART_COUNT):
        cluster.executor.submit(retry_cart)
    results = [future.result() for future in [cluster.executor.submit(observe_hold, hold, index % 2 == 0) for index, hold in enumerate(holds)]]
    declined_count, late_count = map(sum, zip(*results))
    message = f"{declined_count} of {HOLD_COUNT} timely checkouts were declined, and {late_count} expiries were over 1 s late"
    return [message] if declined_count + late_count > 0 else []


run_case(find_violations)
