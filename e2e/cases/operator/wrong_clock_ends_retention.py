"""One wall clock that is two hours ahead, at the metadata group's leader, deletes the retired groups of a resize at once.

The retention is the default of one hour. A consumer that continues 20 s after the resize gets 410.
--control keeps all clocks correct. It uses 50 ports.
"""
import time

from clock_library import ClockOffsets
from cluster_library import Cluster, require_condition, run_case

ORDER_COUNT, OFFSET_SECONDS, IDLE_SECONDS = 60, 7200, 15


def find_violation(environment, is_control):
    cluster, clocks = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), ClockOffsets(environment)
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 1, "stock": ORDER_COUNT}]})
    for number in range(ORDER_COUNT):
        body = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 1}], "payment": {"authorization": "a", "amount": 1}}
        cluster.require_request("POST", f"/v1/customers/customer-{number}/checkouts", body, "key")
    cursor = cluster.require_request("GET", "/v1/events?limit=1")["next_cursor"]
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5")
    resized_at = time.monotonic()
    time.sleep(4)
    if not is_control:
        leader = next(node for group, node in cluster.get_leaders().items() if group.startswith("metadata"))
        clocks.offsets[cluster, leader] = OFFSET_SECONDS
    time.sleep(IDLE_SECONDS)
    status_code, page = cluster.retry_request("GET", "/v1/events?cursor=" + cursor)
    if status_code == 410:
        return f"the cursor got {page['code']} {time.monotonic() - resized_at:.0f} s after the resize, with a retention of 1 h"
    require_condition(status_code == 200 and len(page["data"]) == ORDER_COUNT - 1, f"{status_code} {page}")
    return None


if __name__ == "__main__":
    run_case(find_violation)
