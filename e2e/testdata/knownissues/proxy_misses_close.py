"""Clients time out while HAProxy and the payment database are paused, so the proxy finds each close right behind its checkout.
1.5 s after it resumes, the SKU is taken off sale for a moment. With --control the clients close at a node instead."""
import json
import os
import signal
import socket
import subprocess
import time

from cluster_library import Cluster, require, run_script, wait_until

CLIENT_COUNT = 300
BODY = json.dumps({"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]})


def set_on_sale(cluster, is_on_sale):
    def apply_patch():  # Its response waits for the checkouts in doubt.
        cluster.send_request("o1", "PATCH", "/v1/skus/tent", {"on_sale": is_on_sale}, timeout=0.5)
        return cluster.send_request("o1", "GET", "/v1/skus/tent/availability")[1].get("on_sale") == is_on_sale
    return wait_until(apply_patch, 20)


def connect(port):
    try:
        return socket.create_connection(("127.0.0.1", port))
    except OSError:
        return None


def abandon_checkouts(cluster, port, key):
    connections = [wait_until(lambda: connect(port), 60) for _ in range(CLIENT_COUNT)]
    require(all(connections), f"nothing listens at the port {port}")
    cluster.signal_nodes(cluster.payment_nodes + ["proxy"], signal.SIGSTOP)
    for index, connection in enumerate(connections):
        connection.sendall(f"POST /v1/customers/c{index}/checkouts HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.storefront_token}\r\n"
                           f"Idempotency-Key: {key}\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}".encode())
    time.sleep(0.5)
    for connection in connections:
        connection.close()
    time.sleep(0.1)
    cluster.signal_nodes(["proxy"], signal.SIGCONT)


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], [f"c{index}" for index in range(CLIENT_COUNT)])
        proxy_port, path = cluster.base_port + 20, os.path.join(cluster.directory, "haproxy.cfg")
        with open(path, "w") as file:
            file.write(cluster.run_command("haproxy", "--bind", f"127.0.0.1:{proxy_port}", "--max-connections", str(2 * CLIENT_COUNT))[1])
            file.write("\nglobal\n    nbthread 2\n")
        cluster.processes["proxy"] = subprocess.Popen(["haproxy", "-q", "-db", "-f", path], stderr=subprocess.DEVNULL)
        for key in ("cart-1", "cart-2", "cart-3"):
            time.sleep(2)
            abandon_checkouts(cluster, cluster.get_peer_port("o1") + 1 if is_control else proxy_port, key)
            time.sleep(1.5)
            set_on_sale(cluster, False)  # A slow machine only misses the bug.
            time.sleep(0.5)
            cluster.signal_nodes(cluster.payment_nodes, signal.SIGCONT)
            time.sleep(2)
            require(wait_until(lambda: set_on_sale(cluster, True), 60), "the SKU did not return to sale")
            for index in range(CLIENT_COUNT):
                if cluster.send_request("o1", "GET", f"/v1/customers/c{index}/checkouts/{key}")[1].get("code") == "not_on_sale":
                    return True, "a key has stored not_on_sale, although the SKU was on sale during its request"
        return False, "no key has stored a decline"


run_script(run_test)
