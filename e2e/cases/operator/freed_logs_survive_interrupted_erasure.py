"""Interrupts the erasure of five freed nodes' logs, each at another write, and then uses those nodes again. It has found no bug.

RELEASE_BINARY runs the cluster until the deletion, since it erases no log. strace slows the erasure, so that SIGKILL lands inside it.
--power-off also clears the run directories. --roll-back returns the freed nodes to RELEASE_BINARY. --replace uses them as replacements
instead of in a resize. --control interrupts nothing.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from cluster_library import Cluster, require_condition, run_case, wait_until

FREED_NODES, CUSTOMERS = [f"p{number}" for number in range(6, 11)], [f"customer-with-a-unique-name-{index}" for index in range(40)]


def list_log_files(cluster, node):
    try:
        return sorted((entry.name, entry.stat().st_size, entry.stat().st_mtime_ns) for entry in os.scandir(Path(cluster.get_data_directory(node), "wal")))
    except FileNotFoundError:
        return list_log_files(cluster, node)


def interrupt_erasure(cluster, node, change_count):
    files, calls = list_log_files(cluster, node), "fsync,fdatasync,unlinkat"
    cluster.processes[node] = subprocess.Popen(
        ["strace", "-D", "-f", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=60000", cluster.binary, "node", "--config", cluster.config_directory,
         "--name", node, "--data", cluster.get_data_directory(node), "--run-dir", cluster.get_run_directory(node)], stderr=subprocess.DEVNULL)
    for _ in range(change_count):
        wait_until(lambda: list_log_files(cluster, node) != files, 8, 0.02)
        files = list_log_files(cluster, node)
    (cluster.power_off_nodes if "--power-off" in sys.argv else cluster.kill_nodes)([node])
    print(node, "after", change_count, "changes:", [file[:2] for file in files], flush=True)


def send_deposits(cluster, key):
    for customer in CUSTOMERS:
        cluster.require_request("POST", f"/v1/customers/{customer}/deposits", {"amount": 1}, key)


def count_replicas(cluster, node):
    groups = cluster.send_request(node, "GET", "/v1/status", timeout=2)[1].get("groups")
    return None if groups is None else len(groups)


def find_violation(environment, is_control):
    release_binary = os.environ["RELEASE_BINARY"]
    cluster = Cluster(environment, binary=release_binary).bootstrap()
    cluster.add_spares(FREED_NODES)
    cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "10")
    send_deposits(cluster, "first")
    for _ in range(2):  # Each start adds a segment.
        cluster.kill_nodes(FREED_NODES)
        cluster.start_nodes(FREED_NODES)
        cluster.require_health()
    cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "5")
    cluster.require_command("settings", "retired_group_retention=1s", "dead_node_timeout=10s")
    require_condition(wait_until(lambda: all(count_replicas(cluster, node) == 0 for node in FREED_NODES), 60), "the nodes were not freed")
    cluster.kill_nodes(cluster.nodes)
    cluster.binary = environment.binary
    cluster.start_nodes(cluster.order_nodes + cluster.payment_nodes)
    for index, node in enumerate([] if is_control else FREED_NODES):
        interrupt_erasure(cluster, node, index + int(os.environ.get("FIRST_CHANGE_COUNT", 1)))
    is_rolled_back = "--roll-back" in sys.argv
    cluster.binary = release_binary if is_rolled_back else environment.binary
    cluster.start_nodes(FREED_NODES)
    cluster.binary = environment.binary
    cluster.require_health()
    time.sleep(3)
    paths = [str(path) for node in FREED_NODES for path in Path(cluster.get_data_directory(node)).rglob("*") if path.is_file() and b"a-unique-name" in path.read_bytes()]
    if paths and not is_rolled_back:
        return f"freed nodes keep customer IDs in {paths}"
    if "--replace" in sys.argv:
        cluster.kill_nodes(["p1", "p3"])
        require_condition(wait_until(lambda: sum(bool(count_replicas(cluster, node)) for node in FREED_NODES) == 2, 90), "two spares did not replace p1 and p3")
    else:
        cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "10")
    cluster.require_health()
    send_deposits(cluster, "second")
    for stop_nodes in (cluster.kill_nodes, cluster.power_off_nodes):
        stop_nodes(FREED_NODES)
        cluster.start_nodes(FREED_NODES)
        cluster.require_health()
    balances = [cluster.require_request("GET", f"/v1/customers/{customer}/account")["balance"] for customer in CUSTOMERS]
    cluster.require_command("audit")
    warnings = {line[30:200] for node in FREED_NODES for line in Path(cluster.directory, node + ".log").read_text().splitlines() if "cannot remove" in line or "ERROR" in line}
    print(*warnings, sep="\n")
    return set(balances) != {2} and f"the balances are {balances}, expected 2"


run_case(find_violation)
