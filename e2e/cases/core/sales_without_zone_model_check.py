"""Checks sales and expiries while a zone stays down and the other order nodes restart, so that no leader has heard every clock.

It shows no known bug. Each round idles, restarts or pauses survivors, and then buys across both boundaries of a sale. --control keeps the zone.
"""
import random
import subprocess
import time
from datetime import UTC, datetime

from case_library import PRICE, Cluster, build_cart, generate_key, run_case

ROUND_COUNT, SALE_SECONDS, MAX_LATENCY_SECONDS, NODE = 8, 1.5, 1, "gateway-1"


def format_time(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def check_sale(cluster: Cluster, sku: str) -> list[str]:
    starts_at, violations, hold = round(time.time() + 0.7, 2), [], None
    ends_at = starts_at + SALE_SECONDS
    sale = {"price": PRICE, "starts_at": format_time(starts_at), "ends_at": format_time(ends_at)}
    cluster.send_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": PRICE, "stock": 10**6, "on_sale": False, "sale": sale}]}, node=NODE).require_status(200)
    while (sent_at := time.time()) < ends_at + 0.5:
        response = cluster.send_once("POST", f"/v1/customers/{generate_key()}/holds", build_cart(sku, ttl_seconds=1), generate_key(), node=NODE)
        answered_at = time.time()
        is_possible = {201: answered_at >= starts_at and sent_at < ends_at, 409: sent_at < starts_at or answered_at >= ends_at}.get(response.status, False)
        if not is_possible or answered_at - sent_at > MAX_LATENCY_SECONDS:
            violations.append(f"{sku}: {response.status} from {sent_at - starts_at:.3f} to {answered_at - starts_at:.3f} s after starts_at")
        if response.status == 201:
            hold = response.body
    if hold:
        time.sleep(max(datetime.fromisoformat(hold["expires_at"]).timestamp() + 1 - time.time(), 0))
        if cluster.get_body(f"/v1/holds/{hold['hold_id']}", node=NODE)["status"] != "expired":
            violations.append(f"{sku}: the last hold has not expired 1 s after expires_at")
    return violations


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    def run_fault(*arguments: str) -> None:
        subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, *arguments], capture_output=True, timeout=60, check=True)

    cluster.start_nodes("--order-groups", "2", "--gateway-nodes", "1", "--zone-rtt", "30ms")
    customers = [cluster.select_names(group, "customer")[0] for group in cluster.list_groups("order")]
    survivors, violations = ["order-3", "order-4", "order-5"], []
    if not is_control:
        run_fault("kill", "order-1", "order-2")
    for round_number in range(ROUND_COUNT):
        time.sleep(random.uniform(0, 4))
        nodes = random.sample(survivors, random.randint(1, 3))
        if round_number % 2:
            run_fault("pause", *nodes)
            time.sleep(4)
            run_fault("resume", *nodes)
        else:
            run_fault("restart", *nodes)
        for customer in customers:
            cluster.send_request("POST", f"/v1/customers/{customer}/deposits", {"amount": 1}, generate_key(), node=NODE).require_status(201)
        violations += check_sale(cluster, f"sku-{round_number}")
    return violations


run_case(find_violations)
