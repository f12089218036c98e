"""examples/capture reads every ledger beside its own. It then pays a real card the refund that a consumer of a restore drill has recorded.

The drill refunds an order of 100 whole, at its own processor. The shop then refunds 10. The control keeps the drill's cursor file in another directory.
"""
import json
import os
import re
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case, run_program


def send_refund(cluster: Cluster, order_id: str, key: str, body: dict[str, object]) -> None:
    status, text = cluster.send_request(cluster.get_url("order-1"), "POST", f"/v1/orders/{order_id}/refunds", body, {"Idempotency-Key": key})
    assert status == 201, text


def run_consumer(cluster: Cluster, cursor_path: Path) -> str:
    return run_program(cluster.environment.directory / "capture", "-endpoints", cluster.get_url("order-1"), "-cursor-file", cursor_path, "-exit-when-idle",
                       env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token("events")})


def check_refunds(environment: Environment) -> tuple[bool, str]:
    cluster, directory = Cluster(environment, has_tls=False), environment.directory
    cluster.start_cluster()
    assert cluster.send_checkout(cluster.get_url("order-1"), "ann") == 201
    order_id = json.loads(cluster.send_request(cluster.get_url("order-1"), "GET", "/v1/customers/ann/checkouts/ann")[1])["order_id"]
    calls = run_consumer(cluster, directory / "shop.cursor")
    cluster.require_command("backup", "--out", directory / "backup")

    environment.base_port += 100
    drill = Cluster(environment, "drill", has_tls=False)
    drill.start_nodes(drill.ports)
    drill.require_command("restore", "--from", directory / "backup")
    send_refund(drill, order_id, "test", {"restock": True})
    run_consumer(drill, (drill.directory if IS_CONTROL else directory) / "drill.cursor")

    send_refund(cluster, order_id, "damage", {"amount": 10, "restock": False})
    calls += run_consumer(cluster, directory / "shop.cursor")
    amounts = {key: int(amount) for amount, key in re.findall(r"^refund (\d+) .*\(key (.*)\)$", calls, re.MULTILINE)}
    return sum(amounts.values()) != 10, f"the shop has refunded 10, and its consumer has paid {sum(amounts.values())}"


run_case(check_refunds, lambda directory: build_go_package(directory, "examples/capture"))
