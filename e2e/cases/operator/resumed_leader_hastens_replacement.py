"""Pauses the zone of the metadata leader for longer than dead_node_timeout. One of its members returns 15 s after the others.

Expected: no replacement within dead_node_timeout of the zone's return. The new metadata leader restarts when the zone resumes; --control omits that.
"""
import signal
import time

from cluster_library import ZONES, Cluster, require_condition, run_case, wait_until
from metadata_library import read_log

TIMEOUT_SECONDS = 25


def get_metadata_leader(cluster, nodes):
    for node in nodes:
        status = cluster.send_request(node, "GET", "/v1/status", timeout=2)[1]
        if any(replica["group"] == "metadata" and replica["state"] == "leader" for replica in status.get("groups") or []):
            return node
    return None


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.add_spares(["p6", "p8", "p10"])
    cluster.require_command("settings", f"dead_node_timeout={TIMEOUT_SECONDS}s")
    time.sleep(TIMEOUT_SECONDS + 3)
    leader = wait_until(lambda: get_metadata_leader(cluster, cluster.order_nodes), 10)
    require_condition(leader, "the metadata group has no leader")
    zone = [node for node in cluster.nodes if ZONES[(int(node[1:]) - 1) % 5] == ZONES[int(leader[1:]) - 1]]
    late_member, spare = next(node for node in zone if node in cluster.payment_nodes), zone[-1]
    paused = [node for node in zone if node != late_member]
    cluster.signal_nodes(paused, signal.SIGSTOP)
    cluster.kill_nodes([late_member])
    time.sleep(TIMEOUT_SECONDS + 5)
    successor = get_metadata_leader(cluster, [node for node in cluster.order_nodes if node not in zone])
    require_condition(successor, "the metadata group has no leader without the zone")
    if not is_control:
        cluster.kill_nodes([successor])
    cluster.signal_nodes(paused, signal.SIGCONT)
    resumed_at, log_length = time.monotonic(), len(read_log(cluster, spare))
    if not is_control:
        cluster.start_nodes([successor])
    is_replaced = wait_until(lambda: cluster.send_request(spare, "GET", "/v1/status", timeout=2)[1].get("groups"), 15, 0.3)
    print(f"leaders: {leader}, {successor}, {get_metadata_leader(cluster, cluster.order_nodes)}; {read_log(cluster, spare)[log_length:][:600]}")
    if is_replaced:
        delay = time.monotonic() - resumed_at
        cluster.start_nodes([late_member])
        wait_until(lambda: cluster.processes[late_member].poll() is not None, 10)
        return (f"{spare} has replaced {late_member} {delay:.0f} s after the zone's return, expected at least {TIMEOUT_SECONDS} s; "
                f"{late_member} exits with status {cluster.processes[late_member].poll()}")
    return None


run_case(find_violation)
