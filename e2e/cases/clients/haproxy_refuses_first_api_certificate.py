"""The guide distributes a first api.pem before it writes the HAProxy file again. In between, the proxy's new connections fail. The control distributes nothing."""
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster, port = Cluster(environment), environment.base_port + 90
    url = f"http://127.0.0.1:{port}"
    cluster.start_cluster()
    cluster.start_proxy(port)
    assert all(cluster.send_checkout(url, f"earlier-{index}") == 201 for index in range(20))
    if not IS_CONTROL:
        cluster.install_api_certificate()
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    time.sleep(2)
    with ThreadPoolExecutor(10) as executor:
        checkouts = Counter(executor.map(lambda index: cluster.send_checkout(url, f"key-{index}"), range(20)))
        lists = Counter(executor.map(lambda index: cluster.send_request(url, "GET", f"/v1/customers/key-{index}/orders")[0], range(20)))
    return checkouts[201] + lists[200] < 40, f"statuses through the proxy: checkouts {dict(checkouts)}, lists {dict(lists)}"


run_case(check_proxy)
