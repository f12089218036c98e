"""An order is refunded after a backup, and again after its restore. --control refunds another order the first time."""
import os

from cluster_library import Cluster, require, run_script, wait_until


def refund_order(cluster, order_id, key):
    """Returns the event_id of the cluster's only refund."""
    require(wait_until(lambda: cluster.send_request("o1", "POST", f"/v1/orders/{order_id}/refunds", {"restock": True}, key)[0] == 201, 60), "the refund failed")
    event_ids = wait_until(lambda: [event["event_id"] for event in cluster.send_request("o1", "GET", "/v1/events")[1].get("data", [])
                                    if event["type"] == "order.refunded"], 60)
    require(event_ids, "the feed has no refund")
    return event_ids[0]


def run_test(binary, is_control):
    with Cluster(binary) as old, Cluster(binary) as new:
        backup = os.path.join(old.directory, "backup")
        old.start_cluster()
        old.create_rows(["tent"], ["ann"])
        order_ids = [wait_until(lambda: old.send_checkout("o1", "ann", key)[1].get("order_id"), 60) for key in ("cart-1", "cart-2")]
        require(all(order_ids) and old.run_command("backup", "--out", backup)[0] == 0, "the backup failed")
        lost_id = refund_order(old, order_ids[is_control], "lost")
        old.kill_nodes(old.nodes)
        new.base_port += 20
        new.start_cluster()
        require(new.run_command("restore", "--from", backup)[0] == 0, "the restore failed")
        is_repeated = refund_order(new, order_ids[0], "new") == lost_id
        return is_repeated, f"the new refund has the event_id of the lost one: {is_repeated}"


run_script(run_test)
