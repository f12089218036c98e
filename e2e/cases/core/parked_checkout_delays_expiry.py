"""While one of two payment sets is down, a hold does not expire for as long as its checkout is retried.

The client sends the checkout before expires_at, and repeats it every 500 ms for 15 s. The order groups, inventory and the other payment set serve.
--control has the same outage without the checkout.
"""
import time
from datetime import datetime

from case_library import Cluster, build_card_cart, generate_key, run_case

RETRY_SECONDS, MAX_LATENESS_SECONDS = 15, 2


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--payment-nodes", "10", "--payment-groups", "2")
    healthy_group, failed_group = cluster.list_groups("payment")
    customer, other_customer = cluster.select_names(failed_group, "customer")[0], cluster.select_names(healthy_group, "customer")[0]
    cluster.create_skus("tent", stock=1)
    hold = cluster.create_hold(customer, "tent", 3)
    expires_at, cart, key = datetime.fromisoformat(hold["expires_at"]).timestamp(), build_card_cart("tent", hold_id=hold["hold_id"]), generate_key()
    cluster.pause_nodes(cluster.list_members(failed_group))
    time.sleep(1.5)

    def retry_checkout() -> None:
        while time.time() < expires_at + RETRY_SECONDS and not is_control:
            cluster.send_once("POST", f"/v1/customers/{customer}/checkouts", cart, key, timeout=0.5)

    retries = cluster.executor.submit(retry_checkout)
    time.sleep(expires_at + MAX_LATENESS_SECONDS - time.time())
    purchase = cluster.send_request("POST", f"/v1/customers/{other_customer}/checkouts", build_card_cart("tent"), generate_key())
    while cluster.get_body(f"/v1/holds/{hold['hold_id']}")["status"] == "active" and time.time() < expires_at + 2 * RETRY_SECONDS:
        time.sleep(0.1)
    lateness = time.time() - expires_at
    retries.result()
    summary = f"the hold had ended {lateness:.1f} s after expires_at, and another customer got {purchase.status} {purchase.body.get('code', '')}"
    print(summary)
    return [summary] if purchase.status != 201 else []


run_case(find_violations)
