"""A reported `rolled_back` ends without any command if the abandoned history and the latest one have both resized the order groups, or only the former has resized.

1. The stopped cluster is copied (`common`), grows to ten order nodes, serves, and is copied again (`abandoned`).
2. It returns to `common`, as in docs/operating/backup.md, repeats the resize, and acknowledges a checkout.
3. The order nodes reboot onto `abandoned`, and the cluster reports rolled_back. The payment nodes then reboot onto it too.
Expected (docs/concepts/disk-verification.md: "the side whose history has served first logs it"): the retry of the checkout is refused or replayed.
RESIZES lists the histories that resize (abandoned,latest), RESIZED_ROLE is o or p, and FIRST_ROLE selects the nodes that reboot first.
--control resizes once, before `common`.
"""
import os
import time

from disk_library import copy_disks, restore_disks

from cluster_library import Cluster, require_condition, run_case, wait_until

CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]})


def copy_stopped_cluster(cluster):
    time.sleep(2)
    cluster.kill_nodes(cluster.nodes)
    path = copy_disks(cluster, cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    return path


def reboot_onto_copy(cluster, nodes, path):
    restore_disks(cluster, nodes, path)
    cluster.start_nodes(nodes)


def list_rollback_reports(cluster):
    return [line for line in cluster.run_command("status")[1].splitlines() if "rolled_back" in line]


def find_violation(environment, is_control):
    resizes = ["common"] if is_control else os.environ.get("RESIZES", "abandoned,latest").split(",")
    resized_role, first_role = os.environ.get("RESIZED_ROLE", "o"), os.environ.get("FIRST_ROLE", "o")
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 10000}]})
    cluster.add_spares([f"{resized_role}{number}" for number in range(6, 11)])

    def resize_in(history):
        if history in resizes:
            cluster.require_command("resize", "--order-nodes", "10" if resized_role == "o" else "5", "--payment-nodes", "10" if resized_role == "p" else "5")
            cluster.require_health()
            print(history, sorted(cluster.get_leaders()), flush=True)

    resize_in("common")
    common = copy_stopped_cluster(cluster)
    resize_in("abandoned")
    cluster.require_request(*CHECKOUT, "abandoned-cart")
    abandoned = copy_stopped_cluster(cluster)
    reboot_onto_copy(cluster, cluster.nodes, common)
    cluster.require_health()
    resize_in("latest")
    order = cluster.require_request(*CHECKOUT, "cart")
    time.sleep(3)

    reboot_onto_copy(cluster, [node for node in cluster.nodes if node[0] == first_role], abandoned)
    is_reported = wait_until(lambda: list_rollback_reports(cluster), 30)
    time.sleep(6)
    print(cluster.run_command("status")[1][-2500:], flush=True)
    status_code, retry = cluster.retry_request(*CHECKOUT, "cart", retry_timeout=1, timeout=2)
    if status_code == 201 and retry["order_id"] != order["order_id"]:
        return f"order {order['order_id']} was acknowledged, and its retry created {retry['order_id']} after the first reboot"
    require_condition(is_reported, "no node reported rolled_back")
    reboot_onto_copy(cluster, [node for node in cluster.nodes if node[0] != first_role], abandoned)
    status_code, retry = cluster.retry_request(*CHECKOUT, "cart", retry_timeout=20)
    if status_code == 201 and retry["order_id"] != order["order_id"]:
        return f"order {order['order_id']} was acknowledged, and its retry created {retry['order_id']}; rolled_back reports: {len(list_rollback_reports(cluster))}"
    return None


run_case(find_violation)
