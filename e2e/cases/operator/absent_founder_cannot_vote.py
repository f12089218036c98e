"""p5 is killed at the start of a resize, which finishes without it. Later p1 and p2 are killed, and p5 starts on its intact disk.

Expected: three running members serve. --control kills p5 after the resize. ERASE=1 erases p1 and p2 and starts all three instead.
"""
import concurrent.futures
import os
import time

from cluster_library import Cluster, find_name, require_condition, run_case, wait_until
from metadata_library import list_groups

CUSTOMERS = [find_name(index, 4) for index in range(4)]


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1000} for customer in CUSTOMERS]})
    cluster.add_spares([f"p{number}" for number in range(6, 11)])
    resize = concurrent.futures.ThreadPoolExecutor().submit(cluster.run_command, "resize", "--order-nodes", "5", "--payment-nodes", "10", timeout=60)
    require_condition(wait_until(lambda: list_groups(cluster, "o1", "importing"), 30, 0.02), "the resize did not start")
    if not is_control:
        cluster.kill_nodes(["p5"])
    print("resize:", resize.result()[0])
    time.sleep(3)
    cluster.kill_nodes(["p5"])
    cluster.kill_nodes(["p1", "p2"])
    time.sleep(4)
    if "ERASE" in os.environ:
        cluster.power_off_nodes(["p1", "p2"])
        cluster.erase_disks(["p1", "p2"])
        cluster.start_nodes(["p1", "p2"])
    cluster.start_nodes(["p5"])
    if wait_until(lambda: all(cluster.send_request("o1", "GET", f"/v1/customers/{customer}/account")[0] == 200 for customer in CUSTOMERS), 45):
        return None
    return "accounts cannot be read 45 s after the start of p5:\n" + cluster.run_command("status")[1]


run_case(find_violation)
