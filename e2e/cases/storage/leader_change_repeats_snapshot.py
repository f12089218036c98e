"""A member with an empty disk receives a large snapshot under load, while its leader is paused or killed.

After each round, up to eight leaders are restarted until the receiver leads the payment group, so that its own store answers the checks.
Expected: the member rejoins after one snapshot, the history is correct, and `audit` passes. --control omits the faults of the leader.
"""
import glob
import os
import random
import signal
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import Cluster, run_case, wait_until  # noqa: E402
from deferred_changes_under_faults import CUSTOMERS, FIRST_LIMIT, INITIAL_QUANTITY, PATCHED_SKUS, PRICE, SKUS, Load, print_progress  # noqa: E402

GROUP, BATCH_COUNT = "payment-0", int(os.environ.get("BATCH_COUNT", 200))


def get_store_size(cluster, node):
    try:
        return sum(map(os.path.getsize, glob.glob(os.path.join(cluster.get_data_directory(node), "state", GROUP, "*.sst"))))
    except FileNotFoundError:
        return 0


def get_leader(cluster):
    return wait_until(lambda: cluster.get_leaders().get(GROUP), 20)


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    skus = [{"sku": sku, "price": PRICE, "stock": INITIAL_QUANTITY, **({"purchase_limit": FIRST_LIMIT} if sku in PATCHED_SKUS else {})} for sku in SKUS]
    cluster.require_request("POST", "/v1/skus", {"skus": skus})
    for customers in [CUSTOMERS] + [[os.urandom(60).hex() for _ in range(10000)] for _ in range(BATCH_COUNT)]:
        cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": INITIAL_QUANTITY} for customer in customers]})
    load, snapshot_counts = Load(cluster), []
    for kind in os.environ.get("FAULTS", "pause kill pause").split():
        load.start_workers()
        receiver = random.choice([node for node in cluster.payment_nodes if node != get_leader(cluster)])
        cluster.power_off_nodes([receiver])
        cluster.erase_disks([receiver])
        leader = get_leader(cluster)
        cluster.start_nodes([receiver])
        wait_until(lambda: get_store_size(cluster, receiver) > 35 << 20, 30, 0.005)
        received_size = get_store_size(cluster, receiver)
        if kind == "pause" and not is_control:
            cluster.signal_nodes([leader], signal.SIGSTOP)
            time.sleep(1.2)
            cluster.signal_nodes([leader], signal.SIGCONT)
        elif not is_control:
            cluster.kill_nodes([leader])
            cluster.start_nodes([leader])
        if not wait_until(lambda: cluster.send_request(receiver, "GET", "/readyz?voting=true")[0] == 200, 60):
            return f"{receiver} does not rejoin: {cluster.run_command('status')[1]}"
        print_progress(kind, f"of {leader} at {received_size >> 20} of {get_store_size(cluster, receiver) >> 20} MiB; {receiver} votes, {get_leader(cluster)} leads")
        snapshot_counts.append(cluster.send_request(receiver, "GET", "/v1/status")[1]["groups"][0]["snapshot_count"])
        for _ in range(8):
            if (leader := get_leader(cluster)) == receiver:
                break
            cluster.kill_nodes([leader], signal.SIGTERM)
            time.sleep(1)
            cluster.start_nodes([leader])
            time.sleep(1)
        load.stop_workers()
        print_progress("the receiver leads:", get_leader(cluster) == receiver)
        load.check_history()
        if load.violations:
            return "\n".join(load.violations[:10])
    exit_status, output = cluster.run_command("audit")
    if exit_status != 0:
        return f"audit failed: {output}"
    return f"the receivers have installed {snapshot_counts} snapshots, expected one each" if max(snapshot_counts) > 1 else None


run_case(find_violation)
