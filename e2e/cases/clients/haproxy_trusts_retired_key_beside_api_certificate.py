"""If ca.key has signed api.pem, the HAProxy file verifies only ca.pem and the host name, which a retired node key satisfies too.

order-1's key is rotated, and afterwards the cluster gets api.pem. A server with only the retired key then listens at order-1's address, and records
whether it receives a token. The control has no api.pem. With --other-authority, another authority signs it.
With --bundled-authorities, api-ca.pem then has ca.pem too.
"""
import shutil
import signal
import socket
import ssl
import sys
import threading
import time

from clients_library import IS_CONTROL, LOCAL_ADDRESS, Cluster, Environment, run_case

NAME = "order-1"


def serve_connection(connection: socket.socket, context: ssl.SSLContext, requests: list[bytes]) -> None:
    try:
        if connection.recv(1, socket.MSG_PEEK) != b"H":  # Health checks are HEAD requests without TLS.
            connection = context.wrap_socket(connection, server_side=True)
        requests.append(connection.recv(65536))
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
    except OSError:
        pass
    finally:
        connection.close()


def serve_connections(listener: socket.socket, context: ssl.SSLContext, requests: list[bytes]) -> None:
    while True:
        threading.Thread(target=serve_connection, args=(listener.accept()[0], context, requests), daemon=True).start()


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.start_cluster()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.config / "nodes" / NAME / "node.pem", cluster.config / "nodes" / NAME / "node.key")
    cluster.require_command("replace-node", "--name", NAME, "--peer-address", cluster.get_peer_address(NAME), "--api-address", cluster.get_address(NAME))
    cluster.processes[NAME].terminate()
    cluster.processes[NAME].wait()
    if not IS_CONTROL:
        if not {"--other-authority", "--bundled-authorities"} & set(sys.argv):
            shutil.copy(cluster.config / "ca.key", cluster.directory / "api-ca.key")
            shutil.copy(cluster.config / "ca.pem", cluster.config / "api-ca.pem")
        cluster.install_api_certificate()
    if "--bundled-authorities" in sys.argv:
        (cluster.config / "api-ca.pem").write_text((cluster.config / "api-ca.pem").read_text() + (cluster.config / "ca.pem").read_text())
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    cluster.start_nodes([NAME])
    cluster.require_command("status", "--wait", "60s")
    if "api.checkoutdb.invalid" in (refusal := cluster.run_command("haproxy").stderr):
        return False, refusal.strip()
    port = environment.base_port + 90
    cluster.start_proxy(port)

    cluster.processes[NAME].terminate()
    cluster.processes[NAME].wait()
    requests: list[bytes] = []
    threading.Thread(target=serve_connections, args=(socket.create_server((LOCAL_ADDRESS, cluster.ports[NAME])), context, requests), daemon=True).start()
    time.sleep(2)
    for _ in range(20):
        cluster.send_request(f"http://127.0.0.1:{port}", "GET", "/v1/events")
    proxy_count = sum(cluster.read_token().encode() in request for request in requests)
    requests.clear()
    cluster.run_command("status")
    command_count = sum(b"Bearer" in request for request in requests)
    return proxy_count > 0, f"the retired key received the admin token in {proxy_count} of 20 requests through the proxy, and in {command_count} of `status`"


run_case(check_proxy)
