"""An order group loses a deposit, and trust-disk accepts that. audit should name the deposit. --control makes the payment group lose it."""
import json

from cluster_library import Cluster, require, run_script, wait_until


def deposit_money(cluster, key):
    require(wait_until(lambda: cluster.send_request("o1", "POST", "/v1/customers/ann/deposits", {"amount": 5}, key)[0] == 201, 60), f"the deposit {key} failed")


def find_rollback_report(cluster, nodes):
    for node in nodes:
        for problem in (cluster.get_status(node) or {}).get("problems", []):
            if problem["kind"] == "rolled_back" and not problem.get("repaired"):
                return node, problem["group"]
    return None


def accept_loss(cluster, nodes):
    """Returns whether the cluster is healthy again."""
    if report := find_rollback_report(cluster, nodes):
        cluster.run_command("trust-disk", "--name", report[0], "--group", report[1], "--accept-data-loss")
    return not cluster.list_health_problems()


def run_test(binary, is_control):
    with Cluster(binary, topology_header="order_groups = 1\ninventory_groups = 1\npayment_groups = 1") as cluster:
        nodes = cluster.payment_nodes if is_control else cluster.order_nodes
        cluster.start_cluster()
        deposit_money(cluster, "kept")
        cluster.kill_nodes(nodes)
        for node in nodes:
            cluster.copy_disk(node, "old")
        cluster.start_nodes(nodes)
        deposit_money(cluster, "lost-deposit")
        require(wait_until(lambda: cluster.send_request("o1", "GET", "/v1/customers/ann/account")[1].get("balance") == 10, 60), "the balance is not 10")
        cluster.power_off_nodes(nodes)
        for node in nodes:
            cluster.restore_disk(node, "old")
        cluster.start_nodes(nodes)
        require(wait_until(lambda: find_rollback_report(cluster, nodes), 60), "no node reports rolled_back")
        require(wait_until(lambda: accept_loss(cluster, nodes), 60, 0.5), "trust-disk had no effect")
        deposit_money(cluster, "later")
        output = wait_until(lambda: "accepted_loss" in (text := cluster.run_command("audit", "--json")[1]) and text, 60)
        require(output, "audit reports no accepted_loss")
        mismatches = json.JSONDecoder().raw_decode(output)[0]["mismatches"]
        return "lost-deposit" not in output, f"audit lists {sorted(mismatch['kind'] for mismatch in mismatches)}"


run_script(run_test)
