"""Consumers of small partitions read the feed from its start, while checkouts run at a constant rate. Their pages are short, but each scans many events.

--control has no consumer. The case fails if the p99 of checkouts exceeds MAX_P99_MS.
"""
import json
import os
import re
import subprocess
import time
from collections import Counter

from case_library import Cluster, run_case

CONSUMER_COUNT, PARTITION_COUNT = int(os.environ.get("CONSUMER_COUNT", 32)), int(os.environ.get("PARTITION_COUNT", 256))
PAGE_LIMIT, RATE, DURATION = int(os.environ.get("PAGE_LIMIT", 1000)), int(os.environ.get("RATE", 5000)), 10


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--zone-rtt", os.environ.get("ZONE_RTT", "2ms"), "--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    command = [cluster.binary, "bench", "--config", cluster.config_directory, "--skus=1000", "--accounts=20000", "--prefix=p", "--skip-audit"]
    subprocess.run([*command, "--rate=30000", "--batch=100", "--duration=8s"], capture_output=True)
    bench = subprocess.Popen([*command, "--skip-load", f"--rate={RATE}", "--warmup=1s", f"--duration={DURATION}s"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    nodes = list(cluster.addresses)

    def consume_partition(index: int) -> Counter[object]:
        counts, cursor = Counter(), ""
        while bench.poll() is None:
            page = cluster.send_once("GET", f"/v1/events?partition={index}/{PARTITION_COUNT}&limit={PAGE_LIMIT}{cursor}", node=nodes[index % len(nodes)])
            counts[page.status] += 1
            if page.status != 200:
                time.sleep(1)
                continue
            counts["events"] += len(page.body["data"])
            cursor = "&cursor=" + page.body["next_cursor"] if page.body["data"] or page.body.get("has_more") else ""
        return counts

    print(json.dumps(sum(cluster.executor.map(consume_partition, range(0 if is_control else CONSUMER_COUNT)), Counter())))
    p99_ms = float(re.findall(r"checkouts +p50 .*?, p99 ([0-9.]+) ms", bench.communicate()[0])[0])
    print(f"p99 of checkouts: {p99_ms} ms")
    return [f"the p99 of checkouts is {p99_ms} ms"] if p99_ms > float(os.environ.get("MAX_P99_MS", 100)) else []


if __name__ == "__main__":
    run_case(find_violations)
