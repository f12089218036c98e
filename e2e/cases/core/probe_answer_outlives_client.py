"""A node stores a decline whose cause arose after its client left, because the client's answer to a PING waited in the socket ahead of its close.

A checkout's body stalls for 1 s, so the node sends a PING. The node is then paused for PAUSE_SECONDS (3). The client answers the PING, uploads 600 KB of
a batch, and closes the connection or resets the stream. One second later the SKU is taken off sale. --control does not answer the PING.
The write races with the next reads, and wins mostly on busy cores, so the case loads its cores for 4 s. Run it under taskset.
"""
import json
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from case_library import Cluster, build_card_cart, generate_key, require_true, run_case
from http2_client import ACK, CANCEL, DATA, END_HEADERS, END_STREAM, HEADERS, PING, RST_STREAM, SETTINGS, encode_field, encode_frame

UNKNOWN_FRAME_TYPE, CLOSE_WAIT = 0xFA, "08"


def count_closed_sockets(address: str) -> int:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(row[1].endswith(f":{int(address.split(':')[1]):04X}") and row[3] == CLOSE_WAIT for row in rows)


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    cluster.create_skus("tent")
    etag = cluster.send_request("GET", "/v1/skus/tent").headers["ETag"]
    leaders = {group["leader"] for kind in ("order", "inventory") for group in cluster.list_groups(kind)}
    gateway, other_node = [f"order-{number}" for number in range(1, 6) if f"order-{number}" not in leaders][:2]
    fields = {":method": "POST", ":scheme": "http", ":authority": "localhost", "authorization": f"Bearer {cluster.token}"}
    body, clients = json.dumps(build_card_cart("tent")).encode(), []

    def encode_headers(stream_id: int, path: str, **others: str) -> bytes:
        return encode_frame(HEADERS, END_HEADERS, stream_id, b"".join(encode_field(*item) for item in {":path": path, **fields, **others}.items()))

    for departure in ("close", "reset", "none") * 3:
        connection, key = cluster.open_socket(gateway), generate_key()
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0) + encode_frame(SETTINGS, ACK, 0))
        connection.sendall(encode_frame(UNKNOWN_FRAME_TYPE, 0, 0, b" " * 16_000) * 1500)  # Like earlier uploads, this grows the node's receive buffer.
        connection.sendall(encode_headers(1, "/v1/customers/bob/checkouts", **{"idempotency-key": key}) + encode_frame(DATA, 0, 1, body[:10]))
        clients.append((departure, connection, key))
    time.sleep(1)
    answers = []
    for _, connection, _ in clients:
        connection.sendall(encode_frame(DATA, END_STREAM, 1, body[10:]) + encode_headers(3, "/v1/checkouts/batch"))
        with connection.makefile("rb") as reader:
            while (header := reader.read(9))[3] != PING:
                require_true(header[3] != HEADERS, "the checkout was answered without a PING")
                reader.read(int.from_bytes(header[:3]))
            answers.append(encode_frame(PING, ACK, 0, reader.read(8)))
    cluster.pause_nodes([gateway])
    resume_at = time.monotonic() + float(os.environ.get("PAUSE_SECONDS", "3"))
    time.sleep(0.1)
    for (departure, connection, _), answer in zip(clients, answers):
        connection.sendall((b"" if is_control else answer) + encode_frame(DATA, 0, 3, b" " * 1000) * 600)
        if departure == "reset":
            connection.sendall(encode_frame(RST_STREAM, 0, 1, struct.pack(">I", CANCEL)))
        elif departure == "close":
            connection.close()
    time.sleep(1)
    require_true(count_closed_sockets(cluster.addresses[gateway]) >= 3, "a close has not reached the node's socket")
    cluster.send_request("PATCH", "/v1/skus/tent", {"on_sale": False}, headers={"If-Match": etag}, node=other_node).require_status(200)
    for _ in range(int(os.environ.get("BUSY_PROCESSES_PER_CORE", "4")) * len(os.sched_getaffinity(0))):
        cluster.exit_stack.enter_context(subprocess.Popen([sys.executable, "-c", "import time\nend = time.time() + 4\nwhile time.time() < end: pass"]))
    time.sleep(max(resume_at - time.monotonic(), 0))
    cluster.resume_nodes()
    time.sleep(3)
    outcomes = [(departure, cluster.send_request("GET", f"/v1/customers/bob/checkouts/{key}", node=other_node).body.get("code")) for departure, _, key in clients]
    print(outcomes)
    decline_count = sum(code == "not_on_sale" and departure != "none" for departure, code in outcomes)
    return [f"{decline_count} of {len(outcomes)} keys have a decline whose PATCH was sent 1 s after the client left"] if decline_count else []


run_case(find_violations)
