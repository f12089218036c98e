"""Without any fault, fewer large holds than the documented 3,000 per second make one-line holds expire over 1 s late.

The zones are ZONE_RTT apart (60 ms). HOLD_COUNT (2,000) holds of 100 lines expire within one second, and ten one-line holds of other
customers and another SKU in the following second. --control gives the large holds one line.
"""
import math
import os
import time
from datetime import datetime
from typing import Any

from case_library import Cluster, build_cart, generate_key, require_true, run_case

HOLD_COUNT, LINE_COUNT, SMALL_COUNT, SETUP_SECONDS = int(os.environ.get("HOLD_COUNT", 2000)), 100, 10, 20


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1", "--zone-rtt", os.environ.get("ZONE_RTT", "60ms"))
    skus = [f"{index:036}" for index in range(LINE_COUNT)]
    cluster.create_skus("tent", *skus)
    due_at = time.time() + SETUP_SECONDS

    def create_large_hold(index: int) -> None:
        cart = build_cart(*skus[:1 if is_control else LINE_COUNT], ttl_seconds=math.ceil(due_at - time.time()))
        cluster.send_request("POST", f"/v1/customers/large-{index}/holds", cart, generate_key()).require_status(201)

    def measure_lateness(hold: Any) -> float:
        """Returns the start of the last read that saw the hold active, in seconds after expires_at."""
        expires_at, lateness = datetime.fromisoformat(hold["expires_at"]).timestamp(), 0.0
        time.sleep(max(expires_at - time.time(), 0))
        while (sent_at := time.time()) and cluster.get_body(f"/v1/holds/{hold['hold_id']}")["status"] == "active":
            lateness = sent_at - expires_at
        return lateness

    list(cluster.executor.map(create_large_hold, range(HOLD_COUNT)))
    holds = [cluster.create_hold(f"small-{index}", "tent", math.ceil(due_at + 1 - time.time())) for index in range(SMALL_COUNT)]
    require_true(time.time() < due_at, f"the set-up took over {SETUP_SECONDS} s")
    delays = sorted(round(delay, 2) for delay in cluster.executor.map(measure_lateness, holds))
    print(summary := f"one-line holds read active until {delays} s after expires_at")
    return [summary] if delays[-1] > 1 else []


run_case(find_violations)
