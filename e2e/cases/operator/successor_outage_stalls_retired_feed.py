"""While an active order group has no quorum, each page of the retired groups' feed waits for a timeout, although all their members run.

--control stops no node. --pause uses SIGSTOP instead of SIGKILL.
"""
import signal
import sys
import time

from cluster_library import Cluster, run_case

ORDER_COUNT, DURATION, STOPPED_NODES = 4000, 12, ["o6", "o7", "o8"]


def read_feed(cluster, query, cursor):
    """Returns the number of events within DURATION, and each page's status code, size and duration."""
    pages, deadline = [], time.monotonic() + DURATION
    while time.monotonic() < deadline:
        start = time.monotonic()
        status_code, page, _ = cluster.send_request("o1", "GET", f"/v1/events?{query}&cursor={cursor}", timeout=30)
        pages.append((status_code, len(page.get("data", [])), round(time.monotonic() - start, 2)))
        if status_code == 200:
            cursor = page["next_cursor"]
        if not page.get("data") and not page.get("has_more"):
            break
    print(query, len(pages), "pages:", pages[:6], flush=True)
    return sum(page[1] for page in pages)


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": ORDER_COUNT}]})
    cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}], "idempotency_key": "first", "payment": {"authorization": "auth-1", "amount": 100}}
    for start in range(0, ORDER_COUNT, 1000):
        cluster.require_request("POST", "/v1/checkouts/batch", {"checkouts": [cart | {"customer_id": f"customer-{start + index}"} for index in range(1000)]})
    # A new cursor would start in the successors. The stopped nodes have the successor of the upper half of the slots.
    queries = [f"limit=100&partition={partition}" for partition in ("0/4", "3/4", "0/1", "255/256")]
    cursors = {query: cluster.require_request("GET", "/v1/events?" + query.replace("100", "4"))["next_cursor"] for query in queries}
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5")
    expected_counts = [read_feed(cluster, query, cursors[query]) for query in queries]
    if "--pause" in sys.argv:
        cluster.signal_nodes(STOPPED_NODES, signal.SIGSTOP)
    elif not is_control:
        cluster.kill_nodes(STOPPED_NODES)
    time.sleep(3)
    counts = [read_feed(cluster, query, cursors[query]) for query in queries]
    return counts != expected_counts and f"{queries} returned {counts} of {expected_counts} events of the retired groups within {DURATION} s"


run_case(find_violation)
