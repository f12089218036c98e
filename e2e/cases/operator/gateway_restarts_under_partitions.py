"""Reboots a gateway and a spare under partial partitions and without the first order set, before and after a resize.

Expected: both answer within 15 s whenever they have a path to the group. It prints the delays. It uses 50 ports.
"""
import time

from cluster_library import find_name, run_case, wait_until
from metadata_library import GATEWAY, GatewayCluster

SPARE, CUSTOMERS = "o11", [find_name(index, 4) for index in range(4)]


def find_violation(environment, is_control):
    cluster, violations = GatewayCluster(environment).bootstrap(), []
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 1, "stock": 1000}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1000} for customer in CUSTOMERS]})
    cluster.add_spares([SPARE])

    def reboot_and_measure(name, reachable=None, stopped=()):
        members = [node for node in cluster.nodes if node not in (GATEWAY, SPARE, *stopped)]
        cut = [node for node in members if reachable and node not in reachable]
        cluster.kill_nodes(stopped)
        cluster.set_faults(cut, drop_to=[GATEWAY, SPARE], drop_from=[GATEWAY, SPARE])
        for node in GATEWAY, SPARE:
            cluster.power_off_nodes([node])
            cluster.start_nodes([node])
            started_at, body = time.monotonic(), {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 1}]}

            def is_served(customer):
                if {"o1", "o2", "o3"} <= set(stopped):
                    return cluster.send_request(node, "GET", f"/v1/customers/{customer}/account")[0] == 200
                return cluster.send_request(node, "POST", f"/v1/customers/{customer}/checkouts", body, f"key-{started_at}")[0] == 201
            has_served = wait_until(lambda: all(map(is_served, CUSTOMERS)), 15, 0.02)
            print(f"{name}, {node}: {'served' if has_served else 'NOT SERVED'} after {time.monotonic() - started_at:.1f} s")
            violations.extend([] if has_served else [f"{name}: {node} does not serve"])
        cluster.set_faults(cut)
        cluster.start_nodes(stopped)
        cluster.require_health()

    for payment_nodes in ["p5"], ["p5", "p10"]:
        if len(payment_nodes) > 1:
            cluster.add_spares([f"p{number}" for number in range(6, 11)])
            cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "10")
            cluster.require_health()
        reboot_and_measure("no fault")
        reboot_and_measure("only zone a", ["o1", "o2", "p1", "p2", "p6", "p7"])
        reboot_and_measure("only zone c", ["o5", *payment_nodes])
        reboot_and_measure("only zone c, zone b down", ["o5", *payment_nodes], ["o3", "o4", "p3", "p4"])
        reboot_and_measure("only o5", ["o5"])
        reboot_and_measure("first set down", stopped=cluster.order_nodes)
        reboot_and_measure("first set down, only zone c", payment_nodes, cluster.order_nodes)
        reboot_and_measure("three of the first set down", stopped=["o1", "o2", "o3"])
    return "\n".join(violations)


run_case(find_violation)
