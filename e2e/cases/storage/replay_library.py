"""Makes a payment group replay purchases of accounts whose block is bad."""
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import Cluster, require_condition, wait_until  # noqa: E402
from deferred_changes_under_faults import list_files  # noqa: E402
from log_library import ROWS  # noqa: E402

BATCH_SIZE, BALANCE, FIRST_BLOCK_OFFSET = 50, 1000, 40
CUSTOMERS = [f"customer-{number:05}" for number in range(6000)]
CART = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 1}]}


def list_account_files(cluster, node):
    return [path for table, path, deferred_count in list_files(cluster, node) if table == ROWS and not deferred_count]


def create_cluster(environment):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 1, "stock": 10**8}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": BALANCE} for customer in CUSTOMERS]})
    cluster.require_request("GET", f"/v1/customers/{CUSTOMERS[0]}/account")
    time.sleep(1)
    cluster.kill_nodes(cluster.payment_nodes)  # The first checkpoint follows a start within 1.5 s, and the second after at least 7.5 s.
    cluster.start_nodes(cluster.payment_nodes)
    cluster.require_request("GET", f"/v1/customers/{CUSTOMERS[0]}/account")
    time.sleep(2.5)
    require_condition(wait_until(lambda: all(list_account_files(cluster, node) for node in cluster.payment_nodes), 40), "no checkpoint within 40 s")
    return cluster


def send_purchases(cluster, customers, pass_count):
    for pass_index in range(pass_count):
        for start in range(0, len(customers), BATCH_SIZE):
            items = [{"customer_id": customer, "idempotency_key": str(pass_index), **CART} for customer in customers[start:start + BATCH_SIZE]]
            results = cluster.require_request("POST", "/v1/checkouts/batch", {"checkouts": items})["results"]
            require_condition(all(result["status_code"] == 201 for result in results), f"a checkout failed: {results}")
    time.sleep(0.3)


def get_only_files(cluster, nodes):
    paths = {node: list_account_files(cluster, node) for node in nodes}
    require_condition(all(len(node_paths) == 1 for node_paths in paths.values()), "a checkpoint has saved the purchases")
    return {node: node_paths[0] for node, node_paths in paths.items()}


def list_offsets(path, account_count):
    """Returns an offset in each block of the first account_count accounts."""
    return range(FIRST_BLOCK_OFFSET, os.path.getsize(path) * account_count // len(CUSTOMERS) + 500, 300)


def is_intact_account_served(cluster):
    return cluster.send_request("o1", "POST", f"/v1/customers/{CUSTOMERS[-1]}/checkouts", CART, "intact", timeout=2)[0] == 201


def count_refused_streams(cluster, nodes):
    """Each is one TLS connection of another member, and one warning in the log."""
    count = 0
    for node in nodes:
        with open(os.path.join(cluster.directory, node + ".log"), errors="replace") as file:
            count += file.read().count("a snapshot or repair stream failed")
    return count


def get_indexes(cluster):
    """Returns the applied and the committed index of each running replica."""
    statuses = {node: cluster.send_request(node, "GET", "/v1/status")[1] for node in cluster.payment_nodes}
    return {node: (replica["applied_index"], replica["commit_index"]) for node, status in statuses.items() for replica in status.get("groups", [])[:1]}
