"""While the only upgraded node is cut off from its peers, commands take its outdated topology and ignore nine healthy nodes.

Only that node accepts the derived token, so the command never asks the nodes of 67b5aa4f with the admin token.
BINARY_67B5AA4F names that release's binary. --control leaves the cut-off node at 67b5aa4f, and uses the same commands.
"""
import os
import signal

from cluster_library import Cluster, require_condition, run_case, wait_until


def find_violation(environment, is_control):
    require_condition("BINARY_67B5AA4F" in os.environ, "BINARY_67B5AA4F is not set")
    cluster = Cluster(environment, binary=os.environ["BINARY_67B5AA4F"]).bootstrap()
    cluster.require_health()
    cluster.kill_nodes(["p5"], signal.SIGTERM)
    if not is_control:
        cluster.binary = environment.binary
    cluster.start_nodes(["p5"])
    cluster.binary = environment.binary
    cluster.require_health()
    require_condition(wait_until(lambda: cluster.send_request("p5", "GET", "/v1/topology")[1].get("epoch"), 30), "p5 has no topology")
    peers = [node for node in cluster.nodes if node != "p5"]
    cluster.set_faults(["p5"], drop_to=peers, drop_from=peers)
    cluster.require_command("settings", "dead_node_timeout=2h")
    failures = []
    for arguments in (["settings"], ["settings", "dead_node_timeout=3h"], ["haproxy"], ["trust-bundle"]):
        exit_status, output = cluster.run_command(*arguments, "--timeout", "15s")
        print(arguments, exit_status, output[-300:].strip())
        if exit_status != 0:
            failures.append(" ".join(arguments))
    return failures and f"nine of ten nodes are healthy, but these commands failed: {failures}"


run_case(find_violation)
