"""Blocks an order group on all five replicas, with acknowledged orders that only its log has."""
import concurrent.futures
import os
import shutil

from cluster_library import Cluster, find_name, require_condition, wait_until
from log_library import CUSTOMER_HOLDS, invert_byte, list_sstables

GROUP, GROUP_ID, ORDER_COUNT = "order-0", 0, 200
HOLDER, BLOCKED_BUYER, BUYER = find_name(0, 2, "holder"), find_name(0, 2, "ann"), find_name(1, 2, "bob")
CART = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}


def get_store_directory(cluster, node):
    return os.path.join(cluster.get_data_directory(node), "state", GROUP)


def send_checkout(cluster, customer, key, **options):
    return cluster.retry_request("POST", f"/v1/customers/{customer}/checkouts", CART, key, **options)


def block_group(cluster):
    """Returns the acknowledged orders by customer and key."""
    def list_files(node):
        return list_sstables(get_store_directory(cluster, node), CUSTOMER_HOLDS)

    cluster.require_request("POST", f"/v1/customers/{HOLDER}/holds", {**CART, "ttl_seconds": 1800}, "first")
    require_condition(wait_until(lambda: all(map(list_files, cluster.order_nodes)), 30), "no checkpoint within 30 s")
    cluster.kill_nodes(cluster.order_nodes)
    for node in cluster.order_nodes:  # A return to these stores makes the log supply all later writes.
        shutil.copytree(get_store_directory(cluster, node), get_store_directory(cluster, node).replace("/state/", "-intact-"))
    cluster.start_nodes(cluster.order_nodes)
    cluster.require_health()
    cluster.require_request("POST", f"/v1/customers/{HOLDER}/holds", {**CART, "ttl_seconds": 1800}, "second")
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        orders = dict(executor.map(lambda key: ((BLOCKED_BUYER, key), send_checkout(cluster, BLOCKED_BUYER, key)[1]["order_id"]), map(str, range(ORDER_COUNT))))
    cluster.kill_nodes(cluster.order_nodes)
    return_stores(cluster)
    for node in cluster.order_nodes:
        invert_byte(list_files(node)[0], 0)
    cluster.start_nodes(cluster.order_nodes)
    require_condition(send_checkout(cluster, BLOCKED_BUYER, "0", retry_timeout=3, timeout=3)[0] != 201, f"{GROUP} is not blocked")
    return orders


def return_stores(cluster):
    for node in cluster.order_nodes:
        shutil.rmtree(get_store_directory(cluster, node))
        shutil.copytree(get_store_directory(cluster, node).replace("/state/", "-intact-"), get_store_directory(cluster, node))


def create_cluster(environment, binary=None):
    cluster = Cluster(environment, "order_groups = 2\npayment_groups = 1", binary).bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 10**6}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 10**9} for customer in (BLOCKED_BUYER, BUYER)]})
    return cluster
