"""`salvage` leaves out an acknowledged order that a dump has, if a lost refund has returned a unit of its SKU. The release 67b5aa4f keeps it.

1. Of two units, carol buys one. The payment disks are copied.
2. ann buys the other. o2 stores that commit, and loses power before it learns of the quorum. The checkout is then acknowledged.
3. Another leader is elected, and o3 loses power. carol's order is refunded with a restock, and bob, who is in another order group, buys that unit.
4. Only o2 keeps its store of order-0, only o2 and o3 keep their inventory stores, and the payment nodes have only the copies. All ten disks are salvaged.
--control omits the refund and bob's checkout.
"""
import concurrent.futures
import glob
import os
import shutil
import time

from cluster_library import require_condition, run_case
from salvage_library import ANN, BOB, CAROL, CART, GROUP, copy_payment_disks, salvage_and_restore, start_cluster


def find_violation(environment, is_control):
    cluster = start_cluster(environment, stock=2)
    first_order = cluster.require_request("POST", f"/v1/customers/{CAROL}/checkouts", CART, "cart")
    time.sleep(1)
    cluster.kill_nodes(cluster.payment_nodes)
    copy_payment_disks(cluster)
    cluster.start_nodes(cluster.payment_nodes)
    cluster.require_health()
    require_condition(cluster.get_leaders().get(GROUP) == "o1", f"o1 no longer leads {GROUP}")
    cluster.set_faults(["o1"], hold_decisions=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        response = executor.submit(cluster.require_request, "POST", f"/v1/customers/{ANN}/checkouts", CART, "cart")
        time.sleep(0.5)
        cluster.set_faults(["o3", "o4", "o5"], stall_disk=True)
        cluster.set_faults(["o1"])
        time.sleep(0.1)
        cluster.power_off_nodes(["o2"])
        cluster.set_faults(["o3", "o4", "o5"])
        order = response.result()
    cluster.kill_nodes(["o1"])
    cluster.require_request("POST", f"/v1/customers/{CAROL}/deposits", {"amount": 1}, "deposit")
    cluster.start_nodes(["o1"])
    time.sleep(2)
    cluster.power_off_nodes(["o3"])
    if not is_control:
        cluster.require_request("POST", f"/v1/orders/{first_order['order_id']}/refunds", {"restock": True}, "refund")
        cluster.require_request("POST", f"/v1/customers/{BOB}/checkouts", CART, "cart")
    time.sleep(1)
    cluster.power_off_nodes(cluster.nodes)
    for node in ("o1", "o4", "o5"):
        for path in glob.glob(os.path.join(cluster.get_data_directory(node), "state", "inventory-*")):
            shutil.rmtree(path)

    status_code, _ = salvage_and_restore(cluster, "o2").retry_request("GET", "/v1/orders/" + order["order_id"])
    return None if status_code == 200 else f"ann's acknowledged order {order['order_id']} reads {status_code} after the salvage"


if __name__ == "__main__":
    run_case(find_violation)
