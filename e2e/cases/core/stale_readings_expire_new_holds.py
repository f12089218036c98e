"""After a pause of the order nodes, a new hold has expired before its request was sent.

All clocks are correct. Three nodes are paused, and the other two STAGGER_DELAY later, so that clock readings of those two wait in the sockets.
After the pause they count as recent, although they confirm only the time at which they were sent. Two nodes resume RESUME_DELAY before the
others, which makes that race likely. --control pauses all five at once.
"""
import os
import signal
import time
from datetime import datetime

from case_library import Cluster, build_cart, generate_key, run_case

STAGGER_DELAY, PAUSE_DURATION, RESUME_DELAY, HOLD_TTL_SECONDS, ROUND_COUNT = 1.1, 9, 0.05, 5, 5


def run_round(cluster: Cluster, is_control: bool) -> list[float]:
    """Returns by how many seconds each expired hold's expires_at precedes its request."""
    members = cluster.list_members(cluster.list_groups("order")[0])
    cluster.pause_nodes(members[:3])
    time.sleep(0 if is_control else STAGGER_DELAY)
    cluster.pause_nodes(members[3:])
    time.sleep(PAUSE_DURATION)
    sent_at, cart = time.time(), build_cart("tent", ttl_seconds=HOLD_TTL_SECONDS)
    futures = [cluster.executor.submit(cluster.send_request, "POST", f"/v1/customers/{generate_key()}/holds", cart, generate_key(), node=node)
               for node in 3 * list(cluster.addresses)]
    time.sleep(0.1)
    for node in members[:2]:
        os.kill(cluster.find_process_id(node), signal.SIGCONT)
    time.sleep(RESUME_DELAY)
    cluster.resume_nodes()
    ages = [sent_at - datetime.fromisoformat(future.result().require_status(201)["expires_at"]).timestamp() for future in futures]
    print(f"{sum(age > 0 for age in ages)} of {len(ages)} holds had expired before their request", flush=True)
    time.sleep(3)
    return [age for age in ages if age > 0]


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "4")
    cluster.create_skus("tent")
    ages = [age for _ in range(ROUND_COUNT) for age in run_round(cluster, is_control)]
    return [f"{len(ages)} holds with ttl_seconds={HOLD_TTL_SECONDS} got 201 and an expires_at up to {max(ages):.1f} s before their request"] if ages else []


run_case(find_violations)
