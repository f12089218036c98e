"""Rolls a cluster with retired groups from PREVIOUS_BINARY (67b5aa4f) to this build, back, and forward again, and then lets their retention end.

On the way, --can-stop must refuse a third member, and finalize-upgrade must name an old node, also beside a dead one. It uses 50 ports.
"""
import os
import signal
import time

from cluster_library import Cluster, run_case, run_tool, wait_until


def find_violation(environment, is_control):
    previous_binary = os.environ["PREVIOUS_BINARY"]
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", previous_binary).bootstrap()
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 1, "stock": 100}]})
    for number in range(100):
        body = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 1}], "payment": {"authorization": "a", "amount": 1}}
        cluster.require_request("POST", f"/v1/customers/customer-{number}/checkouts", body, "key")
    cursor = cluster.require_request("GET", "/v1/events?limit=1")["next_cursor"]
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "5")
    cluster.binary, violations = environment.binary, []

    def expect_command(expected_status, expected_text, *arguments):
        started_at = time.monotonic()
        exit_status, output = run_tool(environment.binary, *arguments, "--config", cluster.config_directory)
        if exit_status != expected_status or expected_text not in output:
            violations.append(f"{arguments}: {exit_status} {output[-300:]}")
        if arguments[0] != "status":
            print(arguments, exit_status, f"{time.monotonic() - started_at:.1f} s", output[-200:].strip(), flush=True)

    def roll_nodes(nodes, binary):
        for index, node in enumerate(nodes):
            expect_command(0, "", "status", "--wait", "30s", "--can-stop", node, "--require-up", ",".join(nodes[:index]))
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.binary = binary
            cluster.start_nodes([node])
        cluster.binary = environment.binary
        expect_command(0, "", "status", "--wait", "30s", "--require-up", ",".join(nodes))

    cluster.signal_nodes(["o1", "o3"], signal.SIGSTOP)
    expect_command(1, "", "status", "--wait", "6s", "--can-stop", "o5")
    cluster.signal_nodes(["o1", "o3"], signal.SIGCONT)
    roll_nodes(cluster.nodes, environment.binary)
    roll_nodes(cluster.nodes, previous_binary)
    roll_nodes(cluster.nodes[:-1], environment.binary)
    expect_command(1, "o10 must be upgraded", "finalize-upgrade")
    cluster.kill_nodes(["p5"])
    expect_command(1, "o10 must be upgraded", "finalize-upgrade")
    cluster.start_nodes(["p5"])
    roll_nodes(["o10"], environment.binary)
    expect_command(0, "version 2 is active", "finalize-upgrade")

    cluster.require_command("settings", "retired_group_retention=20s")
    for _ in range(12):
        status_code, page = cluster.retry_request("GET", "/v1/events?limit=1&cursor=" + cursor)
        if status_code != 200:
            return f"a consumer that reads every 4 s got {status_code} {page}"
        cursor, read_at = page["next_cursor"], time.monotonic()
        time.sleep(4)
    store_path = os.path.join(cluster.get_data_directory("o5"), "state", "order-0")
    if not wait_until(lambda: not os.path.exists(store_path), 90):
        violations.append(f"{store_path} was not deleted")
    print(f"deleted {time.monotonic() - read_at:.0f} s after the last read")
    return violations


if __name__ == "__main__":
    run_case(find_violation)
