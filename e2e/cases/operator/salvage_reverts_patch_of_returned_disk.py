"""`salvage` reverts an acknowledged patch in favor of a backup from after `recover-quorum` and a resize, if the given-up disk had returned before its dump.

1. Two members of each database are down. A patch raises a price. The six other machines then fail, and `recover-quorum` gives them up.
2. One of those disks returns, and reports `diverged_history`. As the runbook says, the operator dumps it and erases it.
3. The operator resizes the cluster and takes a backup. `salvage` merges the dump with that backup.
Expected: the result has the patch, or `salvage` refuses. With --control the disk is dumped without a start. It uses 100 ports.
The disk needs an order group without a lost entry, so the two failures follow each other at once.
"""
import os
import shutil
import time

from cluster_library import Cluster, require_condition, run_case, run_tool, wait_until

LAGGING_NODES, LOST_NODES = ["o4", "o5", "p4", "p5"], ["o1", "o2", "o3", "p1", "p2", "p3"]


def find_violation(environment, is_control):
    cluster = Cluster(environment, "inventory_groups = 2").bootstrap()
    backup, output_directory, saved_disk = (environment.create_path(name) for name in ("backup", "salvaged", "disk"))
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 5, "stock": 10}]})
    cluster.require_health()
    time.sleep(3)
    etag = cluster.send_request("o1", "GET", "/v1/skus/tent")[2]["ETag"]
    cluster.power_off_nodes(LAGGING_NODES)
    cluster.require_request("PATCH", "/v1/skus/tent", {"price": 500}, headers={"If-Match": etag})
    cluster.power_off_nodes(LOST_NODES)
    os.rename(cluster.get_data_directory("o1"), saved_disk)
    cluster.erase_disks(LOST_NODES)
    cluster.start_nodes(cluster.nodes)
    cluster.require_command("recover-quorum", "--lost", ",".join(LOST_NODES), "--accept-data-loss")
    cluster.require_health()
    cluster.power_off_nodes(["o1"])
    cluster.erase_disks(["o1"])
    shutil.move(saved_disk, cluster.get_data_directory("o1"))
    if not is_control:
        cluster.start_nodes(["o1"])
        require_condition(wait_until(lambda: "diverged_history" in cluster.run_command("status", "--json")[1], 30), "o1 does not report diverged_history")
        time.sleep(3)
        cluster.power_off_nodes(["o1"])
    dumps = cluster.dump_nodes(["o1"])
    cluster.erase_disks(["o1"])
    cluster.start_nodes(["o1"])
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5")
    cluster.require_command("backup", "--out", backup)
    cluster.kill_nodes(cluster.nodes)
    missing_nodes = ",".join(cluster.order_nodes[1:] + cluster.payment_nodes)
    exit_status, output = run_tool(environment.binary, "salvage", "--from", *dumps, backup, "--out", output_directory, "--missing", missing_nodes)
    print(output)
    if exit_status != 0:
        require_condition("--prefer" in output, "salvage has failed for another reason")
        return None
    destination = Cluster(environment)
    destination.require_command("restore", "--from", output_directory)
    price = destination.require_request("GET", "/v1/skus/tent")["price"]
    return None if price == 500 else f"the price is {price}, expected 500"


run_case(find_violation)
