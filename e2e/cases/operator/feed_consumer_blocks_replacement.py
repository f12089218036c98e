"""While a consumer reads a retired group's feed, no spare replaces a dead member and no resize starts, if the retention is short.

--resize requests a second resize instead of killing a member. --control has no consumer. RETENTION is retired_group_retention.
"""
import os
import sys
import threading
import time

from cluster_library import Cluster, run_case, wait_until

ORDER_COUNT, TIMEOUT = 1000, 60


def consume_feed(cluster, cursor):
    while not cluster.environment.is_closed:
        time.sleep(0.3)
        cursor = cluster.send_request("o1", "GET", f"/v1/events?limit=1&cursor={cursor}")[1].get("next_cursor", cursor)


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.add_spares([f"p{number}" for number in range(6, 12)])
    cluster.require_command("settings", "dead_node_timeout=10s", "retired_group_retention=" + os.environ.get("RETENTION", "15s"))
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": ORDER_COUNT}]})
    cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}], "idempotency_key": "first", "payment": {"authorization": "auth-1", "amount": 100}}
    cluster.require_request("POST", "/v1/checkouts/batch", {"checkouts": [cart | {"customer_id": f"customer-{index}"} for index in range(ORDER_COUNT)]})
    if not is_control:
        cursor = cluster.require_request("GET", "/v1/events?limit=1")["next_cursor"]
        threading.Thread(target=consume_feed, args=(cluster, cursor), daemon=True).start()
    cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "10")
    time.sleep(5)
    if "--resize" in sys.argv:
        exit_status, output = cluster.run_command("resize", "--order-nodes", "5", "--payment-nodes", "5", timeout=TIMEOUT)
        return exit_status != 0 and f"the second resize has the exit status {exit_status}: {output[-120:]}"
    cluster.kill_nodes(["p1"])
    if wait_until(lambda: cluster.send_request("p11", "GET", "/v1/status")[1].get("groups"), TIMEOUT, 1):
        return None
    print(cluster.run_command("status")[1])
    return f"p11 has not replaced p1 within {TIMEOUT} s, with dead_node_timeout=10s"


run_case(find_violation)
