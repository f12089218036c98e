"""Without any fault, holds of sold-out SKUs wait for seconds if bundles span two inventory groups while earlier holds expire.

RATE (1500) shoppers per second hold one to three of four SKUs with 100 units each. With CUSTOMER_COUNT (100000000), nearly all are new customers.
RATE=400 suffices with ZONE_RTT=10ms (2ms), and with CUSTOMER_COUNT=200 it also gives 503 and late expiries. --control has one inventory group.
It needs Go and four idle cores.
"""
import os

from case_library import Cluster, require_true, run_case
from holdcheck_library import start_holdcheck


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "1" if is_control else "2", "--zone-rtt", os.environ.get("ZONE_RTT", "2ms"))
    flags = f"--check-delays --duration 15s --rate {os.environ.get('RATE', '1500')} --customers {os.environ.get('CUSTOMER_COUNT', '100000000')}"
    exit_status = start_holdcheck(cluster, flags).wait()
    require_true(exit_status in (0, 1), f"holdcheck ended with exit status {exit_status}")
    return ["holdcheck has reported a violation"] if exit_status else []


run_case(find_violations)
