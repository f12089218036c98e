"""finalize-upgrade must name a gateway or a running spare on PREVIOUS_BINARY (67b5aa4f), refuse beside a dead member, and pass beside a dead spare.

--late-start instead pauses p1, which submits its set's reports, stops p3, and starts it on PREVIOUS_BINARY 0.5 s into the command.
Its --control omits the pause. It uses 50 ports.
"""
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_library import run_case, wait_until
from metadata_library import GATEWAY, GatewayCluster

PREVIOUS_BINARY = os.environ["PREVIOUS_BINARY"]


def restart_node(cluster, node, binary):
    cluster.kill_nodes([node], signal.SIGTERM)
    cluster.node_binaries[node] = binary
    cluster.start_nodes([node])


def check_late_start(cluster, is_control):
    for attempt in range(20):
        cluster.require_health()
        time.sleep(4)
        cluster.signal_nodes([] if is_control else ["p1"], signal.SIGSTOP)
        time.sleep(random.random())
        cluster.kill_nodes(["p3"])
        with ThreadPoolExecutor() as executor:
            finalization = executor.submit(cluster.run_command, "finalize-upgrade", "--timeout", "8s")
            time.sleep(0.5)
            restart_node(cluster, "p3", PREVIOUS_BINARY)
            time.sleep(0.5 + random.random() * 0.7)
            cluster.signal_nodes(["p1"], signal.SIGCONT)
        exit_status, output = finalization.result()
        print(f"attempt {attempt}: {exit_status} {output.strip()}", flush=True)
        if exit_status == 0:
            wait_until(lambda: cluster.processes["p3"].poll() is not None, 10)
            return f"the upgrade is finalized beside p3 on the previous release, whose exit status is {cluster.processes['p3'].poll()}"
        restart_node(cluster, "p3", cluster.binary)
    return None


def find_violation(environment, is_control):
    cluster, violations = GatewayCluster(environment, "order_groups = 1\npayment_groups = 1", PREVIOUS_BINARY).bootstrap(), []

    def check_finalization(label, expected_text):
        start_time = time.monotonic()
        exit_status, output = cluster.run_command("finalize-upgrade", "--timeout", "10s")
        print(f"{label}: {exit_status} after {time.monotonic() - start_time:.1f} s: {output.strip()}", flush=True)
        if expected_text not in output:
            violations.append(f"{label}: {output.strip()}")

    if "--late-start" not in sys.argv:
        cluster.add_spares(["o6", "p6"])
        restart_node(cluster, "o6", environment.binary)
        time.sleep(2)
        check_finalization("only a spare is upgraded", "version 1 is active")
    cluster.binary, cluster.node_binaries = environment.binary, {}
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    if "--late-start" in sys.argv:
        return check_late_start(cluster, is_control)
    cluster.require_health()
    for node in (GATEWAY, "p6", "o3"):
        restart_node(cluster, node, PREVIOUS_BINARY)
        check_finalization(f"{node} is starting on the previous release", f"{node} must be upgraded")
        restart_node(cluster, node, cluster.binary)
        cluster.require_health()
    cluster.kill_nodes(["p4"])
    check_finalization("a member has just died", "p4")
    cluster.start_nodes(["p4"])
    restart_node(cluster, "p6", PREVIOUS_BINARY)
    cluster.require_health()
    time.sleep(4)
    cluster.kill_nodes(["p6"])
    cluster.signal_nodes(["o6"], signal.SIGSTOP)
    check_finalization("an outdated spare has just died, and another is paused", "version 2 is active")
    return "; ".join(violations)


if __name__ == "__main__":
    run_case(find_violation)
