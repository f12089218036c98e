"""`examples/capture` never captures a page of orders that it had only reserved before a restore, and then refunds them.

1. The consumer reads 100 orders from after the last backup. Its first call to the processor, a write to its standard output, fails.
2. The backup is restored, and the storefront repeats the 100 checkouts with their keys. One order is refunded.
Expected: the restarted consumer captures each authorization. With --control, the first call succeeds.
The program `capture` must be beside BINARY, or at CAPTURE_BINARY. It uses 100 ports.
"""
import os
import re
import subprocess

from cluster_library import Cluster, require_condition, run_case

ORDER_COUNT = 100


def send_checkouts(cluster):
    lines = [{"sku": "tent", "quantity": 1, "unit_price": 100}]
    return [cluster.require_request("POST", f"/v1/customers/customer-{index}/checkouts", {"lines": lines, "payment": {"authorization": f"auth-{index}", "amount": 100}}, "cart")
            for index in range(ORDER_COUNT)]


def run_consumer(cluster, cursor_path, output_path):
    program = os.environ.get("CAPTURE_BINARY") or os.path.join(os.path.dirname(cluster.binary), "capture")
    with open(output_path, "a") as output:
        return subprocess.run([program, "-endpoints", f"http://127.0.0.1:{cluster.get_api_port('o1')}", "-cursor-file", cursor_path, "-exit-when-idle"],
                              env={**os.environ, "CHECKOUTDB_TOKEN": cluster.admin_token}, stdout=output, timeout=60).returncode


def find_violation(environment, is_control):
    backup_directory, cursor_path, output_path = (environment.create_path(name) for name in ("backup", "cursor", "output"))
    first = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    first.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 1000}]})
    first.require_command("backup", "--out", backup_directory)
    send_checkouts(first)
    exit_status = run_consumer(first, cursor_path, output_path if is_control else "/dev/full")
    require_condition((exit_status == 0) == is_control, f"the first consumer has the exit status {exit_status}")
    first.kill_nodes(first.nodes)
    second = Cluster(environment)
    second.require_command("restore", "--from", backup_directory)
    second.require_request("POST", f"/v1/orders/{send_checkouts(second)[-1]['order_id']}/refunds", {"restock": True}, "refund")
    require_condition(run_consumer(second, cursor_path, output_path) == 0, "the second consumer failed")
    with open(output_path) as file:
        output = file.read()
    captured, refunded = (set(re.findall(rf"(?m)^{action} \d+ on (\S+)", output)) for action in ("capture", "refund"))
    if len(captured) != ORDER_COUNT:
        return f"{len(captured)} of {ORDER_COUNT} authorizations were captured, and {len(refunded - captured)} refunded without a capture"
    return None


run_case(find_violation)
