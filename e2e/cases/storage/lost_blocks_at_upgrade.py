"""A cluster of the second release (BINARY_47213B0) with sales and refunds is upgraded while blocks are bad on all five replicas.

The stores are converted while the payment nodes, and then the order nodes, are down, so the comparison of sales cannot end before the damage.
TABLES lists the damaged tables by number. With --mixed, two members of each set run BINARY_67B5AA4F.
Expected: sales resume without `salvage_required`, and `audit` passes once the blocks are mended. --control omits the damage.
"""
import concurrent.futures
import os
import random
import signal
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import Cluster, require_condition, run_case, wait_until  # noqa: E402
from deferred_changes_under_faults import list_files, print_progress  # noqa: E402
from log_library import invert_byte  # noqa: E402

ORDER_COUNT, ROW_COUNT = 2500, 1500


def place_order(cluster, number):
    lines = [{"sku": f"sku-{sku:05}", "quantity": random.randint(1, 3), "unit_price": 5} for sku in random.sample(range(ROW_COUNT), random.randint(1, 3))]
    order = cluster.require_request("POST", f"/v1/customers/customer-{number % ROW_COUNT:05}/checkouts", {"lines": lines}, f"order-{number}")
    return order["order_id"]


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 2\npayment_groups = 2", os.environ["BINARY_47213B0"])
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": f"sku-{number:05}", "price": 5, "stock": 10**6} for number in range(ROW_COUNT)]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": f"customer-{number:05}", "balance": 10**6} for number in range(ROW_COUNT)]})
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        orders = list(executor.map(lambda number: place_order(cluster, number), range(ORDER_COUNT)))
        list(executor.map(lambda order: cluster.require_request("POST", f"/v1/orders/{order}/refunds", {"restock": random.random() < 0.5}, "refund-" + order),
                          random.sample(orders, ORDER_COUNT // 2)))
    time.sleep(2)
    cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
    cluster.binary = environment.binary
    for nodes in cluster.order_nodes, cluster.payment_nodes:
        cluster.start_nodes(nodes)
        time.sleep(7)
        cluster.kill_nodes(nodes, signal.SIGTERM)
    tables, fraction = [] if is_control else list(map(int, os.environ.get("TABLES", "1 3 7 8").split())), random.uniform(0, 0.5)
    damage = [(path, int(os.path.getsize(path) * fraction)) for node in cluster.nodes for table, path, _ in list_files(cluster, node) if table in tables]
    for path, offset in damage:
        invert_byte(path, offset)
    require_condition(damage or is_control, "no sstable of TABLES exists")
    print_progress(f"damaged {len(damage)} files at {fraction:.2f} of their size")
    for node in cluster.nodes:
        cluster.binary = os.environ["BINARY_67B5AA4F"] if "--mixed" in sys.argv and node[1] in "13" else environment.binary
        cluster.start_nodes([node])
    cluster.binary = environment.binary

    def send_checkout():
        number = random.randrange(ROW_COUNT)
        body = {"lines": [{"sku": f"sku-{number:05}", "quantity": 1, "unit_price": 5}]}
        return cluster.send_request(random.choice(cluster.nodes), "POST", f"/v1/customers/customer-{number:05}/checkouts", body, os.urandom(8).hex(), timeout=2)[0] == 201
    is_selling = wait_until(send_checkout, 45)
    if "--mixed" in sys.argv:
        print_progress("sales beside the previous release:", is_selling, cluster.get_leaders())
        if exited_nodes := [node for node, process in cluster.processes.items() if process.poll() is not None]:
            return f"{exited_nodes} have exited"
        for nodes in ["o1", "p1"], ["o3", "p3"]:
            cluster.kill_nodes(nodes, signal.SIGTERM)
            cluster.start_nodes(nodes)
        is_selling = wait_until(send_checkout, 60)
    output = cluster.run_command("status")[1]
    if not is_selling or "salvage_required" in output:
        return f"no sales after the upgrade: {output}"
    print_progress("sales have resumed; damage is reported:", "damaged_store" in output)
    cluster.kill_nodes(cluster.nodes)
    for path, offset in damage:
        if os.path.exists(path):
            invert_byte(path, offset)
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    exit_status, output = cluster.run_command("audit")
    return f"audit failed: {output}" if exit_status != 0 else None


run_case(find_violation)
