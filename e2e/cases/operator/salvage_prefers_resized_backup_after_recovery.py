"""`salvage` reverts an acknowledged patch that a dump has, if another source is a backup from after `recover-quorum` and a resize.

1. Two members of each database are down. A patch raises a price, and an order pays the new price. The six other machines then fail.
2. `recover-quorum` gives them up, which loses both writes. The operator resizes the cluster and takes a backup. It takes no further write.
3. The given-up disks are read again. `salvage` merges their dumps with that backup.
Expected: the result has the patch as it has the order, or `salvage` refuses. --control omits the resize. It uses 100 ports.
"""
import time

from cluster_library import Cluster, run_case, run_tool

LAGGING_NODES, LOST_NODES = ["o4", "o5", "p4", "p5"], ["o1", "o2", "o3", "p1", "p2", "p3"]


def find_violation(environment, is_control):
    cluster = Cluster(environment, "inventory_groups = 2").bootstrap()
    backup, output_directory = environment.create_path("backup"), environment.create_path("salvaged")
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 5, "stock": 10}]})
    cluster.require_health()
    time.sleep(1)
    cluster.power_off_nodes(LAGGING_NODES)
    time.sleep(2)
    etag = cluster.send_request("o1", "GET", "/v1/skus/tent")[2]["ETag"]
    cluster.require_request("PATCH", "/v1/skus/tent", {"price": 500}, headers={"If-Match": etag})
    cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 500}], "payment": {"authorization": "a", "amount": 500}}
    order = cluster.require_request("POST", "/v1/customers/alice/checkouts", cart, "cart")
    time.sleep(1)
    cluster.power_off_nodes(LOST_NODES)
    dumps = cluster.dump_nodes(LOST_NODES)
    cluster.erase_disks(LOST_NODES)
    cluster.start_nodes(cluster.nodes)
    cluster.require_command("recover-quorum", "--lost", ",".join(LOST_NODES), "--accept-data-loss")
    cluster.require_health()
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    if not is_control:
        print(cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5"))
    cluster.require_command("backup", "--out", backup)
    cluster.kill_nodes(cluster.nodes)
    exit_status, output = run_tool(environment.binary, "salvage", "--from", *dumps, backup, "--out", output_directory, "--missing", ",".join(LAGGING_NODES))
    print(output)
    if exit_status != 0:
        return None
    destination = Cluster(environment)
    destination.require_command("restore", "--from", output_directory)
    price, status_code = destination.require_request("GET", "/v1/skus/tent")["price"], destination.retry_request("GET", "/v1/orders/" + order["order_id"])[0]
    return None if price == 500 else f"the price is {price}, expected 500, and the read of the later order at that price gets {status_code}"


run_case(find_violation)
