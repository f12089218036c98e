"""Two replacements while the metadata leader's wall clock is 400 days ahead use up the hourly limit for those 400 days.

After the correction, all clocks advance by two hours in place of a wait. --control has no wrong clock. It uses 50 ports.
"""
import time

from clock_library import ClockOffsets
from cluster_library import Cluster, require_condition, run_case


def find_violation(environment, is_control):
    cluster, clocks = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), ClockOffsets(environment)
    cluster.add_spares(["p6", "p8", "p10"])
    cluster.require_command("settings", "dead_node_timeout=10s")
    leader = cluster.get_leaders()["metadata"]
    clocks.offsets[cluster, leader] = 0 if is_control else 400 * 86400
    for node in ("p1", "p3"):
        cluster.kill_nodes([node])
        cluster.require_health()
    require_condition(cluster.get_leaders()["metadata"] == leader, "the metadata group has changed its leader")
    clocks.offsets.update({(cluster, node): 7200 for node in cluster.processes})
    time.sleep(1)
    cluster.kill_nodes(["p5"])
    exit_status, output = cluster.run_command("status", "--wait", "40s")
    if exit_status != 0:
        require_condition("replacement_blocked" in output, output)
        return "two hours later: " + next(line for line in output.splitlines() if "replacement_blocked" in line)
    return None


if __name__ == "__main__":
    run_case(find_violation)
