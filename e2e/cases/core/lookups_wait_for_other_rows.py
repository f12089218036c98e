"""One order set is down with one checkout in doubt. Lookups of other accounts fail, and one lookup of its SKU makes those of other SKUs fail.

--control leaves no checkout in doubt.
"""
import threading
import time

from case_library import Cluster, build_card_cart, generate_key, run_case, wait_until

SKU_COUNT, DURATION = 10_000, 20


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "1", "--payment-groups", "1")
    inventory_nodes = cluster.list_members(cluster.list_groups("inventory")[0])
    healthy_group, failed_group = sorted(cluster.list_groups("order"), key=lambda group: cluster.list_members(group) != inventory_nodes)
    failed_nodes, node, customer = cluster.list_members(failed_group), inventory_nodes[0], cluster.select_names(healthy_group, "customer")[0]
    skus = [generate_key() for _ in range(SKU_COUNT)]
    cluster.create_skus(*skus)
    cluster.create_skus("other")
    cluster.send_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1}]}).require_status(200)
    if not is_control:
        cluster.set_faults(failed_nodes, hold_decisions=True)
        cart = build_card_cart(*sorted(skus)[::SKU_COUNT // 10])
        cluster.start_request("POST", f"/v1/customers/{cluster.select_names(failed_group, 'customer')[0]}/checkouts", cart, generate_key(), node=node)
        wait_until("reservation", lambda: (row := cluster.get_body(f"/v1/skus/{min(skus)}/availability"))["min_stock"] < row["max_stock"])
    cluster.pause_nodes(failed_nodes)
    is_finished = threading.Event()

    def repeat_lookup() -> None:
        while not is_finished.wait(0.5):
            cluster.send_once("POST", "/v1/lookups/skus", {"names": skus}, node=node)

    def list_results(request: tuple[str, str, object]) -> list[tuple[int, float]]:
        results, deadline = [], time.monotonic() + DURATION
        while (start := time.monotonic()) < deadline:
            results.append((cluster.send_once(*request, node=node).status, round(time.monotonic() - start, 1)))
            time.sleep(0.5)
        return results

    requests = [("GET", f"/v1/customers/{customer}/account", None), ("POST", "/v1/lookups/accounts", {"names": [customer]}),
                ("POST", "/v1/lookups/skus", {"names": ["other"]}), ("POST", "/v1/lookups/availability", {"names": skus[:1000]}),
                ("GET", "/v1/orders?group=" + healthy_group["group"], None)]
    reader, violations = cluster.executor.submit(repeat_lookup), []
    for (_, path, _), results in zip(requests, cluster.executor.map(list_results, requests)):
        print(path, results)
        if failure_count := sum(status != 200 for status, _ in results):
            violations.append(f"{failure_count} of {len(results)} requests to {path} failed")
    is_finished.set()
    reader.result()
    return violations


if __name__ == "__main__":
    run_case(find_violations)
