"""After bursts of lists, HAProxy answers long polls with 503 below --max-connections, because idle connections to nodes have its descriptors.

Nodes are 60 ms apart, so that the lists overlap. No node fails. The control sends no lists.
"""
import http.client
import os
import resource
import socket
import time
from collections import Counter
from contextlib import ExitStack

from clients_library import IS_CONTROL, Cluster, Environment, run_case

CLIENT_COUNT, ROUND_COUNT = 3900, 2
POLL_PATH, LIST_PATHS = "/v1/events?wait=3", ("/v1/customers/ann/orders", "/v1/customers/ann/charges")


def read_status(connection: socket.socket) -> int:
    """Returns 0 if no response arrives."""
    try:
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            response.read()
            return response.status
    except (OSError, http.client.HTTPException):
        return 0


def send_burst(port: int, path: str, token: str) -> Counter[int]:
    with ExitStack() as exit_stack:
        connections = [exit_stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=20)) for _ in range(CLIENT_COUNT)]
        for connection in connections:
            connection.sendall(f"GET {path} HTTP/1.1\r\nHost: proxy\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        return Counter(read_status(connection) for connection in connections)


def check_proxy(environment: Environment) -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, port, poll_statuses = Cluster(environment, has_tls=False), environment.base_port + 90, Counter[int]()
    cluster.start_cluster()
    proxy, token = cluster.start_proxy(port), cluster.read_token()
    for name in cluster.ports:
        if (status := cluster.send_request(cluster.get_url(name), "PUT", "/v1/faults", {"delay_ms": 30})[0]) != 200:
            raise RuntimeError(f"expected 200 from PUT /v1/faults at {name}, got {status}")
    time.sleep(2)
    for path in ROUND_COUNT * [*(() if IS_CONTROL else LIST_PATHS), POLL_PATH]:
        descriptor_count, statuses = len(os.listdir(f"/proc/{proxy.pid}/fd")), send_burst(port, path, token)
        print(f"{path}: {dict(statuses)}; the proxy had {descriptor_count} descriptors before")
        if path == POLL_PATH:
            poll_statuses += statuses
    return poll_statuses[200] < poll_statuses.total(), f"long polls got {dict(poll_statuses)}"


run_case(check_proxy)
