"""One of two order replica sets fails with a checkout in doubt, and its SKU is then patched. --control has no such checkout."""
import threading
import zlib

from cluster_library import SLOT_COUNT, Cluster, require, run_script, wait_until


def find_nodes(cluster, kind, name):
    routing = wait_until(lambda: (result := cluster.send_request("p1", "GET", "/v1/routing"))[0] == 200 and result[1], 60)
    require(routing, "the routes are unreadable")
    slot = zlib.crc32(name.encode()) % SLOT_COUNT
    group = next(group for group in routing["groups"] if group["kind"] == kind and group["first_slot"] <= slot < group["end_slot"])
    return [node for node in cluster.nodes if f"127.0.0.1:{cluster.get_peer_port(node) + 1}" in group["api_addresses"]]


def is_in_doubt(cluster, node):
    availability = cluster.send_request(node, "GET", "/v1/skus/tent/availability")[1]
    return availability.get("min_stock") != availability.get("max_stock")


def run_test(binary, is_control):
    with Cluster(binary, order_count=10, topology_header="order_groups = 2\ninventory_groups = 1\npayment_groups = 1") as cluster:
        cluster.node_flags = ["--enable-fault-injection"]
        cluster.start_cluster()
        live_nodes = find_nodes(cluster, "inventory", "tent")
        failing_nodes = [node for node in cluster.order_nodes if node not in live_nodes]
        customer = next(name for name in (f"customer-{i}" for i in range(100)) if find_nodes(cluster, "order", name) == failing_nodes)
        cluster.create_rows(["tent"], [customer])
        if not is_control:
            for node in cluster.payment_nodes:  # The late vote keeps each checkout in doubt.
                require(wait_until(lambda: cluster.set_faults(node, delay_ms=200), 60), "the delay was not set")
            for i in range(20):
                threading.Timer(i / 10, cluster.send_checkout, (failing_nodes[0], customer, f"cart-{i}")).start()
            wait_until(lambda: is_in_doubt(cluster, live_nodes[0]), 10, 0.01)
        cluster.kill_nodes(failing_nodes)
        status_code = cluster.send_request(live_nodes[0], "PATCH", "/v1/skus/tent", {"on_sale": False})[0]
        is_applied = cluster.send_request(live_nodes[0], "GET", "/v1/skus/tent/availability")[1].get("on_sale") is False
        return is_applied and status_code != 200, f"the patch got {status_code}; applied: {is_applied}"


run_script(run_test)
