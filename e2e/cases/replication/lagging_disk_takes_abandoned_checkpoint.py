"""An old disk without a store meets only a disk of an abandoned history, and may take its checkpoint. That must change no answer.

1. The cluster is copied, takes a deposit of 1 (abandoned), returns to the copy, and acknowledges a deposit of 100.
2. The payment nodes stop. p5 starts on its abandoned disk, and p4 on the first copy without its store of payment-0.
3. The others start, and each of them is restarted in turn.
Expected: every read has the deposit of 100 alone. --control starts all five at once. The case prints whether p4 has rejoined.
"""
import os
import shutil
import time

from disk_library import copy_disks, get_replica, read_log, restore_disks
from cluster_library import Cluster, require_condition, run_case

GROUP, INTACT_NODES = "payment-0", ["p1", "p2", "p3"]


def restart_payment_nodes(cluster):
    """Each start begins a log segment, and the next checkpoint releases the earlier ones."""
    for _ in range(2):
        cluster.kill_nodes(cluster.payment_nodes)
        cluster.start_nodes(cluster.payment_nodes)
        cluster.require_health()
        time.sleep(4)


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 1000}]})
    restart_payment_nodes(cluster)
    cluster.kill_nodes(cluster.nodes)
    common_copy = copy_disks(cluster, cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.require_request("POST", "/v1/customers/ann/deposits", {"amount": 1}, "abandoned")
    restart_payment_nodes(cluster)
    cluster.kill_nodes(cluster.nodes)
    abandoned_copy = copy_disks(cluster, ["p5"])
    restore_disks(cluster, cluster.nodes, common_copy)
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    cluster.require_request("POST", "/v1/customers/ann/deposits", {"amount": 100}, "acknowledged")

    cluster.kill_nodes(cluster.payment_nodes)
    restore_disks(cluster, ["p4"], common_copy)
    shutil.rmtree(os.path.join(cluster.get_data_directory("p4"), "state", GROUP))
    restore_disks(cluster, ["p5"], abandoned_copy)
    cluster.start_nodes(["p4", "p5"])
    time.sleep(0 if is_control else 10)
    print("beside p5, p4 is", get_replica(cluster, "p4", GROUP))
    cluster.start_nodes(INTACT_NODES)
    balances = []
    for node in INTACT_NODES:
        time.sleep(3)
        balances.append(cluster.retry_request("GET", "/v1/customers/ann/account", retry_timeout=15)[1].get("balance"))
        cluster.kill_nodes([node])
        time.sleep(2)
        balances.append(cluster.send_request("o1", "GET", "/v1/customers/ann/account", timeout=2)[1].get("balance", 1100))
        cluster.start_nodes([node])
    print("at the end, p4 is", get_replica(cluster, "p4", GROUP))
    require_condition("older than the start of the log" in read_log(cluster, "p4"), "the log of p4 was complete, so it needed no checkpoint")
    return None if set(balances) == {1100} else f"the reads returned {balances}, expected 1100"


run_case(find_violation)
