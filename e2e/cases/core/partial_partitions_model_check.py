"""Cuts random links, and requires every kind of request to work at each node at which a checkout works.

It also reports a payment node that reaches no other one, as cut_off_node_stays_ready.py does.
SEED and ROUND_COUNT select the cuts, and DEV_FLAGS adds flags of `checkoutdb dev`. --control cuts nothing.
"""
import os
import random
import time
from datetime import datetime, timezone

from case_library import PRICE, Cluster, Response, build_card_cart, build_cart, generate_key, run_case

SETTLE_SECONDS = 4
REQUEST_TIMEOUT = 3


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat(timespec="milliseconds")


def list_failed_operations(cluster: Cluster, node: str) -> list[str] | None:
    """Returns None if no checkout works at node."""
    failures, customer, sku = [], generate_key(), generate_key()

    def send_checked(name: str, expected_status: int, method: str, path: str, body: object = None, is_keyed: bool = False, **options: object) -> Response:
        response = cluster.send_once(method, path, body, generate_key() if is_keyed else "", node=node, timeout=REQUEST_TIMEOUT, **options)
        if response.status != expected_status:
            failures.append(f"{name} {response.status}")
        return response

    checkouts_path = f"/v1/customers/{customer}/checkouts"
    order = send_checked("checkout", 201, "POST", checkouts_path, build_card_cart("plenty"), True)
    if failures:
        return None
    send_checked("decline", 409, "POST", checkouts_path, build_card_cart("none"), True)
    send_checked("cancellation", 200, "POST", f"{checkouts_path}/unused/cancel")
    send_checked("charge", 200, "GET", f"/v1/charges/{order.body['order_id']}")
    send_checked("refund", 201, "POST", f"/v1/orders/{order.body['order_id']}/refunds", {"restock": True}, True)
    send_checked("account", 200, "POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1}]})
    send_checked("feed", 200, "GET", "/v1/events?limit=1")
    sale = {"price": PRICE, "starts_at": format_time(time.time() + 0.1), "ends_at": format_time(time.time() + 60)}
    if send_checked("creation", 200, "POST", "/v1/skus", {"skus": [{"sku": sku, "price": 1, "stock": 1, "sale": sale}]}).status != 200:
        return failures
    time.sleep(0.15)
    hold = send_checked("hold", 201, "POST", f"/v1/customers/{customer}/holds", build_cart(sku, ttl_seconds=1), True)
    if hold.status == 201:
        time.sleep(2)
        if send_checked("hold read", 200, "GET", f"/v1/holds/{hold.body['hold_id']}").body.get("status") == "active":
            failures.append("late expiry")
    send_checked("adjustment", 201, "POST", f"/v1/skus/{sku}/adjustments", {"delta": 1}, True)
    if (read := send_checked("SKU read", 200, "GET", f"/v1/skus/{sku}")).status == 200:
        send_checked("patch", 200, "PATCH", f"/v1/skus/{sku}", {"price": 2}, headers={"If-Match": read.headers["ETag"]})
    return failures


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes(*os.environ.get("DEV_FLAGS", "--order-groups 1 --inventory-groups 1 --payment-groups 1 --gateway-nodes 1").split())
    cluster.create_skus("plenty")
    cluster.create_skus("none", stock=0)
    generator, nodes, violations = random.Random(int(os.environ.get("SEED", 1))), list(cluster.addresses), []
    for round_index in range(int(os.environ.get("ROUND_COUNT", 10))):
        probability, is_symmetric = 0 if is_control else generator.choice([0.15, 0.3, 0.45]), generator.random() < 0.5
        cuts = {(a, b) for a in nodes for b in nodes if (a < b or a > b and not is_symmetric) and generator.random() < probability}
        cuts |= {(b, a) for a, b in cuts if is_symmetric}
        for node in nodes:
            cluster.set_faults([node], drop_to=sorted(b for a, b in cuts if a == node))
        time.sleep(SETTLE_SECONDS)
        results = dict(zip(nodes, cluster.executor.map(lambda node: list_failed_operations(cluster, node), nodes)))
        failed = {node: failures for node, failures in results.items() if failures}
        has_quorum = all(any(sum(a.startswith(kind) and b.startswith(kind) and (a, b) not in cuts and (b, a) not in cuts for b in nodes) >= 3 for a in nodes)
                         for kind in ("order", "payment"))
        serving_count = sum(failures is not None for failures in results.values())
        print(f"round {round_index}: probability {probability}, symmetric {is_symmetric}, quorum {has_quorum}, {serving_count} nodes serve, failures {failed}", flush=True)
        if failed or has_quorum and serving_count == 0:
            leaders = {group["group"]: (group["leader"], group["term"]) for group in cluster.get_body("/v1/routing")["groups"]}
            print(f"  leaders {leaders}, cuts {' '.join(f'{a[0]}{a[-1]}>{b[0]}{b[-1]}' for a, b in sorted(cuts))}", flush=True)
            violations.append(f"round {round_index}")
        cluster.set_faults(nodes)
        time.sleep(1)
    return violations


if __name__ == "__main__":
    run_case(find_violations)
