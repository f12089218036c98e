"""Closing an HTTP/1.1 connection after a half-close does not cancel a batch of over 640 KiB, although it cancels a smaller one.

The node then stores a decline whose cause arose after the close. A batch waits for the paused payment database, and its client reads until its
timeout and closes the connection. The SKU is then taken off sale, and the payment database resumes. The first key must not read as declined.
--control omits the half-close. --pipelined replaces it with over 16 KiB of further requests.
"""
import socket
import sys
import time
from contextlib import suppress

from case_library import Cluster, build_card_cart, generate_key, run_case, wait_until

CART_COUNTS, PIPELINE_LENGTH = (20, 1000), 150
METADATA = {"note": "x" * 1000}


def run_trial(cluster: Cluster, cart_count: int, is_control: bool) -> list[str]:
    is_pipelined, key, sku = "--pipelined" in sys.argv, generate_key(), f"tent-{cart_count}"
    cluster.create_skus(sku)
    etag = cluster.send_request("GET", f"/v1/skus/{sku}").headers["ETag"]
    cluster.pause_nodes(cluster.list_members(cluster.list_groups("payment")[0]))
    cluster.send_once("POST", "/v1/customers/bob/checkouts", build_card_cart(sku), generate_key(), timeout=0.8)  # The coordinator notices the silence.
    carts = [build_card_cart(sku, customer_id=f"customer-{index}", idempotency_key=key, metadata=METADATA) for index in range(cart_count)]
    requests = cluster.encode_request("POST", "/v1/checkouts/batch", {"checkouts": carts})
    if is_pipelined and not is_control:
        requests += PIPELINE_LENGTH * cluster.encode_request("GET", f"/v1/skus/{sku}/availability")
    with cluster.open_socket() as connection, suppress(TimeoutError):
        connection.sendall(requests)
        if not is_pipelined and not is_control:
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
    outcomes = [cluster.send_request("GET", f"/v1/customers/customer-{index}/checkouts/{key}").body for index in range(min(cart_count, 20))]
    decline_count = sum(outcome["status"] == "declined" for outcome in outcomes)
    summary = f"{decline_count} of {len(outcomes)} keys of a batch of {cart_count} have a decline whose PATCH was sent 0.5 s after the close"
    print(summary)
    return [summary] if decline_count else []


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    return [violation for cart_count in CART_COUNTS for violation in run_trial(cluster, cart_count, is_control)]


run_case(find_violations)
