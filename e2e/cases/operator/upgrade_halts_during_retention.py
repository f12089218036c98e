"""The documented rolling upgrade cannot start while a resize's retired groups exist, because nodes of 67b5aa4f fail /readyz?voting=true.

PREVIOUS_BINARY is a build of 67b5aa4f. --control deletes the retired groups first. It uses 50 ports.
"""
import os
import signal

from cluster_library import Cluster, require_condition, run_case, wait_until


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["PREVIOUS_BINARY"]).bootstrap()
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5")
    if is_control:
        cluster.require_command("settings", "retired_group_retention=0s")
        store_path = os.path.join(cluster.get_data_directory("o5"), "state", "order-0")
        require_condition(wait_until(lambda: not os.path.exists(store_path), 60), f"{store_path} was not deleted")
    cluster.require_health()
    cluster.binary, restarted = environment.binary, []
    for node in cluster.nodes:
        exit_status, output = cluster.run_command("status", "--wait", "30s", "--can-stop", node, "--require-up", ",".join(restarted))
        if exit_status != 0:
            return f"the loop halts before {node} in a healthy cluster: {output[output.index('error:'):][:300]}"
        cluster.kill_nodes([node], signal.SIGTERM)
        cluster.start_nodes([node])
        restarted.append(node)
    cluster.require_health()
    return None


if __name__ == "__main__":
    run_case(find_violation)
