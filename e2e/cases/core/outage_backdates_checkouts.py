"""After an outage of an order group, a hold is bought seconds after its expires_at, with a created_at from before the request.

All clocks are correct. The group's estimate is capped at 3 s after the last confirmed time, and the leader serves before it has newer readings.
The order nodes are paused for OUTAGE_DURATION, or with --partition cut off from each other. The holds expire meanwhile, and every request
is sent at least 3 s after their expires_at. --control waits for as long without a fault.
"""
import sys
import time
from datetime import datetime

from case_library import Cluster, build_card_cart, generate_key, run_case

OUTAGE_DURATION, HOLD_TTL_SECONDS, HOLD_COUNT, ROUND_COUNT = 10, 6, 8, 3


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def run_round(cluster: Cluster, is_control: bool) -> list[str]:
    members = cluster.list_members(cluster.list_groups("order")[0])
    holds = {customer: cluster.create_hold(customer, "tent", HOLD_TTL_SECONDS) for customer in [generate_key() for _ in range(HOLD_COUNT)]}
    is_partition = "--partition" in sys.argv
    if is_partition and not is_control:
        for node in members:
            cluster.set_faults([node], drop_to=[peer for peer in members if peer != node])
    elif not is_control:
        cluster.pause_nodes(members)
    time.sleep(OUTAGE_DURATION - 0.2)
    sent_at = time.time()
    futures = {customer: cluster.executor.submit(cluster.send_request, "POST", f"/v1/customers/{customer}/checkouts", build_card_cart("tent", hold_id=hold["hold_id"]),
                                                 generate_key(), node=members[index % len(members)]) for index, (customer, hold) in enumerate(holds.items())}
    time.sleep(0.2)
    cluster.resume_nodes()
    if is_partition:
        cluster.set_faults(members)
    violations = []
    for customer, future in futures.items():
        response, delay = future.result(), sent_at - parse_time(holds[customer]["expires_at"])
        print(response.status, response.body.get("code", ""), response.body.get("created_at", ""), f"sent {delay:.1f} s after expires_at", flush=True)
        if response.status == 201:
            violations.append(f"a checkout sent {delay:.1f} s late bought its hold, with a created_at {sent_at - parse_time(response.body['created_at']):.1f} s earlier")
    return violations


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1")
    cluster.create_skus("tent")
    violations = [violation for _ in range(ROUND_COUNT) for violation in run_round(cluster, is_control)]
    return [f"{len(violations)} of {ROUND_COUNT * HOLD_COUNT} times, such as: {violations[0]}"] if violations else []


run_case(find_violations)
