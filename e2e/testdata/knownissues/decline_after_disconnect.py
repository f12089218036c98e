"""A client gives up while its checkout is delayed between nodes, and only then is the SKU taken off sale for a moment.
The close of its connection reaches the node 2 s late. With --control it arrives at once."""
import http.client
import json
import threading
import time

from cluster_library import Cluster, require, run_script, wait_until


def set_on_sale(cluster, is_on_sale):
    require(wait_until(lambda: cluster.send_request("o1", "PATCH", "/v1/skus/tent", {"on_sale": is_on_sale})[0] == 200, 60), "the patch failed")


def abandon_checkout(cluster, key, close_delay):
    connection = http.client.HTTPConnection(cluster.get_host("p5"), cluster.get_peer_port("p5") + 1, timeout=7)
    connection.request("POST", "/v1/customers/ann/checkouts", json.dumps({"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}),
                       {"Authorization": "Bearer " + cluster.storefront_token, "Idempotency-Key": key})
    time.sleep(0.1)
    if close_delay:
        threading.Timer(close_delay, connection.close).start()
        return
    connection.close()
    for _ in range(2):  # Even a node that was stalled has then seen the FIN, and the reset that answers its probe.
        require(wait_until(lambda: cluster.send_request("p5", "GET", "/healthz")[0] == 200, 60), "p5 does not answer")


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.node_flags = ["--enable-fault-injection"]
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        require(wait_until(lambda: cluster.set_faults("p5", delay_ms=500), 60), "the delay was not set")
        for key in (f"cart-{i}" for i in range(5)):
            abandon_checkout(cluster, key, close_delay=0 if is_control else 2)
            set_on_sale(cluster, False)
            time.sleep(1.5)
            set_on_sale(cluster, True)
            if cluster.send_checkout("o1", "ann", key)[1].get("code") == "not_on_sale":
                return True, "the retry got not_on_sale, although the SKU was on sale during both requests"
        return False, "no retry was declined"


run_script(run_test)
