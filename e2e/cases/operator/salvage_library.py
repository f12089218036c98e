"""Steps that the cases of `salvage` share."""
import json
import os
import shutil
import time

from cluster_library import Cluster, find_name, require_condition, wait_until

GROUP = "order-0"
ANN, CAROL, BOB = find_name(0, 2, "ann"), find_name(0, 2, "carol"), find_name(1, 2, "bob")
CART = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}


def start_cluster(environment, stock):
    """Returns a cluster in which o1 leads GROUP, and whose order nodes no longer have the start of their logs."""
    cluster = Cluster(environment, "order_groups = 2\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": stock}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1000} for customer in (ANN, BOB, CAROL)]})
    for _ in range(2):  # Each start begins a log segment, and the next checkpoint releases the earlier ones.
        cluster.kill_nodes(cluster.order_nodes)
        cluster.start_nodes(cluster.order_nodes)
        cluster.require_health()
        time.sleep(4)
    for _ in range(10):
        if wait_until(lambda: cluster.get_leaders().get(GROUP) == "o1", 4):
            return cluster
        if leader := cluster.get_leaders().get(GROUP):
            cluster.kill_nodes([leader])
            time.sleep(1)
            cluster.start_nodes([leader])
    require_condition(False, f"o1 does not lead {GROUP}")


def copy_payment_disks(cluster):
    """The payment nodes must be stopped."""
    for node in cluster.payment_nodes:
        shutil.copytree(cluster.get_data_directory(node), cluster.get_data_directory(node) + "-old")


def salvage_and_restore(cluster, node_with_store):
    """Salvages all disks, of which only that of node_with_store has GROUP, and the payment nodes have their copies. Returns the new cluster."""
    cluster.power_off_nodes(cluster.nodes)
    for node in set(cluster.order_nodes) - {node_with_store}:
        shutil.rmtree(os.path.join(cluster.get_data_directory(node), "state", GROUP))
    cluster.erase_disks(cluster.payment_nodes)
    for node in cluster.payment_nodes:
        os.rename(cluster.get_data_directory(node) + "-old", cluster.get_data_directory(node))
    output_directory = cluster.environment.create_path("salvaged")
    cluster.environment.require_tool("salvage", "--from", *cluster.dump_nodes(cluster.nodes), "--out", output_directory)
    with open(os.path.join(output_directory, "corrections.jsonl")) as file:
        for correction in map(json.loads, file):
            if correction["kind"] != "damaged_source":
                print(correction)
    restored = Cluster(cluster.environment)
    restored.require_command("restore", "--from", output_directory)
    return restored
