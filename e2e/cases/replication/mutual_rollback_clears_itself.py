"""A reported `rolled_back` ends without any command if the old disks are from before an earlier return to a copy.

1. The stopped cluster is copied (`common`), serves, and is copied again (`abandoned`).
2. It returns to `common`, as in docs/operating/backup.md, and acknowledges a checkout.
3. The order nodes reboot onto `abandoned`, and the cluster reports rolled_back. The payment nodes then reboot onto it too.
Expected (docs/concepts/fault-model.md: "Once reported, no later reboot hides that"): the retry of the checkout is refused or replayed.
--control uses `common` in step 3, so that only the order side lacks writes. With --control --unfinalized, the cluster is one that
BINARY_67B5AA4F has initialized, and the bug shows too.
"""
import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import Cluster, require_condition, run_case, wait_until  # noqa: E402

CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]})


def copy_disks(cluster):
    cluster.kill_nodes(cluster.nodes)
    path = shutil.copytree(os.path.join(cluster.directory, "data"), cluster.environment.create_path("copy"))
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    return path


def reboot_onto_copy(cluster, nodes, path):
    cluster.power_off_nodes(nodes)
    cluster.erase_disks(nodes)
    for node in nodes:
        shutil.copytree(os.path.join(path, node), cluster.get_data_directory(node))
    cluster.start_nodes(nodes)


def is_rollback_reported(cluster):
    return "rolled_back" in cluster.run_command("status")[1]


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["BINARY_67B5AA4F"] if "--unfinalized" in sys.argv else None).bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 10000}]})
    cluster.binary = environment.binary
    common = copy_disks(cluster)
    cluster.require_request(*CHECKOUT, "abandoned-cart")
    abandoned = copy_disks(cluster)
    reboot_onto_copy(cluster, cluster.nodes, common)
    cluster.require_health()
    order = cluster.require_request(*CHECKOUT, "cart")
    time.sleep(2)

    old_copy = common if is_control else abandoned
    reboot_onto_copy(cluster, cluster.order_nodes, old_copy)
    require_condition(wait_until(lambda: is_rollback_reported(cluster), 30), "no node reported rolled_back")
    time.sleep(4)
    reboot_onto_copy(cluster, cluster.payment_nodes, old_copy)
    status_code, retry = cluster.retry_request(*CHECKOUT, "cart", retry_timeout=20)
    if status_code == 201 and retry["order_id"] != order["order_id"]:
        return f"order {order['order_id']} was acknowledged, and its retry created {retry['order_id']}; rolled_back is still reported: {is_rollback_reported(cluster)}"
    return None


run_case(find_violation)
