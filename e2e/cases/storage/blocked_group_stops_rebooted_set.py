"""After a power failure of the order nodes, one order group that waits for a lost row stops all sales.

1. order-0 acknowledges a change of a row, which goes bad on all five replicas before a checkpoint. order-0 is blocked, and order-1 sells.
2. The order nodes lose power, and start again with intact logs.
Expected (docs/known-issues.md, lost-row-stops-group): only the requests of order-0 get 503. --control kills the processes in step 2, without a reboot.
"""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from blocked_group_library import BUYER, block_group, create_cluster, send_checkout  # noqa: E402
from cluster_library import require_condition, run_case  # noqa: E402


def find_violation(environment, is_control):
    cluster = create_cluster(environment)
    block_group(cluster)
    require_condition(send_checkout(cluster, BUYER, "before")[0] == 201, "order-1 does not sell beside the blocked group")
    (cluster.kill_nodes if is_control else cluster.power_off_nodes)(cluster.order_nodes)
    cluster.start_nodes(cluster.order_nodes)
    status_code, _ = send_checkout(cluster, BUYER, "after", retry_timeout=30)
    if status_code == 201:
        return None
    print(cluster.run_command("status")[1])
    return f"30 s after the start, a checkout of order-1 gets {status_code}"


run_case(find_violation)
