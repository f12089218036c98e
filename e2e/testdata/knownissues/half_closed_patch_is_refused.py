"""An HTTP/1.1 client sends a PATCH with or without an ETag, closes its sending side, and waits. --control keeps that side open."""
import http.client
import signal
import socket

from cluster_library import Cluster, require, run_script, wait_until


def send_half_closed_patch(cluster, has_etag, is_control):
    connection = http.client.HTTPConnection(cluster.get_host("p5"), cluster.get_peer_port("p5") + 1, timeout=20)
    headers = {"Authorization": "Bearer " + cluster.admin_token}
    connection.request("GET", "/v1/skus/tent", None, headers)
    response = connection.getresponse()
    response.read()
    if has_etag:
        headers["If-Match"] = response.getheader("ETag", '"0"')
    cluster.signal_nodes(["p5"], signal.SIGSTOP)  # The FIN arrives before the node reads the request.
    connection.request("PATCH", "/v1/skus/tent", '{"price":1}', headers)
    if not is_control:
        connection.sock.shutdown(socket.SHUT_WR)
    cluster.signal_nodes(["p5"], signal.SIGCONT)
    return connection.getresponse().status


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        require(wait_until(lambda: cluster.send_request("p5", "PATCH", "/v1/skus/tent", {"price": 2})[0] == 200, 60), "the first patch failed")
        status_codes = {send_half_closed_patch(cluster, has_etag, is_control) for has_etag in (False, True) * 3}
        return 200 not in status_codes, f"the half-closed patches got {sorted(status_codes)}"


run_script(run_test)
