"""Checks that a write which got writes_stopped stays without effect, and that nothing changes between stop-writes and resume-writes.

It shows no known bug. Each write is sent once, while holds of sold-out SKUs expire, and leaders are paused, cut off and restarted. --control has no faults.
"""
import random
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from case_library import PRICE, Cluster, Response, build_card_cart, build_cart, generate_key, run_case

DURATION_SECONDS, WRITER_COUNT = 60, 40
SKUS = [f"sku-{index}" for index in range(4)]


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "2", "--zone-rtt", "10ms", "--gateway-nodes", "1")
    cluster.create_skus(*SKUS, stock=30)
    cluster.create_skus("plentiful")
    deadline, violations = time.monotonic() + DURATION_SECONDS, list[str]()
    refusals = list[tuple[str, Callable[[], bool]]]()

    def send_write(method: str, path: str, body: object = None, key: str = "", **options: Any) -> Response:
        return cluster.send_once(method, path, body, key, node=random.choice(list(cluster.addresses)), timeout=6, **options)

    def expect_absence(kind: str, body: Any, path: str) -> None:
        if body.get("code") == "writes_stopped":
            refusals.append((kind, lambda: cluster.send_request("GET", path).status == 404))

    def send_random_write() -> None:
        customer, key, sku = f"customer-{random.randrange(200)}", generate_key(), random.choice(SKUS)
        customer_path = f"/v1/customers/{customer}"
        key_path = f"{customer_path}/keys/{key}"
        match kind := random.choice(["hold", "hold", "hold", "refund", "release", "cancellation", "batch", "adjustment", "skus", "accounts", "patch"]):
            case "hold":
                expect_absence(kind, send_write("POST", f"{customer_path}/holds", build_cart(*random.sample(SKUS, 2), ttl_seconds=1), key).body, key_path)
            case "refund":
                if (order := send_write("POST", f"{customer_path}/checkouts", build_card_cart("plentiful"), generate_key())).status == 201:
                    expect_absence(kind, send_write("POST", f"/v1/orders/{order.body['order_id']}/refunds", {"restock": True}, key).body, key_path)
            case "release":
                if (hold := send_write("POST", f"/v1/customers/{key}/holds", build_cart("plentiful", ttl_seconds=3600), key)).status == 201:
                    hold_path = f"/v1/holds/{hold.body['hold_id']}"
                    if send_write("POST", f"{hold_path}/release").body.get("code") == "writes_stopped":
                        refusals.append((kind, lambda: cluster.get_body(hold_path)["status"] == "active"))
            case "cancellation":
                expect_absence(kind, send_write("POST", f"{customer_path}/checkouts/{key}/cancel").body, key_path)
            case "batch":
                items = [{"customer_id": f"{key}-{index}", "idempotency_key": key, **build_card_cart("plentiful")} for index in range(3)]
                response = send_write("POST", "/v1/checkouts/batch", {"checkouts": items})
                for item, result in zip(items, response.body.get("results", [])):
                    expect_absence(kind, result["body"], f"/v1/customers/{item['customer_id']}/keys/{key}")
            case "adjustment":
                expect_absence(kind, send_write("POST", f"/v1/skus/{sku}/adjustments", {"delta": random.choice([1, -1])}, key).body, f"/v1/skus/{sku}/keys/{key}")
            case "accounts":
                response = send_write("POST", "/v1/accounts", {"accounts": [{"customer_id": f"{key}-{index}", "balance": 1} for index in range(3)]})
                for index in range(3):
                    expect_absence(kind, response.body, f"/v1/customers/{key}-{index}/account")
            case _:
                response = send_write("POST", "/v1/skus", {"skus": [{"sku": f"{key}-{index}", "price": PRICE, "stock": 1} for index in range(3)]})
                for index in range(3):
                    expect_absence("skus", response.body, f"/v1/skus/{key}-{index}")
                if kind == "patch" and (read := send_write("GET", f"/v1/skus/{key}-0")).status == 200:
                    if send_write("PATCH", f"/v1/skus/{key}-0", {"price": 1}, headers={"If-Match": read.headers["ETag"]}).body.get("code") == "writes_stopped":
                        refusals.append((kind, lambda: cluster.get_body(f"/v1/skus/{key}-0")["price"] == PRICE))

    def send_writes() -> None:
        while time.monotonic() < deadline:
            send_random_write()
            time.sleep(random.uniform(0, 0.1))

    def run_command(command: str, *arguments: str) -> bool:
        return subprocess.run([cluster.binary, command, "--config", cluster.config_directory, *arguments], capture_output=True, timeout=100).returncode == 0

    def inject_faults() -> None:
        while time.monotonic() < deadline and not is_control:
            leader = random.choice(cluster.get_body("/v1/routing", node="gateway-1")["groups"]).get("leader") or "order-1"
            for arguments in random.choice([[("pause", leader), ("resume", leader)], [("kill", leader), ("restart", leader)], [("restart", leader, "--graceful")],
                                            [("partition", leader, "--one-way", random.choice(["in", "out"])), ("heal",)]]):
                run_command("fault", *arguments)
                time.sleep(random.uniform(0.1, 1.2))

    def read_stocks() -> list[int]:
        return [cluster.get_body(f"/v1/skus/{sku}", node="gateway-1")["stock"] for sku in [*SKUS, "plentiful"]]

    tasks, stop_count = [cluster.executor.submit(inject_faults)] + [cluster.executor.submit(send_writes) for _ in range(WRITER_COUNT)], 0
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0.1, 1))
        if run_command("stop-writes"):
            stop_count, earlier = stop_count + 1, read_stocks()
            time.sleep(random.uniform(0, 0.5))
            if (later := read_stocks()) != earlier:
                violations.append(f"the stocks changed from {earlier} to {later} while writes were stopped")
        while not run_command("resume-writes") and time.monotonic() < deadline + 60:
            time.sleep(0.2)
    for task in tasks:
        task.result()
    time.sleep(3)
    failures = Counter(kind for (kind, _), is_absent in zip(refusals, cluster.executor.map(lambda refusal: refusal[1](), refusals)) if not is_absent)
    print(f"{stop_count} stops; refused writes: {dict(Counter(kind for kind, _ in refusals))}")
    return violations + [f"{count} of kind {kind} took effect after writes_stopped" for kind, count in failures.items()]


run_case(find_violations)
