"""`salvage` takes an acknowledged order for an aborted one, if another source is from after a `recover-quorum` that gave it up.

1. Two members of each database are down. A checkout is acknowledged, and the six other machines lose power at once.
2. `recover-quorum` gives them up. The cluster takes no further write.
3. One order follower's disk is read again. Its log has the order, but not its commit index. `salvage` merges it with the cluster's present disks.
Expected: the order is kept, since no leader after `recover-quorum` proves an abort, or `salvage` refuses.
--backup uses a backup in place of the present disks. --control dumps the four remaining disks before step 2. It uses 100 ports.
"""
import sys
import time

from cluster_library import Cluster, run_case, run_tool

LAGGING_NODES, LOST_NODES = ["o4", "o5", "p4", "p5"], ["o1", "o2", "o3", "p1", "p2", "p3"]


def find_violation(environment, is_control):
    cluster, output_directory = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), environment.create_path("salvaged")
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 5, "stock": 10}]})
    cluster.require_health()
    time.sleep(1)
    cluster.power_off_nodes(LAGGING_NODES)
    sources = cluster.dump_nodes(LAGGING_NODES)
    leader = cluster.get_leaders()["order-0"]
    follower = next(node for node in LOST_NODES if node != leader)
    cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 5}], "payment": {"authorization": "a", "amount": 5}}
    order = cluster.require_request("POST", "/v1/customers/alice/checkouts", cart, "cart")
    cluster.power_off_nodes(LOST_NODES)
    found_dumps = cluster.dump_nodes([follower])
    cluster.erase_disks(LOST_NODES)
    cluster.start_nodes(cluster.nodes)
    cluster.require_command("recover-quorum", "--lost", ",".join(LOST_NODES), "--accept-data-loss")
    cluster.require_health()
    backup = environment.create_path("backup")
    cluster.require_command("backup", "--out", backup)
    cluster.kill_nodes(cluster.nodes)
    if not is_control:
        sources = [backup] if "--backup" in sys.argv else cluster.dump_nodes(LAGGING_NODES)
    missing = [node for node in LOST_NODES + (LAGGING_NODES if sources == [backup] else []) if node != follower]
    exit_status, output = run_tool(environment.binary, "salvage", "--from", *found_dumps, *sources, "--out", output_directory, "--missing", ",".join(missing))
    print(output)
    if exit_status != 0:
        return None
    destination = Cluster(environment)
    destination.require_command("restore", "--from", output_directory)
    status_code, _ = destination.retry_request("GET", "/v1/orders/" + order["order_id"])
    return None if status_code == 200 else f"the read of the acknowledged order {order['order_id']} gets {status_code}"


run_case(find_violation)
