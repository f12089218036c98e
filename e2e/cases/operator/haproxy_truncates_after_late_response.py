"""After one long response has missed HAProxy's timeout on a new connection, later responses on that connection lose their bodies.

A relay between the proxy and the nodes delays HTTP/2 responses for 0.4 s, once, during a lookup of 500 SKUs. Later lookups must succeed.
--control delays nothing.
"""
import http.client
import json
import socket
import subprocess
import threading
import time
from collections import Counter

from cluster_library import Cluster, require_condition, run_case, wait_until

SKUS, DELAY_SECONDS, LOOKUP_COUNT = [f"TENT-{index:04}" for index in range(500)], 0.4, 60
# The node's first frames are not delayed, so that HAProxy keeps the connection.
MAX_SETTINGS_BYTES = 1000


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def copy_bytes(source, destination, is_forwarding=None):
    try:
        while data := source.recv(1 << 16):
            if is_forwarding and len(data) > MAX_SETTINGS_BYTES:
                is_forwarding.wait()
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass  # The other direction ends by itself.


def relay_connection(proxy_socket, node_port, is_forwarding):
    try:
        is_http2 = proxy_socket.recv(3, socket.MSG_PEEK) == b"PRI"
        node_socket = socket.create_connection(("127.0.0.1", node_port))
    except OSError:
        return
    start_thread(copy_bytes, proxy_socket, node_socket)
    copy_bytes(node_socket, proxy_socket, is_forwarding if is_http2 else None)


def accept_connections(listener, node_port, is_forwarding):
    while True:
        start_thread(relay_connection, listener.accept()[0], node_port, is_forwarding)


def send_lookup(cluster, port, skus):
    """Returns the status code, or the name of the error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        connection.request("POST", "/v1/lookups/availability", json.dumps({"names": skus}), {"Authorization": "Bearer " + cluster.admin_token})
        (response := connection.getresponse()).read()
        return response.status
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__
    finally:
        connection.close()


def find_violation(environment, is_control):
    cluster, proxy_port, is_forwarding = Cluster(environment).bootstrap(), environment.base_port + 49, threading.Event()
    cluster.require_health()
    sale = {"price": 90, "starts_at": "2020-01-01T00:00:00Z", "ends_at": "2090-01-01T00:00:00Z"}
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": 100, "stock": 100, "sale": sale} for sku in SKUS]})
    config = subprocess.check_output([cluster.binary, "haproxy", "--config", cluster.config_directory, "--bind", f"127.0.0.1:{proxy_port}"], text=True)
    is_forwarding.set()
    for node_port in map(cluster.get_api_port, cluster.nodes):
        start_thread(accept_connections, socket.create_server(("127.0.0.1", node_port + 50)), node_port, is_forwarding)
        config = config.replace(f"127.0.0.1:{node_port}", f"127.0.0.1:{node_port + 50}")
    with open(config_path := environment.create_path("haproxy.cfg"), "w") as file:
        file.write(config.replace("\nglobal\n", "\nglobal\n    nbthread 1\n"))  # Each thread has its own connections.
    with subprocess.Popen(["haproxy", "-f", config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as proxy:
        try:
            require_condition(wait_until(lambda: subprocess.getoutput(f"ss -Hlnt sport = :{proxy_port}"), 10), "HAProxy does not listen")
            time.sleep(2)  # Its checks find the nodes ready.
            if not is_control:
                is_forwarding.clear()
                threading.Timer(DELAY_SECONDS, is_forwarding.set).start()
            print("the long lookup got", send_lookup(cluster, proxy_port, SKUS))
            time.sleep(1)
            results = Counter(send_lookup(cluster, proxy_port, SKUS[:1]) for _ in range(LOOKUP_COUNT))
        finally:
            proxy.kill()
    return None if results[200] == LOOKUP_COUNT else f"later lookups got {dict(results)}"


run_case(find_violation)
