"""Refunds that wait for a failed inventory group make the refunds and releases of healthy groups fail.

One of two order sets is paused. 1,000 workers each repeat the refund of a 100-line order that restocks a SKU of that set.
Meanwhile, one-line refunds and releases that need only the other set are sent, 10 per second each. --control sends no large refunds.
"""
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from case_library import Cluster, build_card_cart, generate_key, run_case

WORKER_COUNT, LINE_COUNT, SMALL_COUNT, MAX_LATENCY_SECONDS = 1000, 100, 100, 0.5


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "2", "--payment-groups", "1")
    (order_group, paused_group), (healthy_inventory, paused_inventory) = (
        sorted(cluster.list_groups(kind), key=lambda group: "order-1" not in cluster.list_members(group)) for kind in ("order", "inventory"))
    skus = cluster.select_names(healthy_inventory, "s" * 32, LINE_COUNT - 1) + cluster.select_names(paused_inventory, "sku")
    customers = cluster.select_names(order_group, "customer", WORKER_COUNT + SMALL_COUNT)
    cluster.create_skus(*skus)

    def create_order(customer: str, line_count: int) -> str:
        order = cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", build_card_cart(*skus[:line_count]), generate_key()).require_status(201)
        return f"/v1/orders/{order['order_id']}/refunds"

    large_paths = list(cluster.executor.map(create_order, customers[SMALL_COUNT:], [LINE_COUNT] * WORKER_COUNT))
    refund_paths = list(cluster.executor.map(create_order, customers[:SMALL_COUNT], [1] * SMALL_COUNT))
    release_paths = [f"/v1/holds/{cluster.create_hold(customer, skus[0], 600)['hold_id']}/release" for customer in customers[:SMALL_COUNT]]
    time.sleep(1)
    cluster.pause_nodes(cluster.list_members(paused_group))
    time.sleep(2)
    is_finished = threading.Event()

    def repeat_refund(path: str) -> None:
        key = generate_key()
        while not is_finished.is_set():
            is_finished.wait(1 if cluster.send_once("POST", path, {"restock": True}, key).status == 429 else 0.05)

    def measure_request(*arguments: object) -> tuple[int, float]:
        started_at = time.monotonic()
        return cluster.send_once("POST", *arguments).status, time.monotonic() - started_at

    futures, violations = {"refunds": [], "releases": []}, []
    with ThreadPoolExecutor(WORKER_COUNT + 2 * SMALL_COUNT) as executor:
        try:
            for path in [] if is_control else large_paths:
                executor.submit(repeat_refund, path)
                time.sleep(0.005)
            for refund_path, release_path in zip(refund_paths, release_paths):
                futures["refunds"].append(executor.submit(measure_request, refund_path, {"restock": True}, generate_key()))
                futures["releases"].append(executor.submit(measure_request, release_path))
                time.sleep(0.1)
            results_by_kind = {kind: [future.result() for future in group] for kind, group in futures.items()}
        finally:
            is_finished.set()
    for kind, results in results_by_kind.items():
        latencies = sorted(latency for _, latency in results)
        print(summary := f"{kind}: {dict(Counter(status for status, _ in results))}, median {latencies[len(results) // 2]:.3f} s, maximum {latencies[-1]:.3f} s")
        if sum(status not in (200, 201) or latency > MAX_LATENCY_SECONDS for status, latency in results) > len(results) / 5:
            violations.append(summary)
    return violations


run_case(find_violations)
