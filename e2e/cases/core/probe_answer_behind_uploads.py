"""A checkout's body stalls for 1 s, so the node sends a PING. Its answer follows 7 s of another request's upload, and the SKU is sold out.

A client that waits must get its decline. One that resets the stream or closes the connection must leave its key unused. Without uploads, it gets 503.
"""
import json
import struct
import time

from case_library import Cluster, build_card_cart, generate_key, require_true, run_case
from http2_client import ACK, CANCEL, DATA, END_HEADERS, END_STREAM, HEADERS, PING, RST_STREAM, SETTINGS, encode_field, encode_frame

UPLOAD_SECONDS = 7
SCENARIOS = ("waits", "resets before the answer", "resets with the answer", "closes", "never answers", "uploads nothing")


def run_scenario(cluster: Cluster, scenario: str) -> str | None:
    key, body = generate_key(), json.dumps(build_card_cart("tent")).encode()
    fields = {":method": "POST", ":scheme": "http", ":authority": "localhost", "authorization": f"Bearer {cluster.token}"}

    def encode_headers(stream_id: int, path: str, **others: str) -> bytes:
        return encode_frame(HEADERS, END_HEADERS, stream_id, b"".join(encode_field(*item) for item in {":path": path, **fields, **others}.items()))

    with cluster.open_socket() as connection, connection.makefile("rb") as reader:
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0) + encode_frame(SETTINGS, ACK, 0)
                           + encode_headers(1, "/v1/customers/bob/checkouts", **{"idempotency-key": key}) + encode_frame(DATA, 0, 1, body[:10]))
        time.sleep(1)
        connection.sendall(encode_frame(DATA, END_STREAM, 1, body[10:]) + encode_headers(3, "/v1/checkouts/batch"))
        while (header := reader.read(9))[3] != PING:
            require_true(header[3] != HEADERS, "the checkout was answered without a PING")
            reader.read(int.from_bytes(header[:3]))
        answer, reset = encode_frame(PING, ACK, 0, reader.read(8)), encode_frame(RST_STREAM, 0, 1, struct.pack(">I", CANCEL))
        for _ in range(UPLOAD_SECONDS * 5):
            connection.sendall(b"" if scenario == "uploads nothing" else encode_frame(DATA, 0, 3, b" " * 1000))
            time.sleep(0.2)
        connection.sendall({"resets before the answer": reset + answer, "resets with the answer": answer + reset, "closes": b"", "never answers": b""}.get(scenario, answer))
        if scenario != "closes":
            time.sleep(6)
    time.sleep(1)
    outcome = cluster.send_request("GET", f"/v1/customers/bob/checkouts/{key}").body
    print(f"{scenario}: {outcome.get('status')}")
    return None if (outcome.get("status") == "declined") == (scenario == "waits") else f"{scenario}: {outcome}"


def find_violations(cluster: Cluster, _: bool) -> list[str]:
    cluster.start_nodes()
    cluster.create_skus("tent", stock=0)
    return [violation for violation in cluster.executor.map(lambda scenario: run_scenario(cluster, scenario), SCENARIOS) if violation]


run_case(find_violations)
