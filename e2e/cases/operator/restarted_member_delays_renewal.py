"""A feed cursor in use gets 410, because the member that serves it was down during the last renewal of the retention.

The member learns of that renewal at its restart, and delays its own by the whole interval from then on. The consumer is idle for less than the retention.
--control kills the member after the renewal. RETENTION is in seconds, and the consumer resumes LEAD_TIME seconds before its end.
"""
import os
import time

from cluster_library import Cluster, require_condition, run_case, wait_until

ORDER_COUNT, RETENTION, LEAD_TIME = 1000, int(os.environ.get("RETENTION", 30)), int(os.environ.get("LEAD_TIME", 4))


def get_retirement_time(cluster):
    return max(group.get("retired_at", "") for group in cluster.send_request("o3", "GET", "/v1/topology")[1].get("groups", [{}]))


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": ORDER_COUNT}]})
    cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}], "idempotency_key": "first", "payment": {"authorization": "auth-1", "amount": 100}}
    cluster.require_request("POST", "/v1/checkouts/batch", {"checkouts": [cart | {"customer_id": f"customer-{index}"} for index in range(ORDER_COUNT)]})
    cursor = cluster.require_request("GET", "/v1/events?limit=1&partition=0/4")["next_cursor"]
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5")
    first_time = wait_until(lambda: get_retirement_time(cluster), 30)
    cluster.require_command("settings", f"retired_group_retention={RETENTION}s")
    time.sleep(2)
    cluster.kill_nodes([] if is_control else ["o1"])
    time.sleep(3)
    cursor = cluster.send_request("o3", "GET", f"/v1/events?limit=1&partition=0/4&cursor={cursor}")[1]["next_cursor"]
    require_condition(wait_until(lambda: get_retirement_time(cluster) != first_time, 5), "the read renewed no retention")
    renewed_at = time.monotonic()
    time.sleep(4)
    cluster.kill_nodes(["o1"])
    time.sleep(RETENTION - LEAD_TIME - 6)
    cluster.start_nodes(["o1"])
    time.sleep(2)
    served_times = []
    while (elapsed := time.monotonic() - renewed_at) < RETENTION + 15:
        status_code, page, _ = cluster.send_request("o1", "GET", f"/v1/events?limit=1&partition=0/4&cursor={cursor}")
        if status_code == 410:
            require_condition(served_times, "o1 served no page within the retention")
            return f"410 at {elapsed:.1f} s, after {len(served_times)} pages from {served_times[0]:.1f} s to {served_times[-1]:.1f} s; the retention is {RETENTION} s"
        if status_code == 200:
            cursor = page["next_cursor"]
            served_times.append(elapsed)
        time.sleep(0.3)
    return None


run_case(find_violation)
