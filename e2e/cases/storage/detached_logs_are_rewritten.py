"""Acknowledged orders that only detached logs have must survive the rewrites of those logs, and a return to 67b5aa4f.

1. The previous release (BINARY_67B5AA4F) creates the cluster. order-0 acknowledges orders after a checkpoint, and all order nodes are killed.
2. They start on BINARY without that group's stores, and bulk creations of existing SKUs fill the shared log until all five have rewritten order-0. That is repeated after a kill.
3. The stores return, and the previous release starts; with --current, BINARY does.
Expected: every acknowledged order is replayed for its key, and `audit` passes. This case shows no known bug.
"""
import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from blocked_group_library import BLOCKED_BUYER, GROUP_ID, create_cluster, get_store_directory, send_checkout  # noqa: E402
from cluster_library import require_condition, run_case, wait_until  # noqa: E402
from log_library import list_rewrites, list_segments, list_sstables  # noqa: E402

OUTCOMES = 1


def list_last_rewrites(cluster):
    return [max((rewrite.sequence for rewrite in list_rewrites(cluster.get_data_directory(node)) if rewrite.group == GROUP_ID), default=0) for node in cluster.order_nodes]


def find_violation(environment, _):
    cluster = create_cluster(environment, os.environ["BINARY_67B5AA4F"])
    nodes, orders = cluster.order_nodes, {"first": send_checkout(cluster, BLOCKED_BUYER, "first")[1]["order_id"]}
    require_condition(wait_until(lambda: all(list_sstables(get_store_directory(cluster, node), OUTCOMES) for node in nodes), 30), "no checkpoint within 30 s")
    cluster.kill_nodes(nodes)  # A start opens a new segment, so the next checkpoints release the first entries.
    cluster.start_nodes(nodes)
    cluster.require_health()
    time.sleep(18)
    orders.update({key: send_checkout(cluster, BLOCKED_BUYER, key)[1]["order_id"] for key in map(str, range(40))})
    cluster.kill_nodes(cluster.nodes)
    saved_paths = {node: shutil.move(get_store_directory(cluster, node), environment.create_path("store")) for node in nodes}
    cluster.binary = environment.binary
    cluster.start_nodes(cluster.payment_nodes)
    catalog = {"skus": [{"sku": os.urandom(50).hex(), "price": 1, "stock": 1} for _ in range(10000)]}
    for _ in range(2):
        previous = list_last_rewrites(cluster)
        cluster.start_nodes(nodes)

        def has_rewrites():
            for _ in range(10):
                cluster.send_request("p1", "POST", "/v1/skus", catalog, timeout=3)
                time.sleep(0.3)
            return all(sequence > earlier for sequence, earlier in zip(list_last_rewrites(cluster), previous))
        require_condition(wait_until(has_rewrites, 70), f"no rewrites: {list_last_rewrites(cluster)} {cluster.run_command('status')[1]}")
        print("rewritten; segments:", [len(list_segments(cluster.get_data_directory(node))) for node in nodes], flush=True)
        time.sleep(2)
        cluster.kill_nodes(nodes)
    cluster.kill_nodes(cluster.nodes)
    for node in nodes:
        shutil.rmtree(get_store_directory(cluster, node), ignore_errors=True)
        shutil.move(saved_paths[node], get_store_directory(cluster, node))
    cluster.binary = environment.binary if "--current" in sys.argv else os.environ["BINARY_67B5AA4F"]
    cluster.start_nodes(cluster.nodes)
    for key, order_id in orders.items():
        if (result := send_checkout(cluster, BLOCKED_BUYER, key))[1].get("order_id") != order_id:
            return f"the key {key} got {result}, expected the order {order_id}: {cluster.run_command('status')[1]}"
    exit_status, output = cluster.run_command("audit")
    return f"audit failed: {output}" if exit_status != 0 else None


run_case(find_violation)
