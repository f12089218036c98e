"""One of four order sets is down, and a partition of the feed spans over 64 order groups. It never returns an event of a later, healthy group.

--control reads the whole feed without the parameter partition.
"""
import time

from case_library import Cluster, build_card_cart, generate_key, require_true, run_case

ORDER_GROUP_COUNT, FAN_OUT, READ_COUNT = 140, 64, 5


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "20", "--order-groups", str(ORDER_GROUP_COUNT), "--inventory-groups", "1", "--payment-groups", "1")
    cluster.create_skus("tent")
    groups = sorted(cluster.list_groups("order"), key=lambda group: group["first_slot"])
    failed_nodes = cluster.list_members(groups[1])
    healthy_group = next(group for group in groups[FAN_OUT:ORDER_GROUP_COUNT // 2] if cluster.list_members(group) != failed_nodes)
    node, customer = cluster.list_members(healthy_group)[0], cluster.select_names(healthy_group, "customer")[0]
    path = "/v1/events?" if is_control else "/v1/events?partition=0/2&"
    cursor = cluster.get_body(path + "limit=10")["next_cursor"]
    order = cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", build_card_cart("tent"), generate_key()).require_status(201)
    require_true(len(cluster.get_body(f"{path}cursor={cursor}")["data"]) == 1, "expected 1 event before the outage")
    cluster.pause_nodes(failed_nodes)
    time.sleep(1)
    for _ in range(READ_COUNT):
        start = time.monotonic()
        page = cluster.send_once("GET", f"{path}cursor={cursor}", node=node, timeout=30)
        print(f"{page.status} after {time.monotonic() - start:.1f} s: {page.body.get('code') or len(page.body.get('data', []))}", flush=True)
        if page.body.get("data"):
            return []
        cursor = page.body.get("next_cursor", cursor)
    cluster.get_body(f"/v1/orders/{order['order_id']}", node=node)
    return [f"{READ_COUNT} pages lacked the event of {healthy_group['group']}, which serves"]


if __name__ == "__main__":
    run_case(find_violations)
