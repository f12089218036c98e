"""examples/capture records a refund but cannot send it, a restore loses that refund, and the consumer then starts with another cursor file.

The card never gets that amount. The output stands in for the processor, and is /dev/full during one run. The control keeps the cursor file.
"""
import json
import os
import re
import subprocess

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case


def send_refund(cluster: Cluster, order_id: str, key: str, body: dict[str, object]) -> int:
    status, text = cluster.send_request(cluster.get_url("order-1"), "POST", f"/v1/orders/{order_id}/refunds", body, {"Idempotency-Key": key})
    assert status == 201, text
    return int(json.loads(text)["amount"])


def run_consumer(cluster: Cluster, output_path: str, cursor_name: str = "cursor") -> int:
    directory = cluster.environment.directory
    arguments = [directory / "capture", "-endpoints", cluster.get_url("order-1"), "-cursor-file", directory / cursor_name, "-exit-when-idle"]
    with open(output_path, "a") as output:
        return subprocess.run(arguments, stdout=output, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token("events")}, timeout=60).returncode


def check_refunds(environment: Environment) -> tuple[bool, str]:
    cluster, calls_path = Cluster(environment, has_tls=False), environment.directory / "calls.txt"
    cluster.start_cluster()
    assert cluster.send_checkout(cluster.get_url("order-1"), "ann") == 201
    order_id = json.loads(cluster.send_request(cluster.get_url("order-1"), "GET", "/v1/customers/ann/checkouts/ann")[1])["order_id"]
    assert run_consumer(cluster, str(calls_path)) == 0
    cluster.require_command("backup", "--out", environment.directory / "backup")
    send_refund(cluster, order_id, "damage", {"amount": 40, "restock": False})
    assert run_consumer(cluster, "/dev/full") != 0
    for process in cluster.processes.values():
        process.kill()
        process.wait()

    restored = Cluster(environment, "restored", has_tls=False)
    restored.start_nodes(restored.ports)
    restored.require_command("restore", "--from", environment.directory / "backup")
    refunded_amount = send_refund(restored, order_id, "return", {"restock": True})
    assert run_consumer(restored, str(calls_path), "cursor" if IS_CONTROL else "new-cursor") == 0
    print(calls_path.read_text(), end="")
    amounts = {key: int(amount) for amount, key in re.findall(r"^refund (\d+) .*\(key (.*)\)$", calls_path.read_text(), re.MULTILINE)}
    return sum(amounts.values()) != refunded_amount, f"the order's refund is {refunded_amount}, and the card has received {sum(amounts.values())}"


run_case(check_refunds, lambda directory: build_go_package(directory, "examples/capture"))
