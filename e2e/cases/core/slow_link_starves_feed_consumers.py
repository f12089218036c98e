"""Zones are 30 ms apart, 1,000 checkouts/s commit, and 128 consumers read one partition of the feed each. Many of their pages fail without any fault.

--control has 2 ms between the zones.
"""
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from case_library import Cluster, run_case, wait_until

CONSUMER_COUNT, PAGE_LIMIT, DURATION = int(os.environ.get("CONSUMER_COUNT", 128)), int(os.environ.get("PAGE_LIMIT", 1000)), 20


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--zone-rtt", "2ms" if is_control else "30ms", "--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    bench = subprocess.Popen([cluster.binary, "bench", "--config", cluster.config_directory, "--rate=1000", "--skus=1000", "--accounts=20000", "--duration=60s", "--skip-audit"],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.exit_stack.callback(bench.wait)
    cluster.exit_stack.callback(bench.kill)
    wait_until("order", lambda: cluster.get_body("/v1/orders?limit=1")["data"], 60)
    nodes, deadline = list(cluster.addresses), time.monotonic() + DURATION

    def consume_partition(index: int) -> list[tuple[int, float]]:
        results, cursor = [], ""
        while (start := time.monotonic()) < deadline:
            page = cluster.send_once("GET", f"/v1/events?partition={index}/{CONSUMER_COUNT}&limit={PAGE_LIMIT}&wait=5{cursor}", node=nodes[index % len(nodes)], timeout=30)
            results.append((page.status, time.monotonic() - start))
            if page.status == 200:
                cursor = "&cursor=" + page.body["next_cursor"]
            time.sleep(1)
        return results

    with ThreadPoolExecutor(CONSUMER_COUNT) as executor:
        consumers = list(executor.map(consume_partition, range(CONSUMER_COUNT)))
    counts = Counter(status for results in consumers for status, _ in results)
    latencies = sorted(latency for results in consumers for status, latency in results if status == 200)
    starved_count = sum(all(status != 200 for status, _ in results) for results in consumers)
    summary = f"statuses {dict(counts)}, median of a page {latencies[len(latencies) // 2]:.2f} s, {starved_count} consumers without any page"
    print(summary)
    return [summary] if set(counts) != {200} else []


if __name__ == "__main__":
    run_case(find_violations)
