"""The manual's rolling restart must halt at a node that does not start again.

It extracts the loop of "Restart all nodes" from MANUAL, by default docs/operating/deployment.md, and runs it with sh.
`ssh NODE systemctl restart checkoutdb` is a stub that stops the node and succeeds, as systemctl does if the process exits after its start.
Only the timeout of `--wait` is shortened. With --control each node starts again, and the loop must restart all of them.
"""
import os
import re
import signal
import subprocess
from pathlib import Path

from cluster_library import Cluster, require_condition, run_case

MANUAL = Path(os.environ.get("MANUAL", Path(__file__).resolve().parents[3] / "docs/operating/deployment.md"))
WAIT_TIMEOUT, LOOP_TIMEOUT_SECONDS = "15s", 300

# The stub writes its arguments to the script's stdout, and returns once this program has replied on stdin.
STUBS = """
checkoutdb() { "$BINARY" "$@" </dev/null >&2; }
ssh() { echo "$*"; read -r reply; }
"""


def read_loop():
    match = re.search(r"^## Restart all nodes\n(?:(?!^## ).)*?^```sh\n(.*?)^```", MANUAL.read_text(), re.DOTALL | re.MULTILINE)
    require_condition(match, f"{MANUAL} has no sh block under 'Restart all nodes'")
    return re.sub(r"--wait \w+", f"--wait {WAIT_TIMEOUT}", match[1])


def run_loop(cluster, is_control):
    """Returns the exit status of the loop, and the nodes that it has stopped."""
    variables = os.environ | {"BINARY": cluster.binary, "nodes": " ".join(cluster.nodes)}
    stopped_nodes = []
    with subprocess.Popen(["timeout", str(LOOP_TIMEOUT_SECONDS), "sh", "-c", STUBS + read_loop()], cwd=cluster.directory, env=variables,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as shell:
        for line in shell.stdout:
            node, *command = line.split()
            require_condition(command == ["systemctl", "restart", "checkoutdb"], f"the stub of ssh does not implement {line!r}")
            cluster.kill_nodes([node], signal.SIGTERM)
            stopped_nodes.append(node)
            if is_control:
                cluster.start_nodes([node])
            print(file=shell.stdin, flush=True)
    require_condition(shell.returncode != 124, f"the loop did not end within {LOOP_TIMEOUT_SECONDS} s")
    return shell.returncode, stopped_nodes


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.require_health()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100}]})
    exit_status, stopped_nodes = run_loop(cluster, is_control)
    require_condition(stopped_nodes, f"the loop exited with status {exit_status} before its first restart")
    for index in range(20):
        cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}], "payment": {"authorization": f"authorization-{index}", "amount": 100}}
        cluster.require_request("POST", f"/v1/customers/customer-{index}/checkouts", cart, "key")
    print(f"checkouts commit; the loop has stopped {stopped_nodes}, and exited with status {exit_status}")
    expected_nodes = cluster.nodes if is_control else cluster.nodes[:1]
    if stopped_nodes != expected_nodes:
        return f"the loop has stopped {stopped_nodes}, expected {expected_nodes}"
    if (exit_status == 0) != is_control:
        return f"the loop exited with status {exit_status}, expected {'success' if is_control else 'a failure'}"
    return None


run_case(find_violation)
