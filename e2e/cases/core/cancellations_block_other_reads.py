"""While the payment database is down, cancellations make unrelated rows unreadable.

One cancellation blocks the list of holds. Over 65,536 in one order group also block the reads and the replays of all its earlier holds,
declines and adjustments. --control sends reads of those keys instead of cancellations.
"""
import time

from case_library import Cluster, build_card_cart, generate_key, run_case
from http2_client import Http2Connection

ROUND_COUNT, ROUND_SIZE, CLIENT_TIMEOUT = 50, 2000, 0.4


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1")
    cluster.create_skus("tent")
    hold_id = cluster.create_hold("ann", "tent", 3600)["hold_id"]
    cluster.send_request("POST", "/v1/customers/ann/checkouts", build_card_cart("absent"), "declined").require_status(409)
    cluster.send_request("POST", "/v1/skus/tent/adjustments", {"delta": 1}, "adjusted").require_status(201)
    paths = ["/v1/holds", f"/v1/holds/{hold_id}", "/v1/customers/ann/checkouts/declined", "/v1/skus/tent/keys/adjusted", "/v1/orders", "/v1/skus/tent"]
    time.sleep(2)
    cluster.pause_nodes(cluster.list_members(cluster.list_groups("payment")[0]))
    time.sleep(1)

    def list_failed_reads(phase: str) -> list[str]:
        statuses = [future.result().status for future in [cluster.start_request("GET", path) for path in paths]]
        print(f"{phase}: {dict(zip(paths, statuses))}")
        return [f"{phase}, {path} gets {status}" for path, status in zip(paths, statuses) if status != 200]

    violations = list_failed_reads("before any cancellation")
    method, suffix = ("GET", "") if is_control else ("POST", "/cancel")
    cluster.send_once(method, f"/v1/customers/bob/checkouts/{generate_key()}{suffix}", timeout=CLIENT_TIMEOUT)
    violations += list_failed_reads("after one request")
    connection = Http2Connection(cluster, "order-1")
    for round_index in range(ROUND_COUNT):
        stream_ids = connection.start_requests(method, [f"/v1/customers/shopper-{round_index}-{index}/checkouts/cart{suffix}" for index in range(ROUND_SIZE)])
        time.sleep(CLIENT_TIMEOUT)
        connection.reset_streams(stream_ids)
    time.sleep(8)
    return violations + list_failed_reads(f"8 s after {ROUND_COUNT * ROUND_SIZE} requests")


run_case(find_violations)
