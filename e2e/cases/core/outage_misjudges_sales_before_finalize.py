"""Before `finalize-upgrade`, carts after an order group's outage are judged by a time from before they were sent.

All clocks are correct. The cluster is formed by BINARY_67B5AA4F and restarted with BINARY. The order nodes are cut off from each other for
OUTAGE_DURATION, during which one sale starts and another ends. Carts that are sent 3 s later get a stored not_on_sale, or the ended sale's price.
--control runs `finalize-upgrade` first.
"""
import os
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from case_library import PRICE, Cluster, build_card_cart, generate_key, run_case

OUTAGE_DURATION, BOUNDARY_DELAY, ROUND_COUNT = 10, 7, 3


def build_sale_sku(sku: str, starts_at: float, ends_at: float) -> dict[str, object]:
    sale = {"price": PRICE, "starts_at": datetime.fromtimestamp(starts_at, UTC).isoformat(), "ends_at": datetime.fromtimestamp(ends_at, UTC).isoformat()}
    return {"sku": sku, "price": 2 * PRICE, "stock": 100, "on_sale": False, "sale": sale}


def run_round(cluster: Cluster) -> list[str]:
    members = cluster.list_members(cluster.list_groups("order")[0])
    started_sku, ended_sku, boundary = generate_key(), generate_key(), time.time() + BOUNDARY_DELAY
    skus = [build_sale_sku(started_sku, boundary, boundary + 3600), build_sale_sku(ended_sku, boundary - 3600, boundary)]
    cluster.send_request("POST", "/v1/skus", {"skus": skus}).require_status(200)
    for node in members:
        cluster.set_faults([node], drop_to=[peer for peer in members if peer != node])
    time.sleep(OUTAGE_DURATION)
    delay = time.time() - boundary
    started, ended = [cluster.executor.submit(cluster.send_request, "POST", f"/v1/customers/{generate_key()}/checkouts", build_card_cart(sku), generate_key())
                      for sku in (started_sku, ended_sku)]
    cluster.set_faults(members)
    violations = []
    if started.result().body.get("code") == "not_on_sale":
        violations.append(f"a cart sent {delay:.1f} s after starts_at got not_on_sale")
    if ended.result().status == 201:
        violations.append(f"a cart sent {delay:.1f} s after ends_at bought at the sale's price")
    print(f"started sale: {started.result().status}, ended sale: {ended.result().status}", flush=True)
    return violations


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    binary, cluster.binary = cluster.binary, Path(os.environ["BINARY_67B5AA4F"])
    cluster.start_nodes("--order-groups", "1")
    cluster.stop_nodes()
    cluster.binary = binary
    cluster.start_nodes()
    if is_control:
        subprocess.run([binary, "finalize-upgrade", "--config", cluster.config_directory], check=True)
    return [violation for _ in range(ROUND_COUNT) for violation in run_round(cluster)]


run_case(find_violations)
