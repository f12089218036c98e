"""A repeated `bootstrap` must form no empty cluster on images of the empty disks while one node has its latest disk. This check shows no known bug.

1. The nodes' empty disks are imaged. `bootstrap` is killed after it has created the order groups, before it records `finished`.
2. The cluster acknowledges a checkout. All nodes but SURVIVORS (o5) reboot onto the images, and `bootstrap` is repeated.
Expected (docs/operating/deployment.md, docs/concepts/disk-verification.md): the retry of the checkout is refused or replayed.
--control leaves no survivor. --finished lets the first bootstrap end.
"""
import os
import shutil
import subprocess
import sys
import time

from cluster_library import Cluster, require_condition, run_case, wait_until

CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]})
SKUS = ("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100}]})
ACCOUNTS = ("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 10000}]})


def list_replicas(cluster, node):
    return cluster.send_request(node, "GET", "/v1/status", timeout=2)[1].get("groups") or []


def read_record(cluster):
    with open(os.path.join(cluster.config_directory, "bootstrap.toml")) as file:
        return file.read()


def find_violation(environment, is_control):
    cluster, images = Cluster(environment, "order_groups = 1\npayment_groups = 1"), environment.create_path("images")
    require_condition(wait_until(lambda: all(list_replicas(cluster, node) for node in cluster.nodes), 30), "the nodes did not start")
    cluster.kill_nodes(cluster.nodes)
    shutil.copytree(os.path.join(cluster.directory, "data"), images)
    cluster.start_nodes(cluster.nodes)
    if "--finished" in sys.argv:
        cluster.bootstrap()
    else:
        with subprocess.Popen([cluster.binary, "bootstrap", "--config", cluster.config_directory]) as process:
            wait_until(lambda: 'started' in read_record(cluster).split("state =")[1].split("\n")[0], 30, 0.001)
            cluster.kill_nodes(["p5"])  # The command cannot finish without it.
            is_serving = wait_until(lambda: len(cluster.get_leaders()) >= 3, 30)
            process.kill()
        require_condition(is_serving, "the interrupted bootstrap created no groups")
        cluster.start_nodes(["p5"])
    cluster.require_request(*SKUS)
    cluster.require_request(*ACCOUNTS)
    order = cluster.require_request(*CHECKOUT, "cart")
    time.sleep(3)

    survivors = [] if is_control else os.environ.get("SURVIVORS", "o5").split(",")
    rebooted = [node for node in cluster.nodes if node not in survivors]
    cluster.power_off_nodes(rebooted)
    cluster.erase_disks(rebooted)
    for node in rebooted:
        shutil.copytree(os.path.join(images, node), cluster.get_data_directory(node))
    cluster.start_nodes(rebooted)
    time.sleep(float(os.environ.get("BOOTSTRAP_DELAY", "0")))
    print("bootstrap:", cluster.run_command("bootstrap", timeout=20), flush=True)
    status_code, body = cluster.retry_request("GET", "/v1/customers/ann/checkouts/cart", retry_timeout=8, timeout=2)
    print("read of the key:", status_code, body, "\n", cluster.run_command("status")[1][-2000:], flush=True)
    if status_code != 404:
        return None
    cluster.retry_request(*SKUS, retry_timeout=5)
    cluster.retry_request(*ACCOUNTS, retry_timeout=5)
    return f"order {order['order_id']} was acknowledged, its key gets 404, and its retry gets {cluster.retry_request(*CHECKOUT, 'cart', retry_timeout=5)}"


run_case(find_violation)
