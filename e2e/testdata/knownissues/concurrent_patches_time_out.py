"""Many keep-alive HTTP/1.1 clients patch one SKU at once. Each should get 200. --control gives each client its own SKU."""
import http.client
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cluster_library import Cluster, require, run_script, wait_until

CLIENT_COUNT = 250


def send_patch(cluster, barrier, sku, price):
    """Returns the status code of the patch."""
    headers = {"Authorization": "Bearer " + cluster.admin_token}
    with closing(http.client.HTTPConnection(cluster.get_host("o1"), cluster.get_peer_port("o1") + 1, timeout=90)) as connection:
        barrier.wait()
        # TCP delays acknowledgments only on a connection whose requests closely follow responses.
        for method, body in [("GET", None)] * 3 + [("PATCH", json.dumps({"price": price}))]:
            connection.request(method, f"/v1/skus/{sku}", body, headers)
            response = connection.getresponse()
            response.read()
        return response.status


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        skus = [f"tent-{index if is_control else 0}" for index in range(CLIENT_COUNT)]
        cluster.start_cluster()
        cluster.create_rows(set(skus), ["ann"])
        barrier = threading.Barrier(CLIENT_COUNT, timeout=90)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            status_codes = list(executor.map(lambda index: send_patch(cluster, barrier, skus[index], 1000 + index), range(CLIENT_COUNT)))
        require(wait_until(lambda: cluster.send_request("o1", "PATCH", "/v1/skus/tent-0", {"price": 1})[0] == 200, 60), "a single patch fails too")
        error_codes = [code for code in status_codes if code != 200]
        return bool(error_codes), f"{len(error_codes)} of {CLIENT_COUNT} patches failed, with the status codes {sorted(set(error_codes))}"


run_script(run_test)
