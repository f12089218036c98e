"""Validates every GET endpoint of docs/openapi.yaml at a leader, a follower and a spare: during resizes, a partition, an outage and stopped writes.

It needs PyYAML and jsonschema. The control has only a healthy cluster.
"""
import json
import re
from concurrent.futures import ThreadPoolExecutor

import jsonschema
import yaml

from clients_library import CART_LINES, IS_CONTROL, SOURCE_DIRECTORY, Cluster, Environment, run_case


def check_responses(environment: Environment) -> tuple[bool, str]:
    specification, cluster = yaml.safe_load((SOURCE_DIRECTORY / "docs" / "openapi.yaml").read_text()), Cluster(environment)
    cluster.start_cluster()
    cluster.require_command("add-nodes", "--topology", cluster.write_topology(6))
    cluster.start_nodes([name for name in cluster.ports if name not in cluster.processes])
    cluster.require_command("status", "--wait", "60s")

    def send_write(path: str, body: object, key: str) -> dict[str, str]:
        return dict(json.loads(cluster.send_request(cluster.get_url("order-1"), "POST", path, body, {"Idempotency-Key": key})[1]))

    send_write("/v1/customers/alice/deposits", {"amount": 1000}, "deposit")
    send_write("/v1/skus/TENT/adjustments", {"delta": 1}, "key")
    values = {"customer_id": "alice", "sku": "TENT", "key": "key", "group": "order-0",
              "hold_id": send_write("/v1/customers/alice/holds", {"lines": CART_LINES, "ttl_seconds": 20}, "hold")["hold_id"],
              "order_id": send_write("/v1/customers/alice/checkouts", {"lines": CART_LINES}, "key")["order_id"]}
    send_write(f"/v1/orders/{values['order_id']}/refunds", {"amount": 10, "restock": False}, "refund")
    mismatches: dict[str, str] = {}
    statuses = []

    def check_response(state: str, name: str, path: str) -> None:
        status, body = cluster.send_request(cluster.get_url(name), "GET", re.sub(r"{(\w+)}", lambda match: values[match[1]], path))
        responses = specification["paths"][path]["get"]["responses"]
        response = responses.get(str(status)) or responses.get(f"{status // 100}XX") or responses.get("default")
        statuses.append(status)
        if status and response is None:
            mismatches.setdefault(f"{path}: the status {status} is not listed", state)
        if not status or response is None:
            return
        if "$ref" in response:
            response = specification["components"]["responses"][response["$ref"].rpartition("/")[2]]
        for media_type, content in response.get("content", {}).items():
            if "json" in media_type:
                validator = jsonschema.Draft202012Validator({**content["schema"], "components": specification["components"]})
                for error in validator.iter_errors(json.loads(body)):
                    mismatches.setdefault(f"{path} {status} at {re.sub(r'[0-9]+', 'N', error.json_path)}: {error.message[:150]}", state)

    def check_state(state: str) -> None:
        with ThreadPoolExecutor(30) as executor:
            list(executor.map(lambda request: check_response(state, *request),
                              [(name, path) for name in ("order-1", "payment-5", "order-6") for path, item in specification["paths"].items() if "get" in item]))

    check_state("healthy")
    if not IS_CONTROL:
        for node_count in ("10", "5"):
            resize = environment.start_process("resize", environment.binary, "resize", "--config", cluster.config, "--order-nodes", node_count, "--payment-nodes", node_count)
            while resize.poll() is None:
                check_state(f"resize to {node_count}")
        cluster.require_command("fault", "partition", "order-1", "order-6")
        check_state("partition")
        cluster.require_command("fault", "heal")
        cluster.require_command("stop-writes")
        check_state("stopped writes")
        for number in (1, 2, 3):
            cluster.processes[f"payment-{number}"].kill()
        for _ in range(2):
            check_state("outage")
    print(*(f"{state}: {mismatch}" for mismatch, state in mismatches.items()), sep="\n")
    return bool(mismatches), f"{len(mismatches)} mismatches in {len(statuses)} responses, with the statuses {sorted(set(statuses))}"


run_case(check_responses)
