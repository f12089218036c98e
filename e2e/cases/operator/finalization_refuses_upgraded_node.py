"""finalize-upgrade directly after the documented rolling restart names the last node as not upgraded, from a report of its earlier process.

PREVIOUS_BINARY is a build of 67b5aa4f. --control waits 5 s before the command. It uses 50 ports.
"""
import os
import signal
import time

from cluster_library import Cluster, run_case


def find_violation(environment, is_control):
    cluster, restarted = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["PREVIOUS_BINARY"]).bootstrap(), []
    cluster.require_health()
    time.sleep(5)
    cluster.binary = environment.binary
    for node in cluster.nodes:
        cluster.require_command("status", "--wait", "30s", "--can-stop", node, "--require-up", ",".join(restarted))
        cluster.kill_nodes([node], signal.SIGTERM)
        cluster.start_nodes([node])
        restarted.append(node)
    cluster.require_health()
    time.sleep(5 if is_control else 0)
    exit_status, output = cluster.run_command("finalize-upgrade")
    return None if exit_status == 0 and "version 2 is active" in output else f"every node runs this build, but the command exits with {exit_status}: {output}"


if __name__ == "__main__":
    run_case(find_violation)
