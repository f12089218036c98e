"""Returns disks to a copy from before five freed nodes erased their logs, and then resizes onto those nodes. It has found no bug.

By default all nodes return after a power loss, except two of the freed ones, which keep their erased logs. --freed returns only the
freed nodes, without a reboot, to a copy from the retention. --control returns no disk.
"""
import shutil
import sys

from cluster_library import Cluster, require_condition, run_case, wait_until

FREED_NODES, CUSTOMERS = [f"p{number}" for number in range(6, 11)], [f"customer-{index}" for index in range(40)]


def send_deposits(cluster, key):
    for customer in CUSTOMERS:
        cluster.require_request("POST", f"/v1/customers/{customer}/deposits", {"amount": 1}, key)


def resize_cluster(cluster, payment_node_count):
    cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", str(payment_node_count))


def copy_disks(cluster, nodes):
    cluster.kill_nodes(nodes)
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), cluster.get_data_directory(node) + "-copy")
    cluster.start_nodes(nodes)
    cluster.require_health()


def wait_for_spares(cluster):
    require_condition(wait_until(lambda: all(cluster.send_request(node, "GET", "/v1/status")[1].get("groups") == [] for node in FREED_NODES), 60), "the nodes were not freed")
    cluster.require_health()


def find_violation(environment, is_control):
    cluster, is_freed_only = Cluster(environment).bootstrap(), "--freed" in sys.argv
    cluster.add_spares(FREED_NODES)
    resize_cluster(cluster, 10)
    send_deposits(cluster, "first")
    resize_cluster(cluster, 5)
    copied_nodes = FREED_NODES if is_freed_only else cluster.nodes
    copy_disks(cluster, copied_nodes)
    cluster.require_command("settings", "retired_group_retention=1s")
    wait_for_spares(cluster)
    (cluster.kill_nodes if is_freed_only else cluster.power_off_nodes)(copied_nodes)
    cluster.dump_nodes(["p10"])
    for node in [] if is_control else FREED_NODES if is_freed_only else cluster.nodes[:-2]:
        cluster.erase_disks([node])
        shutil.move(cluster.get_data_directory(node) + "-copy", cluster.get_data_directory(node))
    cluster.start_nodes(copied_nodes)
    cluster.require_health()
    cluster.require_command("settings", "retired_group_retention=1s")
    wait_for_spares(cluster)
    resize_cluster(cluster, 10)
    send_deposits(cluster, "second")
    cluster.require_health()
    cluster.require_command("audit")
    balances = [cluster.require_request("GET", f"/v1/customers/{customer}/account")["balance"] for customer in CUSTOMERS]
    return set(balances) != {2} and f"the balances are {balances}, expected 2"


run_case(find_violation)
