"""A cart gets a stored out_of_stock although the SKU's committed stock is never below 1. Only two aborted reservations cause it.

The stock is 1. Two carts of customers without an account get 402, but their order leaders deliver the aborts late. Two card carts wait behind them.
A restock of 1 is acknowledged, and neither card cart has an outcome afterwards. The first abort arrives, and one card cart buys a unit. The other
is declined, and the stock ends at 1. --control leaves out the second cart without an account.
"""
import time

from case_library import Cluster, build_card_cart, build_cart, generate_key, require_true, run_case

QUEUE_EXPIRY_SECONDS, STEP_SECONDS = 2.2, 0.05


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "15", "--order-groups", "3", "--inventory-groups", "1")
    healthy_group, first_group, second_group = cluster.list_groups("order")
    first_nodes, second_nodes = cluster.list_members(first_group), cluster.list_members(second_group)
    sku, buyers = cluster.select_names(healthy_group, "tent")[0], cluster.select_names(healthy_group, "buyer", 2)
    first_customers, second_customer = cluster.select_names(first_group, "unfunded", 2), cluster.select_names(second_group, "unfunded")[0]
    cluster.create_skus(sku, stock=1)
    cluster.create_skus("socks")
    for group in cluster.list_groups("order"):  # This opens each order group's streams.
        cluster.send_request("POST", f"/v1/customers/{cluster.select_names(group, 'other')[0]}/checkouts", build_card_cart("socks"), generate_key()).require_status(201)

    def send_unfunded_cart(customer: str) -> None:
        cluster.send_once("POST", f"/v1/customers/{customer}/checkouts", build_cart(sku), generate_key()).require_status(402)
        time.sleep(STEP_SECONDS)

    cluster.set_faults(first_nodes + second_nodes, hold_delivery=True)
    for customer in first_customers:  # The second of these only starts the queue's stall timeout, after which a restock does not wait.
        send_unfunded_cart(customer)
    time.sleep(QUEUE_EXPIRY_SECONDS)
    require_true(cluster.get_body(f"/v1/skus/{sku}/availability")["min_stock"] == 0, "the declined cart has no reservation")
    if not is_control:
        send_unfunded_cart(second_customer)
    key = generate_key()
    carts = [cluster.start_request("POST", f"/v1/customers/{buyer}/checkouts", build_card_cart(sku), key) for buyer in buyers]
    time.sleep(STEP_SECONDS)
    cluster.send_once("POST", f"/v1/skus/{sku}/adjustments", {"delta": 1}, generate_key()).require_status(201)
    time.sleep(STEP_SECONDS)
    order_counts = [len(cluster.get_body(f"/v1/customers/{buyer}/orders")["data"]) for buyer in buyers]
    cluster.set_faults(first_nodes)
    time.sleep(6 * STEP_SECONDS)
    cluster.set_faults(second_nodes)
    responses = [cart.result() for cart in carts]
    outcomes = [f"{response.status} {response.body.get('code', '')}".strip() for response in responses]
    final_stock = cluster.get_body(f"/v1/skus/{sku}")["stock"]
    summary = f"after the restock's 201 the buyers had {order_counts} orders, then they got {outcomes}, and the final stock is {final_stock}"
    print(summary)
    return [summary] if "409 out_of_stock" in outcomes and not any(order_counts) else []


run_case(find_violations)
