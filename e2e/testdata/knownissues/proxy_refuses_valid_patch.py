"""Sends HAProxy a PATCH without an ETag that has 9,000 bytes, and another after a pause of the proxy. --control sends them to a node."""
import http.client
import os
import signal
import subprocess
import time

from cluster_library import Cluster, require, run_script, wait_until


def send_patch(cluster, port, size=0):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=7)
    try:
        connection.request("PATCH", "/v1/skus/tent", '{"price":1}'.ljust(size), {"Authorization": "Bearer " + cluster.admin_token})
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        proxy_port, path = cluster.base_port + 20, os.path.join(cluster.directory, "haproxy.cfg")
        with open(path, "w") as file:
            file.write(cluster.run_command("haproxy", "--bind", f"127.0.0.1:{proxy_port}", "--max-connections", "10")[1])
        cluster.processes["proxy"] = subprocess.Popen(["haproxy", "-q", "-db", "-f", path])
        port = cluster.get_peer_port("o1") + 1 if is_control else proxy_port
        require(wait_until(lambda: send_patch(cluster, port) == 200, 60), "the first patch failed")
        large_status = wait_until(lambda: (status := send_patch(cluster, port, 9000)) not in (0, 503) and status, 60)
        require(large_status, "the large patch got no answer")
        time.sleep(1)  # A health check runs.
        cluster.signal_nodes(["proxy"], signal.SIGSTOP)
        time.sleep(1)
        cluster.signal_nodes(["proxy"], signal.SIGCONT)
        time.sleep(0.5)
        late_status = send_patch(cluster, port)
        return (large_status, late_status) != (200, 200), f"the large patch got {large_status}, and the patch after the pause {late_status}"


run_script(run_test)
