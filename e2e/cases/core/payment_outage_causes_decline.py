"""While one of two payment sets is paused, a customer of the other gets a stored out_of_stock although the committed stock is never below 1.

The stock is 1, beside a hold of a bundle. Two carts of the paused set's customers reserve or await the SKU until their attempts time out. They have no account.
Two card carts wait behind them. The hold's release is acknowledged, and neither card cart has an order afterwards. One then buys a unit, the other is
declined, and the stock ends at 1. --control leaves out the second cart of the paused set.
"""
import time

from case_library import Cluster, build_card_cart, build_cart, generate_key, run_case

STEP_SECONDS, RESUME_SECONDS = 0.03, 2


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--payment-nodes", "10", "--payment-groups", "2", "--order-groups", "4", "--inventory-groups", "2")
    paused_group = cluster.list_groups("payment")[1]
    holder, *buyers = cluster.select_names(cluster.list_groups("order")[0], "buyer", 3)
    stalled_customers = [cluster.select_names(group, "stalled")[0] for group in cluster.list_groups("order") if group["first_slot"] >= paused_group["first_slot"]]
    sku, other_sku = (cluster.select_names(group, "tent")[0] for group in cluster.list_groups("inventory"))
    cluster.create_skus(sku, other_sku, stock=2)
    hold = cluster.send_request("POST", f"/v1/customers/{holder}/holds", build_cart(sku, other_sku, ttl_seconds=600), generate_key()).require_status(201)
    cluster.create_skus("socks")
    for customer in (*stalled_customers, holder):  # This opens the streams to both payment groups.
        cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", build_card_cart("socks"), generate_key()).require_status(201)
    time.sleep(10 * STEP_SECONDS)
    cluster.pause_nodes(cluster.list_members(paused_group))
    key = generate_key()
    for customer in stalled_customers[:1 if is_control else 2]:
        cluster.start_request("POST", f"/v1/customers/{customer}/checkouts", build_cart(sku), key)
        time.sleep(5 * STEP_SECONDS)
    carts = [cluster.start_request("POST", f"/v1/customers/{buyer}/checkouts", build_card_cart(sku), key) for buyer in buyers]
    time.sleep(STEP_SECONDS)
    cluster.send_once("POST", f"/v1/holds/{hold['hold_id']}/release").require_status(200)
    time.sleep(STEP_SECONDS)
    order_counts = [len(cluster.get_body(f"/v1/customers/{buyer}/orders")["data"]) for buyer in buyers]
    time.sleep(RESUME_SECONDS)
    cluster.resume_nodes()
    outcomes = [f"{response.status} {response.body.get('code', '')}".strip() for response in (cart.result() for cart in carts)]
    final_stock = cluster.get_body(f"/v1/skus/{sku}")["stock"]
    summary = f"after the release's 200 the buyers had {order_counts} orders, then they got {outcomes}, and the final stock is {final_stock}"
    print(summary)
    return [summary] if "409 out_of_stock" in outcomes and not any(order_counts) else []


run_case(find_violations)
