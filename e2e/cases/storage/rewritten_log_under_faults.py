"""Acknowledged orders that only rewritten logs have must survive kills, power failures, log damage, a return to 67b5aa4f, and `salvage`.

1. The previous release (BINARY_67B5AA4F) creates the cluster, which restarts on BINARY.
2. order-0 acknowledges a customer's second hold and 200 orders. Before a checkpoint, that customer's row goes bad on all five replicas, which blocks the replay.
3. Bulk creations of existing SKUs fill the shared log, and order-1 sells. In each round, once all five nodes have rewritten order-0, a fault follows.
4. The block is mended, and the order nodes start on the previous release; with --salvage, all disks are dumped, salvaged and restored instead.
Expected: every acknowledged order is replayed for its key, and `audit` passes. This case shows no known bug.
"""
import itertools
import os
import random
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from blocked_group_library import BUYER, CART, GROUP_ID, block_group, create_cluster, return_stores, send_checkout  # noqa: E402
from cluster_library import Cluster, require_condition, run_case, wait_until  # noqa: E402
from log_library import invert_byte, list_rewrites, list_segments  # noqa: E402


def send_load(cluster, orders, stop_event):
    catalog = {"skus": [{"sku": os.urandom(50).hex(), "price": 1, "stock": 1} for _ in range(10000)]}
    for key in map(str, itertools.count()):
        if stop_event.wait(0.15):
            return
        cluster.send_request("p1", "POST", "/v1/skus", catalog, timeout=3)
        status_code, body, _ = cluster.send_request("p2", "POST", f"/v1/customers/{BUYER}/checkouts", CART, key, timeout=3)
        if status_code == 201:
            orders[BUYER, key] = body["order_id"]


def find_last_rewrite(cluster, node):
    return next((rewrite for rewrite in reversed(list_rewrites(cluster.get_data_directory(node))) if rewrite.group == GROUP_ID), None)


def inject_fault(cluster, kind):
    """Only a minority reboots, because of blocked_group_stops_rebooted_set.py. A node with a damaged rewrite must recover those entries from the others."""
    nodes = cluster.order_nodes if kind == "kill" else random.sample(cluster.order_nodes, 2)
    (cluster.power_off_nodes if kind == "power" else cluster.kill_nodes)(nodes)
    if kind == "corrupt":
        for rewrite in [find_last_rewrite(cluster, node) for node in nodes]:
            invert_byte(rewrite.path, rewrite.offset + 200)
    cluster.start_nodes(nodes)


def find_violation(environment, _):
    require_condition("BINARY_67B5AA4F" in os.environ, "BINARY_67B5AA4F is not set")
    cluster = create_cluster(environment, os.environ["BINARY_67B5AA4F"])
    cluster.kill_nodes(cluster.nodes)
    cluster.binary = environment.binary
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    orders, stop_event = block_group(cluster), threading.Event()
    thread = threading.Thread(target=send_load, args=(cluster, orders, stop_event), daemon=True)
    thread.start()
    previous = dict.fromkeys(cluster.order_nodes)
    for kind in [*os.environ.get("FAULTS", "kill power corrupt").split(), None]:
        time.sleep(24)
        has_rewrites = wait_until(lambda: all(find_last_rewrite(cluster, node) not in (None, previous[node]) for node in cluster.order_nodes), 30, 2)
        previous = {node: find_last_rewrite(cluster, node) for node in cluster.order_nodes}
        print(f"before {kind}: rewrites {has_rewrites}, entries {[rewrite and rewrite.entry_count for rewrite in previous.values()]}, {len(orders)} orders, "
              f"segments {[len(list_segments(cluster.get_data_directory(node))) for node in cluster.order_nodes]}", flush=True)
        if kind:
            inject_fault(cluster, kind)
    stop_event.set()
    thread.join()
    cluster.power_off_nodes(cluster.nodes)
    return_stores(cluster)
    if "--salvage" in sys.argv:
        output_directory = environment.create_path("salvaged")
        print(environment.require_tool("salvage", "--from", *cluster.dump_nodes(cluster.nodes), "--out", output_directory))
        cluster = Cluster(environment)
        cluster.require_command("restore", "--from", output_directory)
    else:
        cluster.binary = os.environ["BINARY_67B5AA4F"]
        cluster.start_nodes(cluster.nodes)
    exit_status, output = cluster.run_command("status", "--wait", "60s")
    if exit_status != 0:
        return f"the cluster is not healthy: {output}"
    for (customer, key), order_id in orders.items():
        if (result := send_checkout(cluster, customer, key))[1].get("order_id") != order_id:
            return f"the key {key} of {customer} got {result}, expected the order {order_id}"
    exit_status, output = cluster.run_command("audit")
    return f"audit failed: {output}" if exit_status != 0 else None


run_case(find_violation)
