"""After stop-writes, status --can-stop refuses every node, and recover-quorum fails although the groups have recovered.

--control leaves the writes running. It uses 50 ports.
"""
from cluster_library import Cluster, run_case


def find_violation(environment, is_control):
    cluster, violations = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), []
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 1, "stock": 1}]})
    cluster.require_health()
    if not is_control:
        cluster.require_command("stop-writes")
    exit_status, output = cluster.run_command("status", "--wait", "10s", "--can-stop", "o1")
    if exit_status != 0:
        violations.append(f"--can-stop refuses with ten healthy nodes: {output[output.index('error:'):].splitlines()[0]}")
    cluster.power_off_nodes(cluster.nodes)
    cluster.start_nodes([node for node in cluster.nodes if node != "o5"])
    exit_status, output = cluster.run_command("recover-quorum", "--lost", "o5", "--accept-data-loss", "--timeout", "20s")
    cluster.require_request("GET", "/v1/skus/tent")
    cluster.require_command("backup", "--out", environment.create_path("backup"))
    if exit_status != 0:
        violations.append(f"reads and backup work, but recover-quorum fails: {output.strip().splitlines()[-1]}")
    return "\n".join(violations)


if __name__ == "__main__":
    run_case(find_violation)
