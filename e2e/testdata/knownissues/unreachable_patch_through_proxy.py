"""A client loses its network with a PATCH at a paused node behind HAProxy, and patches again elsewhere. --control sends it to that node directly."""
import ctypes
import os
import signal
import socket
import struct
import subprocess
import time

from cluster_library import Cluster, require, run_script, wait_until

SO_ATTACH_FILTER, BPF_RET = 26, 6


def drop_input(connection):
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(instruction)))


def connect(port):
    try:
        return socket.create_connection(("127.0.0.1", port))
    except OSError:
        return None


def run_test(binary, is_control):
    with Cluster(binary, topology_header="inventory_groups = 1") as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        proxy_port, path = cluster.base_port + 20, os.path.join(cluster.directory, "haproxy.cfg")
        with open(path, "w") as file:
            file.write(cluster.run_command("haproxy", "--bind", f"127.0.0.1:{proxy_port}", "--max-connections", "10")[1])
        cluster.processes["proxy"] = subprocess.Popen(["haproxy", "-q", "-db", "-f", path])
        time.sleep(2)
        leader = wait_until(lambda: cluster.get_leaders(cluster.nodes).get("inventory-0"), 60)
        require(leader, "inventory-0 has no leader")
        connection = wait_until(lambda: connect(cluster.get_peer_port(leader) + 1 if is_control else proxy_port), 60)
        require(connection, "HAProxy does not listen")
        cluster.signal_nodes([leader], signal.SIGSTOP)
        drop_input(connection)
        connection.sendall(f'PATCH /v1/skus/tent HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.admin_token}\r\nContent-Length: 11\r\n\r\n{{"price":1}}'.encode())
        time.sleep(1)
        require(wait_until(lambda: cluster.send_request("p1", "PATCH", "/v1/skus/tent", {"price": 2})[0] == 200, 60), "the second patch failed")
        cluster.signal_nodes([leader], signal.SIGCONT)
        time.sleep(3)
        price = wait_until(lambda: cluster.send_request("p1", "GET", "/v1/skus/tent")[1].get("price"), 60)
        require(price, "the SKU is unreadable")
        return price != 2, f"the price is {price} after the later patch set 2"


run_script(run_test)
