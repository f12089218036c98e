"""`salvage` revives an aborted checkout, and ends the acknowledged hold that has taken its unit since.

1. o1 logs the commit of ann's checkout of the last unit alone, and loses power. The payment disks are copied.
2. Its successor aborts the checkout, and bob, who is in another order group, holds the unit.
3. The other order nodes lose their stores of order-0, and the payment nodes have only the copies. All ten disks are salvaged.
--control lets bob buy the unit instead.
"""
import threading
import time

from cluster_library import require_condition, run_case
from salvage_library import ANN, BOB, CART, copy_payment_disks, salvage_and_restore, start_cluster


def find_violation(environment, is_control):
    cluster = start_cluster(environment, stock=1)
    cluster.set_faults(["o1"], hold_decisions=True)
    threading.Thread(target=cluster.send_request, args=("o1", "POST", f"/v1/customers/{ANN}/checkouts", CART, "cart"), daemon=True).start()
    time.sleep(0.5)
    cluster.set_faults(["o1"], drop_to=cluster.nodes[1:])
    time.sleep(0.1)
    cluster.power_off_nodes(["o1", *cluster.payment_nodes])
    copy_payment_disks(cluster)
    cluster.start_nodes(cluster.payment_nodes)
    if is_control:
        path = "/v1/orders/" + cluster.require_request("POST", f"/v1/customers/{BOB}/checkouts", CART, "cart")["order_id"]
    else:
        path = "/v1/holds/" + cluster.require_request("POST", f"/v1/customers/{BOB}/holds", {**CART, "ttl_seconds": 3600}, "hold")["hold_id"]
    require_condition(cluster.retry_request("GET", f"/v1/customers/{ANN}/checkouts/cart")[0] == 404, "ann's checkout was not aborted")
    time.sleep(1)

    restored = salvage_and_restore(cluster, "o1")
    order_count, status = len(restored.require_request("GET", f"/v1/customers/{ANN}/orders")["data"]), restored.require_request("GET", path)["status"]
    return None if order_count == 0 and status in ("active", "committed") else f"ann has {order_count} order from her aborted checkout, and bob's {path} is {status}"


if __name__ == "__main__":
    run_case(find_violation)
