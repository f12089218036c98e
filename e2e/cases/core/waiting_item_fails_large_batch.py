"""One waiting item of a large batch gives hundreds of unrelated items 503, also on its retry.

The first item wants a unit that a paused order set has reserved. The other 999 are for other customers and an abundant SKU, in
serving groups, and each has 1 KiB of metadata. --control omits the metadata, so that the node submits the batch in one part.
"""
from collections import Counter

from case_library import Cluster, build_card_cart, generate_key, run_case, wait_until

BATCH_SIZE, METADATA_SIZE, ATTEMPT_COUNT = 1000, 1024, 2


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "2", "--payment-groups", "1")
    healthy_group, paused_group = sorted(cluster.list_groups("order"), key=lambda group: "order-1" not in cluster.list_members(group))
    inventory_group = next(group for group in cluster.list_groups("inventory") if "order-1" in cluster.list_members(group))
    scarce_sku, abundant_sku = cluster.select_names(inventory_group, "sku", 2)
    cluster.create_skus(scarce_sku, stock=1)
    cluster.create_skus(abundant_sku)
    paused_nodes = cluster.list_members(paused_group)
    cluster.set_faults(paused_nodes, hold_decisions=True)
    cluster.start_request("POST", f"/v1/customers/{cluster.select_names(paused_group, 'customer')[0]}/checkouts", build_card_cart(scarce_sku), generate_key())
    wait_until("a reservation", lambda: cluster.get_body(f"/v1/skus/{scarce_sku}/availability")["min_stock"] == 0)
    cluster.pause_nodes(paused_nodes)
    metadata = {} if is_control else {"note": "x" * METADATA_SIZE}
    items = [build_card_cart(abundant_sku if index else scarce_sku, customer_id=customer, idempotency_key="cart", metadata=metadata)
             for index, customer in enumerate(cluster.select_names(healthy_group, "customer", BATCH_SIZE))]
    failure_counts = []
    for _ in range(ATTEMPT_COUNT):
        results = cluster.send_request("POST", "/v1/checkouts/batch", {"checkouts": items}).require_status(200)["results"]
        statuses = Counter(result["status_code"] for result in results[1:])
        print(f"first item: {results[0]['status_code']}; other items: {dict(statuses)}")
        failure_counts.append(statuses[503])
    return [f"{failure_counts} unrelated items got 503 in {ATTEMPT_COUNT} attempts"] if all(failure_counts) else []


run_case(find_violations)
