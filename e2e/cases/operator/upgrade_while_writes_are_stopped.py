"""After stop-writes at PREVIOUS_BINARY (67b5aa4f), the documented loop must upgrade every node. --control leaves the writes running. It uses 50 ports."""
import os
import signal

from cluster_library import Cluster, run_case


def find_violation(environment, is_control):
    cluster, restarted = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["PREVIOUS_BINARY"]).bootstrap(), []
    cluster.require_health()
    if not is_control:
        cluster.require_command("stop-writes")
    cluster.binary = environment.binary
    for node in cluster.nodes:
        exit_status, output = cluster.run_command("status", "--wait", "15s", "--can-stop", node, "--require-up", ",".join(restarted))
        if exit_status != 0:
            return f"the loop halts at {node}: {output.partition('error:')[2].strip().splitlines()[0]}"
        cluster.kill_nodes([node], signal.SIGTERM)
        cluster.start_nodes([node])
        restarted.append(node)
    cluster.require_command("finalize-upgrade")
    return None


if __name__ == "__main__":
    run_case(find_violation)
