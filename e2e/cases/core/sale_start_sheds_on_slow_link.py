"""A rise of the demand far below capacity gets 429 if a checkout takes 100 to 200 ms.

The zones are ZONE_RTT apart (70 ms). Three times, the demand rises from 200 to PEAK_RATE (3,000) checkouts/s for 3 s. Checkouts are
sent in batches, 100 per second, and never repeated. --control puts the zones 2 ms apart.
"""
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from case_library import Cluster, build_card_cart, generate_key, run_case

BASE_RATE, PEAK_RATE, TICK_RATE, STEP_COUNT = 200, int(os.environ.get("PEAK_RATE", 3000)), 100, 3


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1", "--zone-rtt", "2ms" if is_control else os.environ.get("ZONE_RTT", "70ms"))
    cluster.create_skus("tent")

    def send_batch(item_count: int) -> tuple[list[int], float]:
        items = [build_card_cart("tent", customer_id=generate_key(), idempotency_key=generate_key()) for _ in range(item_count)]
        started_at = time.monotonic()
        response = cluster.send_once("POST", "/v1/checkouts/batch", {"checkouts": items})
        statuses = [result["status_code"] for result in response.body["results"]] if response.status == 200 else [response.status] * item_count
        return statuses, time.monotonic() - started_at

    phases = [("base", [BASE_RATE] * 4 * TICK_RATE), ("peak", [PEAK_RATE] * 3 * TICK_RATE)] * STEP_COUNT
    futures_by_phase, due_at = [], time.monotonic()
    with ThreadPoolExecutor(300) as executor:
        for name, rates in phases:
            futures_by_phase.append((name, futures := []))
            for rate in rates:
                time.sleep(max((due_at := due_at + 1 / TICK_RATE) - time.monotonic(), 0))
                futures.append(executor.submit(send_batch, round(rate / TICK_RATE)))
    violations = []
    for name, futures in futures_by_phase:
        counts = Counter(status for future in futures for status in future.result()[0])
        latencies = sorted(future.result()[1] for future in futures)
        print(summary := f"{name}: {dict(counts)}, median {latencies[len(latencies) // 2]:.3f} s, maximum {latencies[-1]:.3f} s")
        if counts[429] > 0:
            violations.append(summary)
    return violations


run_case(find_violations)
