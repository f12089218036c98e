"""With --certificate, 50 connections that send nothing make a one-thread proxy reset every new client.

The reset also needs one abandoned request in every 2 s, here a half-closed one without a token. The proxy is otherwise idle, and far below
--max-connections. The control opens no silent connections.
"""
import http.client
import os
import socket
import ssl
import time
from collections import Counter
from contextlib import closing, suppress

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program

SILENT_CONNECTION_COUNT, CHECK_COUNT = 50, 20


def get_health_status(port: int, context: ssl.SSLContext) -> str:
    try:
        with closing(http.client.HTTPSConnection("127.0.0.1", port, timeout=5, context=context)) as connection:
            connection.request("GET", "/healthz")
            return str(connection.getresponse().status)
    except OSError as error:
        return type(error).__name__


def abandon_request(connection: ssl.SSLSocket) -> None:
    with connection, suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)  # The FIN then arrives with the request.
        connection.sendall(b"GET /readyz HTTP/1.1\r\nHost: proxy\r\n\r\n")
        connection.shutdown(socket.SHUT_WR)
        time.sleep(0.1)


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster, port = Cluster(environment), environment.base_port + 90
    cluster.start_cluster()
    certificate_path, config_path = environment.directory / "proxy.pem", environment.directory / "haproxy.cfg"
    certificate_path.write_text(run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=proxy", "-keyout", "-"))
    config_path.write_text(cluster.require_command("haproxy", "--bind", f"127.0.0.1:{port}", "--certificate", certificate_path))
    environment.start_process("haproxy", "taskset", "-c", str(max(os.sched_getaffinity(0))), "haproxy", "-f", config_path)
    context = ssl.create_default_context(cafile=certificate_path)
    context.check_hostname = False
    time.sleep(3)
    if (status := get_health_status(port, context)) != "200":
        raise RuntimeError(f"expected 200 from the idle proxy, got {status}")
    established = [context.wrap_socket(socket.create_connection(("127.0.0.1", port))) for _ in range(CHECK_COUNT)]
    for _ in range(0 if IS_CONTROL else SILENT_CONNECTION_COUNT):
        environment.exit_stack.enter_context(socket.create_connection(("127.0.0.1", port)))
    statuses: Counter[str] = Counter()
    for connection in established:
        abandon_request(connection)
        time.sleep(0.3)
        statuses[get_health_status(port, context)] += 1
    return statuses["200"] < CHECK_COUNT, f"new clients of the proxy got {dict(statuses)}"


run_case(check_proxy)
