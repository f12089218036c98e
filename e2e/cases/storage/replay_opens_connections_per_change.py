"""The replay of purchases of lost accounts opens four TLS connections per purchase and replica, one after another, while the group serves nothing.

ACCOUNT_COUNT accounts get PASS_COUNT purchases each. The payment nodes are killed, those accounts' blocks go bad on all five, and the nodes restart.
Expected: a checkout of an intact account commits within 15 s; the journal states a pause of about 3 s. With --control, the bad blocks have no purchased account.
A replica skips the connections only for a row that it has asked for in the last 2 s, so a fast machine needs a higher ACCOUNT_COUNT.
"""
import os
import time

from replay_library import CUSTOMERS, count_refused_streams, create_cluster, get_only_files, is_intact_account_served, list_offsets, send_purchases
from cluster_library import run_case, wait_until
from log_library import invert_byte

ACCOUNT_COUNT, PASS_COUNT, MAX_PAUSE = int(os.environ.get("ACCOUNT_COUNT", 300)), int(os.environ.get("PASS_COUNT", 4)), 15


def find_violation(environment, is_control):
    cluster = create_cluster(environment)
    nodes, first_index = cluster.payment_nodes, 4000 if is_control else 0
    send_purchases(cluster, CUSTOMERS[first_index:first_index + ACCOUNT_COUNT], PASS_COUNT)
    cluster.kill_nodes(nodes)
    for path in get_only_files(cluster, nodes).values():
        for offset in list_offsets(path, ACCOUNT_COUNT):
            invert_byte(path, offset)
    cluster.start_nodes(nodes)
    started_at = time.monotonic()
    is_serving = wait_until(lambda: is_intact_account_served(cluster), 180)
    pause = time.monotonic() - started_at
    result = f"serving: {is_serving} after {pause:.1f} s and {count_refused_streams(cluster, nodes)} refused streams for {ACCOUNT_COUNT * PASS_COUNT} purchases"
    print(result)
    return result if pause > MAX_PAUSE else None


run_case(find_violation)
