"""The disks of a drill count as the later history, although the real cluster has served before, during and after the drill.

1. The stopped cluster is copied, and restarts. The copy then starts as on other machines (its own network and /dev/shm), receives no write, and stops.
2. The real cluster acknowledges a checkout. Its payment nodes reboot onto the drill's disks, and it reports rolled_back.
3. The order nodes follow. Expected (docs/concepts/fault-model.md: "Once reported, no later reboot hides that"): the retry is refused or replayed.
With --return, the payment nodes get their latest disks back in step 3 instead, and the cluster must replay the checkout.
--control restarts the real cluster after the drill. It needs root, `unshare` and `ip`.
"""
import subprocess
import sys
import time

from disk_library import copy_disks, restore_disks

from cluster_library import Cluster, require_condition, run_case, wait_until

CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}, "cart")
DRILL_SCRIPT = """
binary=$1 config=$2 disks=$3; shift 3
ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit
for node; do timeout 90 "$binary" node --config "$config" --name "$node" --data "$disks/$node" --run-dir "$disks/run-$node" >"$disks/$node.log" 2>&1 & done
"$binary" status --config "$config" --wait 60s >/dev/null; exit_status=$?
sleep 3; kill $(jobs -p); wait; exit $exit_status
"""


def list_rollback_reports(cluster):
    return [line[:190] for line in cluster.run_command("status")[1].splitlines() if "rolled_back" in line]


def reboot_onto_copy(cluster, nodes, path):
    restore_disks(cluster, nodes, path)
    cluster.start_nodes(nodes)


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 10000}]})
    time.sleep(2)
    cluster.kill_nodes(cluster.nodes)
    drill = copy_disks(cluster, cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    time.sleep(8)  # Lets the leaders settle, because each election logs a new time.
    subprocess.run(["unshare", "--net", "--mount", "bash", "-c", DRILL_SCRIPT, "drill", cluster.binary, cluster.config_directory, drill, *cluster.nodes], check=True)
    if is_control:
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.require_health()
    order = cluster.require_request(*CHECKOUT)
    time.sleep(3)

    cluster.kill_nodes(cluster.payment_nodes)
    latest = copy_disks(cluster, cluster.payment_nodes)
    reboot_onto_copy(cluster, cluster.payment_nodes, drill)
    require_condition(wait_until(lambda: list_rollback_reports(cluster), 30), "no node reported rolled_back")
    time.sleep(4)
    print(*list_rollback_reports(cluster), sep="\n")
    is_return = "--return" in sys.argv
    reboot_onto_copy(cluster, *((cluster.payment_nodes, latest) if is_return else (cluster.order_nodes, drill)))
    status_code, retry = cluster.retry_request(*CHECKOUT, retry_timeout=15)
    if is_return and status_code != 201:
        cluster.power_off_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        status_code, retry = cluster.retry_request(*CHECKOUT, retry_timeout=20)
    if status_code == 201 and retry["order_id"] != order["order_id"]:
        return f"order {order['order_id']} was acknowledged, and its retry created {retry['order_id']}; reports: {list_rollback_reports(cluster)}"
    if is_return and status_code != 201:
        return f"all nodes have their latest disks, but the retry gets {status_code}, also after a reboot of all; reports: {list_rollback_reports(cluster)}"
    return None


run_case(find_violation)
