"""Closing an HTTP/1.1 connection with over 16 KiB of pipelined requests does not cancel its current request.

The node then stores a decline whose cause arose after the close. A checkout waits for the paused payment database, and its client
closes the connection. The SKU is then taken off sale, and the payment database resumes. The key must not read as declined.
--control pipelines 10 requests instead of 150. --half-close instead sends one request, closes the sending side, and reads until its timeout.
"""
import socket
import sys
import time
from contextlib import suppress

from case_library import Cluster, build_card_cart, generate_key, run_case, wait_until

TRIAL_COUNT, LONG_PIPELINE_LENGTH, SHORT_PIPELINE_LENGTH = 3, 150, 10


def run_trial(cluster: Cluster, sku: str, is_control: bool) -> list[str]:
    is_half_close, key, path = "--half-close" in sys.argv, generate_key(), "/v1/customers/ann/checkouts"
    cluster.create_skus(sku)
    etag = cluster.send_request("GET", f"/v1/skus/{sku}").headers["ETag"]
    cluster.pause_nodes(cluster.list_members(cluster.list_groups("payment")[0]))
    cluster.send_once("POST", "/v1/customers/bob/checkouts", build_card_cart(sku), generate_key(), timeout=0.8)  # The coordinator notices the silence.
    request_count = 1 if is_half_close else SHORT_PIPELINE_LENGTH if is_control else LONG_PIPELINE_LENGTH
    requests = b"".join(cluster.encode_request("POST", path, build_card_cart(sku), f"{key}-{index}") for index in range(request_count))
    with cluster.open_socket() as connection, suppress(TimeoutError):
        connection.sendall(requests)
        if is_half_close and not is_control:
            connection.shutdown(socket.SHUT_WR)
        connection.settimeout(0.3)
        while connection.recv(4096):
            pass
    time.sleep(0.5)
    patch = cluster.start_request("PATCH", f"/v1/skus/{sku}", {"on_sale": False}, headers={"If-Match": etag, "Prefer": "return=minimal"})
    time.sleep(0.2)
    cluster.resume_nodes()
    patch.result().require_status(200)
    wait_until("200 from /readyz", lambda: cluster.send_once("GET", "/readyz").status == 200)
    time.sleep(2)
    outcome = cluster.send_request("GET", f"{path}/{key}-0")
    print(f"{sku}: {len(requests)} bytes of requests; the first key reads {outcome.status} {outcome.body.get('code', outcome.body)}")
    return [f"the key has the decline {outcome.body['code']}, whose PATCH was sent 0.5 s after the close"] if outcome.body["status"] == "declined" else []


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    return [violation for index in range(TRIAL_COUNT) for violation in run_trial(cluster, f"tent-{index}", is_control)]


run_case(find_violations)
