"""A repair that succeeds while the replicas replay deferred changes stops their group until a restart.

1. ACCOUNT_COUNT accounts get three purchases each. The payment nodes are killed, and those accounts' block goes bad on all five.
2. The nodes restart and defer the purchases. During that replay, the block becomes readable again on one running node, and all five repair their files.
3. At the next purchase of a deferred account, each replica asks the others for the row. They can read its earlier value, so they answer that their
   checkpoints are too old. All wait inside an entry, where none can save a checkpoint.
Expected: a checkout of an intact account commits. With --control, the block stays bad.
The replay must outlast the repair, so a fast machine needs a higher ACCOUNT_COUNT.
"""
import os
import time

from replay_library import (BALANCE, CUSTOMERS, count_refused_streams, create_cluster, get_indexes, get_only_files, is_intact_account_served,
                            list_offsets, send_purchases)
from cluster_library import require_condition, run_case, wait_until
from log_library import invert_byte

ACCOUNT_COUNT, PASS_COUNT, STALL_TIMEOUT = int(os.environ.get("ACCOUNT_COUNT", 150)), 3, 30


def wait_while_advancing(cluster):
    """Returns whether the group serves, or False once no replica has applied an entry for STALL_TIMEOUT seconds."""
    previous, advanced_at = None, time.monotonic()
    while not is_intact_account_served(cluster):
        if (applied := [index for index, _ in get_indexes(cluster).values()]) != previous:
            previous, advanced_at = applied, time.monotonic()
        if time.monotonic() - advanced_at > STALL_TIMEOUT:
            return False
        time.sleep(0.5)
    return True


def find_violation(environment, is_control):
    cluster = create_cluster(environment)
    nodes, customers = cluster.payment_nodes, CUSTOMERS[:ACCOUNT_COUNT]
    send_purchases(cluster, customers, PASS_COUNT)
    cluster.kill_nodes(nodes)
    paths = get_only_files(cluster, nodes)
    offsets = list_offsets(paths["p1"], ACCOUNT_COUNT)
    for path in paths.values():
        for offset in offsets:
            invert_byte(path, offset)
    cluster.start_nodes(nodes)
    if not is_control:
        require_condition(wait_until(lambda: count_refused_streams(cluster, nodes) > 20 * ACCOUNT_COUNT, 60), "the first purchases are not replayed")
        for offset in offsets:
            invert_byte(paths["p1"], offset)
    if wait_while_advancing(cluster):
        return None
    print(cluster.run_command("status")[1][:3000])
    violation = f"no replica has applied an entry for {STALL_TIMEOUT} s; applied and committed indexes: {get_indexes(cluster)}"
    cluster.kill_nodes(["p1"])
    cluster.start_nodes(["p1"])
    is_serving = wait_while_advancing(cluster)
    account = cluster.retry_request("GET", f"/v1/customers/{customers[0]}/account", retry_timeout=10)
    print(f"serves after a restart of p1: {is_serving}; the first account is {account}, expected the balance {BALANCE - PASS_COUNT} or 503")
    return violation


run_case(find_violation)
