"""Before `finalize-upgrade`, a checkpoint from old disks erases the only log with an acknowledged order, if that log lacks the order's commit index.

1. The order disks are copied while o4 and o5 are down. A checkout is acknowledged, and the order nodes lose power before a follower learns of its commit.
2. All five reboot onto the copies, and the cluster reports rolled_back.
3. That follower gets its latest disk back. Its log is intact, but both manifests of its store of order-0 are corrupt.
4. All five start from their latest disks, of which the other two with the order are empty (docs/operating/runbook.md).
Expected: the cluster serves the order. The cluster is initialized by BINARY_67B5AA4F. --finalized runs `finalize-upgrade` first, and --control omits step 3.
--unconfirmed stops the payment nodes during steps 2 and 3, so that the old disks do not learn of their rollback.
"""
import concurrent.futures
import glob
import os
import signal
import sys
import time

from disk_library import copy_disks, get_replica, read_log, restore_disks
from cluster_library import Cluster, require_condition, run_case, wait_until

GROUP, RUNNING_NODES = "order-0", ["o1", "o2", "o3"]
CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]})


def describe_replica(cluster, node):
    replica = get_replica(cluster, node, GROUP)
    return f"{node}: {replica.get('state')} {replica.get('wait_reason', '')} at commit index {replica.get('commit_index')}"


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["BINARY_67B5AA4F"]).bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 10000}]})
    cluster.binary = environment.binary
    for _ in range(2):  # Each start begins a log segment, and the next checkpoint releases the earlier ones.
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.require_health()
        time.sleep(4)
    if "--finalized" in sys.argv:
        cluster.require_command("finalize-upgrade")
        time.sleep(3)
    cluster.power_off_nodes(["o4", "o5"])
    cluster.require_request(*CHECKOUT, "first")
    time.sleep(1)
    leader = cluster.get_leaders()[GROUP]
    follower = next(node for node in RUNNING_NODES if node != leader)
    cluster.set_faults([leader], hold_decisions=True)
    response = concurrent.futures.ThreadPoolExecutor().submit(cluster.send_request, leader, *CHECKOUT, "cart")
    time.sleep(0.7)
    cluster.set_faults([leader], hold_decisions=True, delay_ms=150)  # The delay keeps the commit index from the follower.
    cluster.signal_nodes(RUNNING_NODES, signal.SIGSTOP)
    old_copy = copy_disks(cluster, cluster.order_nodes)
    cluster.signal_nodes(RUNNING_NODES, signal.SIGCONT)
    cluster.set_faults([leader], delay_ms=150)
    status_code, order, _ = response.result()
    cluster.power_off_nodes([follower])
    require_condition(status_code == 201, f"the checkout got {status_code}")
    time.sleep(1)
    cluster.power_off_nodes(cluster.order_nodes)
    for path in glob.glob(os.path.join(cluster.get_data_directory(follower), "state", GROUP, "MANIFEST-?")):
        with open(path, "r+b") as file:
            file.seek(10)
            file.write(b"\xff" * 8)
    latest_copy = copy_disks(cluster, cluster.order_nodes)

    stopped_nodes = cluster.payment_nodes if "--unconfirmed" in sys.argv else []
    problem = "unconfirmed" if stopped_nodes else "rolled_back"
    cluster.kill_nodes(stopped_nodes)
    restore_disks(cluster, cluster.order_nodes, old_copy)
    cluster.start_nodes(cluster.order_nodes)
    require_condition(wait_until(lambda: problem in cluster.run_command("status")[1], 20), f"{problem} was not reported")
    time.sleep(3)
    if not is_control:
        restore_disks(cluster, [follower], latest_copy)
        cluster.start_nodes([follower])
        time.sleep(6)
        print("beside the old disks,", describe_replica(cluster, follower))
    cluster.power_off_nodes(cluster.order_nodes)
    restore_disks(cluster, ["o4", "o5"] + [follower] * is_control, latest_copy)
    cluster.erase_disks([node for node in RUNNING_NODES if node != follower])
    cluster.start_nodes(cluster.order_nodes + stopped_nodes)
    status_code, _ = cluster.retry_request("GET", f"/v1/orders/{order['order_id']}", retry_timeout=25)
    print("with the latest disks,", "; ".join(describe_replica(cluster, node) for node in cluster.order_nodes))
    print("rolled_back is reported:", "rolled_back" in cluster.run_command("status")[1])
    print("saved logs:", glob.glob(os.path.join(cluster.get_data_directory(follower), "wal", "*.wal.*")))
    require_condition("older than the start of the log" in read_log(cluster, follower), f"the log of {follower} was complete, so it needed no checkpoint")
    return None if status_code == 200 else f"a read of the acknowledged order got {status_code} within 25 s of the return of the latest disks"


run_case(find_violation)
