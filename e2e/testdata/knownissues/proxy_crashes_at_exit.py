"""HAProxy is reloaded up to 200 times under load. Each old process must exit with 0."""
import http.client
import os
import random
import resource
import signal
import subprocess
import threading
import time

from cluster_library import Cluster, require, run_script, wait_until


def is_serving(port, token):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    try:
        connection.request("GET", f"/v1/customers/{random.random()}/account", headers={"Authorization": "Bearer " + token})
        return bool(connection.getresponse())
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def send_reads(port, token):
    while True:
        is_serving(port, token)
        time.sleep(0.005)


def run_test(binary, _):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with Cluster(binary) as cluster:
        cluster.node_flags = ["--zone-rtt", "10ms"]
        cluster.start_cluster()
        port, path = cluster.base_port + 20, os.path.join(cluster.directory, "haproxy.cfg")
        with open(path, "w") as file:
            file.write(cluster.run_command("haproxy", "--bind", f"127.0.0.1:{port}", "--max-connections", "100")[1])
        command = ["haproxy", "-q", "-db", "-f", path]
        cluster.processes["proxy"] = subprocess.Popen(command)
        for _ in range(16):
            threading.Thread(target=send_reads, args=(port, cluster.admin_token), daemon=True).start()
        for index in range(200):
            require(wait_until(lambda: is_serving(port, cluster.admin_token), 60), "HAProxy does not answer")
            time.sleep(random.uniform(0.1, 0.3))
            previous = cluster.processes["previous proxy"] = cluster.processes["proxy"]
            cluster.processes["proxy"] = subprocess.Popen(command + ["-sf", str(previous.pid)])
            if status := previous.wait(120):
                return True, f"reload {index} ended the old process with {'SIGSEGV' if status == -signal.SIGSEGV else status}"
        return False, "every old process exited with 0"


run_script(run_test)
