"""Counts the TLS connections that HAProxy opens to nodes for waves of order lists on persistent client connections.

The control removes the limit of 32 idle connections per server from the generated file. Only a response other than 200 counts as a bug.
"""
import os
import re
import socket
import time
from collections import Counter
from http.client import HTTPResponse
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, run_case

CLIENT_COUNT, WAVE_COUNT = int(os.environ.get("CLIENT_COUNT", 1000)), 10


def read_status(connection: socket.socket) -> int:
    with HTTPResponse(connection) as response:
        response.begin()
        response.read()
        return response.status


def count_connects(socket_path: Path) -> int:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(socket_path))
        connection.sendall(b"show stat\n")
        header, *rows = (line.split(",") for line in connection.makefile() if line.strip())
    return sum(int(row[header.index("connect")]) for row in rows if row[0].endswith("::unshared") and row[1] == "BACKEND")


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster, port, statuses = Cluster(environment), environment.base_port + 90, Counter[int]()
    cluster.start_cluster()
    config_path, socket_path = environment.directory / "haproxy.cfg", environment.directory / "stats"
    text = cluster.require_command("haproxy", "--bind", f"127.0.0.1:{port}").replace("\nglobal\n", f"\nglobal\n    stats socket {socket_path}\n")
    config_path.write_text(re.sub(r" pool-max-conn 32\b", "", text) if IS_CONTROL else text)
    environment.start_process("haproxy", "haproxy", "-f", config_path)
    for name in cluster.ports:
        cluster.send_request(cluster.get_url(name), "PUT", "/v1/faults", {"delay_ms": 1})
    time.sleep(3)
    connections = [environment.exit_stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=20)) for _ in range(CLIENT_COUNT)]
    token, connect_counts, durations = cluster.read_token(), [], []
    for _ in range(WAVE_COUNT):
        previous_count, start = count_connects(socket_path), time.monotonic()
        for index, connection in enumerate(connections):
            connection.sendall(f"GET /v1/customers/customer-{index}/orders HTTP/1.1\r\nHost: proxy\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        statuses.update(read_status(connection) for connection in connections)
        durations.append(round(time.monotonic() - start, 2))
        connect_counts.append(count_connects(socket_path) - previous_count)
        time.sleep(0.2)
    return statuses[200] < statuses.total(), f"{dict(statuses)}; new connections per wave: {connect_counts}; seconds per wave: {durations}"


run_case(check_proxy)
