"""Repeats `resize` without a pause while its spares start for the first time, so that their first stored topology may already have their groups.

The resize must finish. --control waits for `status` first.
"""
import time

from cluster_library import Cluster, run_case

SPARES = [f"{role}{number}" for role in "op" for number in range(6, 11)]


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.nodes = cluster.nodes + SPARES
    cluster.require_command("add-nodes", "--topology", cluster.write_topology("", SPARES))
    cluster.start_nodes(SPARES)
    if is_control:
        cluster.require_health()
    deadline, refusal_count = time.monotonic() + 30, 0
    while True:
        exit_status, output = cluster.run_command("resize", "--order-nodes", "10", "--payment-nodes", "10", timeout=90)
        if exit_status in (0, None) or "step" in output or time.monotonic() > deadline:
            print(f"{refusal_count} refusals preceded the resize")
            return None if exit_status == 0 else f"resize exits with {exit_status}: {output[-600:]}"
        refusal_count += 1


run_case(find_violation)
