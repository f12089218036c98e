"""Members of 67b5aa4f miss resizes, deletions and finalize-upgrade, and then return on this release. It shows no known bug.

Expected: they delete their groups and become spares, which a further resize uses, and every answer fits the model.
PREVIOUS_BINARY is a build of 67b5aa4f, and SEED selects the layout. It uses 150 ports.
"""
import os
import time

from cluster_library import run_case, wait_until
from mixed_release_sequences import MixedSequence

ABSENT_NODES = ["o6", "p6"]


def find_violation(environment, is_control):
    os.environ["PREVIOUS_BINARY"] = environment.binary  # Sequence then bootstraps the first cluster.
    sequence = MixedSequence(environment, int(os.environ.get("SEED", "1")))
    cluster, load = sequence.cluster, sequence.load

    def list_stores(nodes):
        return [name for node in nodes for name in os.listdir(os.path.join(cluster.get_data_directory(node), "state"))]

    def resize_cluster(node_count):
        wait_until(lambda: cluster.run_command("resize", "--order-nodes", node_count, "--payment-nodes", node_count)[0] == 0, 60, 3)
        time.sleep(25)
        print("resized to", node_count, flush=True)

    load.is_running.set()
    cluster.upgraded_share = 0
    sequence.add_spares()
    cluster.require_command("settings", "retired_group_retention=1s")
    resize_cluster("10")
    cluster.power_off_nodes(ABSENT_NODES)
    cluster.nodes = [node for node in cluster.nodes if node not in ABSENT_NODES]
    resize_cluster("5")
    cluster.is_finalized, cluster.nodes = True, cluster.nodes + ["o11", "p11"]
    for node in list(cluster.processes):
        cluster.require_command("status", "--wait", "60s", "--can-stop", node)
        cluster.kill_nodes([node])
        cluster.start_nodes([node])
    cluster.require_command("add-nodes", "--topology", cluster.write_topology("", ["o11", "p11"]))
    cluster.start_nodes(["o11", "p11"])
    time.sleep(3)
    cluster.require_command("finalize-upgrade")
    resize_cluster("10")
    resize_cluster("5")
    cluster.nodes = cluster.nodes + ABSENT_NODES
    cluster.start_nodes(ABSENT_NODES)
    if not wait_until(lambda: not list_stores(ABSENT_NODES), 60):
        return f"{ABSENT_NODES} keep the stores {list_stores(ABSENT_NODES)}"
    cluster.require_health()
    cluster.require_command("remove-nodes", "o11", "p11")
    cluster.kill_nodes(["o11", "p11"])
    cluster.nodes = [node for node in cluster.nodes if node not in ("o11", "p11")]
    resize_cluster("10")
    cluster.require_health()
    load.pause_clients()
    load.check_state(cluster)
    return "\n".join(load.violations[:12]) or (None if list_stores(ABSENT_NODES) else "the last resize has not used them")


run_case(find_violation)
