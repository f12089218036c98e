"""Before `finalize-upgrade`, members without a store get no checkpoint from an unconfirmed group, so one more failure stops that group.

1. BINARY_67B5AA4F initializes the cluster and creates accounts. All nodes restart on BINARY.
2. The cluster loses power. p4 and p5 lose their store of payment-0, and keep their logs. p1 to p3 get one bad block each, which delays their checkpoints
   beyond the election. With --interrupted the stores are intact and larger instead, and p4 and p5 crash and restart during their transfers.
3. The payment nodes start. 10 s later p3 dies, and the order nodes start.
Expected (docs/concepts/fault-model.md, Disks): p4 and p5 have resumed with a checkpoint, so four members serve.
If they do not, `recover-quorum` gives up p3, p3 starts on an empty disk, and `finalize-upgrade` runs. --control finalizes after step 1.
"""
import glob
import os
import shutil
import sys
import time

from disk_library import get_replica, read_log
from cluster_library import Cluster, require_condition, run_case, wait_until

GROUP, DETACHED_NODES, IS_INTERRUPTED = "payment-0", ["p4", "p5"], "--interrupted" in sys.argv


def print_replicas(cluster, phase):
    replicas = {node: get_replica(cluster, node, GROUP) for node in cluster.payment_nodes}
    print(phase, "; ".join(f"{node}: {replica.get('state')} {replica.get('wait_reason', '')}" for node, replica in replicas.items()), flush=True)


def get_store_directory(cluster, node):
    return os.path.join(cluster.get_data_directory(node), "state", GROUP)


def corrupt_block(cluster, node, fraction):
    path = max(glob.glob(os.path.join(get_store_directory(cluster, node), "*.sst")), key=os.path.getsize)
    with open(path, "r+b") as file:
        file.seek(int(os.path.getsize(path) * fraction))
        file.write(b"\xff" * 8)


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["BINARY_67B5AA4F"]).bootstrap()
    for _ in range(120 if IS_INTERRUPTED else 1):
        customers = [os.urandom(30).hex() for _ in range(4000)]
        cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1000} for customer in customers]})
    require_condition(wait_until(lambda: all(glob.glob(get_store_directory(cluster, node) + "/*.sst") for node in cluster.payment_nodes), 40), "no checkpoint within 40 s")
    cluster.binary = environment.binary
    for _ in range(4 if IS_INTERRUPTED else 2):  # Each start begins a log segment, and the next checkpoint releases the earlier ones.
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.require_health()
        time.sleep(5)
    if is_control:
        cluster.require_command("finalize-upgrade")
        time.sleep(3)

    cluster.power_off_nodes(cluster.nodes)
    for node in DETACHED_NODES:
        shutil.rmtree(get_store_directory(cluster, node))
    for index, node in enumerate([] if IS_INTERRUPTED else ["p1", "p2", "p3"]):
        corrupt_block(cluster, node, 0.1 + 0.2 * index)
    cluster.start_nodes(cluster.payment_nodes)
    if IS_INTERRUPTED:
        require_condition(wait_until(lambda: any(get_replica(cluster, node, GROUP).get("state") in ("leader", "follower") for node in ("p1", "p2")), 20, 0.005), "no election")
        cluster.kill_nodes(DETACHED_NODES)
        time.sleep(1)
        cluster.start_nodes(DETACHED_NODES)
    time.sleep(10)
    require_condition(all("older than the start of the log" in read_log(cluster, node) for node in DETACHED_NODES), "a log was complete, so it needed no checkpoint")
    print_replicas(cluster, "without the order nodes,")
    cluster.power_off_nodes(["p3"])
    cluster.start_nodes(cluster.order_nodes)

    def read_account(phase):
        status_code, _ = cluster.retry_request("GET", f"/v1/customers/{customers[0]}/account", retry_timeout=15)
        print_replicas(cluster, f"{phase}, a read gets {status_code};")
        return status_code

    if (status_code := read_account("without p3")) == 200:
        return None
    print(cluster.run_command("status")[1])
    print("recover-quorum:", cluster.run_command("recover-quorum", "--lost", "p3", "--accept-data-loss", "--timeout", "15s"))
    read_account("after recover-quorum")
    cluster.erase_disks(["p3"])
    cluster.start_nodes(["p3"])
    read_account("with an empty disk on p3")
    print("finalize-upgrade:", cluster.run_command("finalize-upgrade", timeout=20))
    read_account("after finalize-upgrade")
    return f"a read of an account got {status_code} for 15 s, although four members run with intact logs"


run_case(find_violation)
