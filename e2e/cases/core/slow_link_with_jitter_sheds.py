"""A gateway behind a slow link whose delay varies answers 429 although no node is overloaded.

The gateway gets 500 checkouts/s in batches, with a client timeout of 500 ms. After 2 s its peer traffic is delayed by 700 ms, and by
100 ms more during every other second. --control keeps the delay at 700 ms.
"""
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from case_library import Cluster, build_card_cart, generate_key, run_case

GATEWAY, TICK_RATE, BATCH_SIZE, DURATION_SECONDS, DELAY_MILLISECONDS, JITTER_MILLISECONDS = "gateway-1", 50, 10, 14, 700, 100


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--gateway-nodes", "1", "--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    cluster.create_skus("tent")

    def send_batch() -> list[int]:
        items = [build_card_cart("tent", customer_id=generate_key(), idempotency_key=generate_key()) for _ in range(BATCH_SIZE)]
        response = cluster.send_once("POST", "/v1/checkouts/batch", {"checkouts": items}, node=GATEWAY, timeout=0.5)
        return [result["status_code"] for result in response.body["results"]] if response.status == 200 else [response.status] * BATCH_SIZE

    futures, started_at = [], time.monotonic()
    with ThreadPoolExecutor(100) as executor:
        for tick in range(DURATION_SECONDS * TICK_RATE):
            time.sleep(max(started_at + tick / TICK_RATE - time.monotonic(), 0))
            if tick % TICK_RATE == 0 and (second := tick // TICK_RATE) >= 2:
                cluster.set_faults([GATEWAY], delay_ms=DELAY_MILLISECONDS + (0 if is_control else second % 2 * JITTER_MILLISECONDS))
            futures.append(executor.submit(send_batch))
    counts = Counter(status for future in futures for status in future.result())
    print(summary := f"checkouts by status (0 is a timeout): {dict(counts)}")
    return [summary] if counts[429] > 0 else []


run_case(find_violations)
