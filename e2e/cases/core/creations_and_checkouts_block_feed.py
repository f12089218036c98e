"""The payment database is down, shoppers send 20 checkouts/s, and four clients repeat a bulk creation of accounts. The feed then gets 429.

--control sends no checkout. CLIENT_COUNT=0 sends no creation.
"""
import os
import threading
import time
from collections import Counter

from case_library import Cluster, build_card_cart, generate_key, run_case

ROW_COUNT, CLIENT_COUNT, DURATION = 10_000, int(os.environ.get("CLIENT_COUNT", 4)), 15


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    cluster.create_skus("tent")
    cluster.send_request("POST", "/v1/customers/ann/checkouts", build_card_cart("tent"), generate_key()).require_status(201)
    cluster.pause_nodes([node for node in cluster.addresses if node.startswith("payment")])
    accounts, is_finished = [{"customer_id": generate_key(), "balance": 1} for _ in range(ROW_COUNT)], threading.Event()
    cluster.exit_stack.callback(is_finished.set)

    def repeat_creation() -> None:
        while not is_finished.wait(0.5):
            cluster.send_once("POST", "/v1/accounts", {"accounts": accounts})

    def send_checkouts() -> None:
        while not is_control and not is_finished.wait(0.05):
            cluster.start_request("POST", f"/v1/customers/{generate_key()}/checkouts", build_card_cart("tent"), generate_key(), timeout=2)

    def list_results(path: str) -> list[tuple[int, float]]:
        results, deadline = [], time.monotonic() + DURATION
        while (start := time.monotonic()) < deadline:
            results.append((cluster.send_once("GET", path, node="order-2").status, round(time.monotonic() - start, 1)))
            time.sleep(0.2)
        return results

    for client in [send_checkouts] + [repeat_creation] * CLIENT_COUNT:
        cluster.executor.submit(client)
    paths, violations = ["/v1/events", "/v1/orders"], []
    time.sleep(3)
    for path, results in zip(paths, cluster.executor.map(list_results, paths)):
        print(path, dict(Counter(status for status, _ in results)), "longest", max(latency for _, latency in results))
        if failure_count := sum(status != 200 for status, _ in results):
            violations.append(f"{failure_count} of {len(results)} reads of {path} failed")
    return violations


if __name__ == "__main__":
    run_case(find_violations)
