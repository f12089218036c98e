"""A member that loses power during a resize's retention, and returns after the deletion, keeps deleted groups for ever.

status then fails with recovery_stalled. The power loss must precede the first checkpoint after the cutover, which takes up to 15 s.
--cancel powers the members off during a resize that is then cancelled. --freed does so after a second resize, which frees p10.
--control kills their processes instead, which keeps the run directories. POWER_OFF_DELAY is in seconds after the resize.
"""
import os
import sys
import threading
import time

from cluster_library import Cluster, require_condition, run_case, wait_until

STOPPED_NODES = ["o5", "p5", "p9", "p10"]


def list_groups(cluster, state):
    groups = cluster.send_request("o1", "GET", "/v1/topology", timeout=2)[1].get("groups", [])
    return {group["name"] for group in groups if group.get("state") == state}


def list_replicas(cluster, node):
    return cluster.send_request(node, "GET", "/v1/status", timeout=2)[1].get("groups") or []


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.add_spares([f"p{number}" for number in range(6, 11)])
    stop_nodes = cluster.kill_nodes if is_control else cluster.power_off_nodes
    resize_arguments = ("resize", "--order-nodes", "5", "--payment-nodes", "10")
    if "--cancel" in sys.argv:
        threading.Thread(target=cluster.run_command, args=resize_arguments, daemon=True).start()
        require_condition(wait_until(lambda: list_groups(cluster, "importing"), 30), "the resize did not start")
        cluster.require_command("stop-writes")  # It holds the resize before its first cutover.
        require_condition(wait_until(lambda: any(replica.get("standby") and replica["commit_index"] for replica in list_replicas(cluster, "p5")), 30),
                          "p5 has no committed entry in a new group")
        time.sleep(1)
        stop_nodes(STOPPED_NODES)
        cluster.require_command("resize", "--cancel")
        cluster.require_command("resume-writes")
    else:
        cluster.require_command(*resize_arguments)
        if "--freed" in sys.argv:
            cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "5")
        time.sleep(float(os.environ.get("POWER_OFF_DELAY", 1)))
        stop_nodes(STOPPED_NODES)
        cluster.require_command("settings", "retired_group_retention=1s")
    deleted_groups = wait_until(lambda: list_groups(cluster, "deleted"), 30)
    require_condition(deleted_groups, "no group was deleted")
    time.sleep(15)
    cluster.start_nodes(STOPPED_NODES)
    time.sleep(75)
    deleted_groups = list_groups(cluster, "deleted")
    kept_replicas = [(node, replica) for node in STOPPED_NODES for replica in list_replicas(cluster, node) if replica["group"] in deleted_groups]
    exit_status, output = cluster.run_command("status")
    print(*kept_replicas, output, sep="\n")
    if kept_replicas:
        print("--can-stop:", cluster.run_command("status", "--can-stop", "o4"))
        if "--freed" in sys.argv:
            print("resize:", cluster.run_command(*resize_arguments, timeout=45))
        return f"75 s after their start, nodes run deleted groups: {[(node, replica['group']) for node, replica in kept_replicas]}; status exits with {exit_status}"
    return None


run_case(find_violation)
