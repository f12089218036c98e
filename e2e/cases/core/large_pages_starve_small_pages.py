"""Without any fault or overload, a few order-history pages per second make all customers' lists wait for seconds or fail.

The zones are 40 ms apart, and 500 checkouts/s run in batches. One customer has 100 orders with 500 bytes of metadata, whose page is read 20 times
per second. Customers with one order read their lists 5 times per second. --control leaves out the checkouts.
"""
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from case_library import Cluster, build_card_cart, generate_key, run_case

DURATION_SECONDS, TICK_RATE, ORDER_COUNT, METADATA_SIZE, MAX_LATENCY_SECONDS = 12, 100, 100, 500, 0.5


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1", "--zone-rtt", "40ms")
    cluster.create_skus("tent")

    def create_order(customer: str) -> None:
        cart = build_card_cart("tent", metadata={"note": "x" * METADATA_SIZE})
        cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", cart, generate_key()).require_status(201)

    list(cluster.executor.map(create_order, ["large"] * ORDER_COUNT + [f"small-{index}" for index in range(10)]))

    def measure_request(*arguments: object) -> tuple[int, float]:
        started_at = time.monotonic()
        return cluster.send_once(*arguments).status, time.monotonic() - started_at

    futures, started_at = {"checkouts": [], "large pages": [], "small pages": []}, time.monotonic()
    with ThreadPoolExecutor(400) as executor:
        for tick in range(DURATION_SECONDS * TICK_RATE):
            time.sleep(max(started_at + tick / TICK_RATE - time.monotonic(), 0))
            if tick % 2 == 0 and not is_control:
                items = [build_card_cart("tent", customer_id=generate_key(), idempotency_key=generate_key()) for _ in range(10)]
                futures["checkouts"].append(executor.submit(measure_request, "POST", "/v1/checkouts/batch", {"checkouts": items}))
            if tick % 5 == 0:
                futures["large pages"].append(executor.submit(measure_request, "GET", f"/v1/customers/large/orders?limit={ORDER_COUNT}"))
            if tick % 20 == 3:
                futures["small pages"].append(executor.submit(measure_request, "GET", f"/v1/customers/small-{tick // 20 % 10}/orders"))
    violations = []
    for kind, results in ((kind, [future.result() for future in group]) for kind, group in futures.items() if group):
        latencies = sorted(latency for _, latency in results)
        failed_count = sum(status >= 300 or status == 0 or latency > MAX_LATENCY_SECONDS for status, latency in results)
        summary = f"{kind}: {dict(Counter(status for status, _ in results))}, median {latencies[len(results) // 2]:.3f} s, maximum {latencies[-1]:.3f} s"
        print(summary)
        if kind != "checkouts" and failed_count > len(results) / 5:
            violations.append(summary)
    return violations


run_case(find_violations)
