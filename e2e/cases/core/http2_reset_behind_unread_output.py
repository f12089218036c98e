"""RST_STREAM does not cancel a checkout while its HTTP/2 connection has over 1 MiB of responses that the client has yet to read.

The node then stores a decline whose cause arose after the reset. A checkout waits for the paused payment database, and its client resets the
stream. The SKU is then taken off sale, and the payment database resumes. The key must not read as declined. --control sends no other requests.
--close closes the connection instead.
"""
import json
import struct
import sys
import time
from contextlib import suppress

from case_library import Cluster, build_card_cart, generate_key, run_case, wait_until
from http2_client import CANCEL, DATA, END_HEADERS, END_STREAM, HEADERS, INITIAL_WINDOW_SIZE, MAX_WINDOW_SIZE, RST_STREAM, SETTINGS, WINDOW_UPDATE, encode_field, encode_frame

TRIAL_COUNT, READ_COUNT = 2, 9000


def run_trial(cluster: Cluster, sku: str, is_control: bool) -> list[str]:
    key, path = generate_key(), "/v1/customers/ann/checkouts"
    cluster.create_skus(sku)
    etag = cluster.send_request("GET", f"/v1/skus/{sku}").headers["ETag"]
    cluster.pause_nodes(cluster.list_members(cluster.list_groups("payment")[0]))
    cluster.send_once("POST", "/v1/customers/bob/checkouts", build_card_cart(sku), generate_key(), timeout=0.8)  # The coordinator notices the silence.
    fields = encode_field(":scheme", "http") + encode_field(":authority", "localhost")
    checkout_fields = encode_field(":method", "POST") + encode_field(":path", path) + fields + encode_field("authorization", f"Bearer {cluster.token}")
    read_fields = encode_field(":method", "GET") + encode_field(":path", "/v1/routing") + fields + encode_field("authorization", f"Bearer {cluster.token}")
    with cluster.open_socket() as connection:
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, MAX_WINDOW_SIZE))
                           + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", MAX_WINDOW_SIZE - 65_535))
                           + encode_frame(HEADERS, END_HEADERS, 1, checkout_fields + encode_field("idempotency-key", key))
                           + encode_frame(DATA, END_STREAM, 1, json.dumps(build_card_cart(sku)).encode()))
        time.sleep(0.1)
        connection.settimeout(0.5)
        sent_count = 0
        with suppress(TimeoutError):
            while not is_control and sent_count < READ_COUNT:
                connection.sendall(b"".join(encode_frame(HEADERS, END_STREAM | END_HEADERS, 3 + 2 * (sent_count + index), read_fields) for index in range(500)))
                sent_count += 500
                time.sleep(0.005)
        if "--close" in sys.argv:
            connection.close()
        else:
            connection.sendall(encode_frame(RST_STREAM, 0, 1, struct.pack(">I", CANCEL)))
        time.sleep(0.5)
        patch = cluster.start_request("PATCH", f"/v1/skus/{sku}", {"on_sale": False}, headers={"If-Match": etag, "Prefer": "return=minimal"})
        time.sleep(0.2)
        cluster.resume_nodes()
        patch.result().require_status(200)
        wait_until("200 from /readyz", lambda: cluster.send_once("GET", "/readyz").status == 200)
        time.sleep(2)
    outcome = cluster.send_request("GET", f"{path}/{key}")
    print(f"{sku}: {sent_count} other requests; the key reads {outcome.status} {outcome.body.get('code', outcome.body)}")
    return [f"the key has the decline {outcome.body['code']}, whose PATCH was sent 0.5 s after the cancellation"] if outcome.body["status"] == "declined" else []


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    return [violation for index in range(TRIAL_COUNT) for violation in run_trial(cluster, f"tent-{index}", is_control)]


run_case(find_violations)
