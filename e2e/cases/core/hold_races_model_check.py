"""Runs holdcheck beside faults. It shows no known bug, and needs Go.

HOLDCHECK_FLAGS and DEV_FLAGS have further flags. FAULTS is a comma-separated list of kill, restart, pause, partition, resize, backup and stop-writes,
which --control leaves out.
"""
import os
import random
import shlex
import subprocess
import time

from case_library import Cluster, require_true, run_case
from holdcheck_library import start_holdcheck


def run_command(cluster: Cluster, command: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([cluster.binary, command, "--config", cluster.config_directory, *arguments], capture_output=True, text=True, timeout=150)


def inject_fault(cluster: Cluster, kind: str) -> None:
    leader = random.choice(cluster.get_body("/v1/routing")["groups"]).get("leader") or "order-1"
    node_count = "10" if len({address for group in cluster.list_groups("order") for address in group["api_addresses"]}) == 5 else "5"
    commands = {
        "kill": [("fault", "kill", leader), ("fault", "restart", leader)],
        "restart": [("fault", "restart", f"zone:{random.choice('abc')}", "--graceful")],
        "pause": [("fault", "pause", leader), ("fault", "resume", leader)],
        "partition": [("fault", "partition", leader), ("fault", "heal")],
        "resize": [("settings", "retired_group_retention=5s"), ("resize", "--order-nodes", node_count, "--payment-nodes", node_count)],
        "backup": [("backup", "--out", str(cluster.directory / "backup"))],
        "stop-writes": [("stop-writes",), ("resume-writes",)],
    }
    for command in commands[kind]:
        result = run_command(cluster, *command)
        print(f"{time.strftime('%X')}: {' '.join(command)}: exit status {result.returncode} {result.stderr.strip():.300}", flush=True)
        time.sleep(random.uniform(0.2, 2))


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    kinds = [] if is_control else [kind for kind in os.environ.get("FAULTS", "kill,restart,pause,partition").split(",") if kind]
    spare_flags = ["--spare-order-nodes", "5", "--spare-payment-nodes", "5"] if "resize" in kinds else []
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "2", "--zone-rtt", "2ms", *spare_flags, *shlex.split(os.environ.get("DEV_FLAGS", "")))
    process = start_holdcheck(cluster, os.environ.get("HOLDCHECK_FLAGS", ""))
    fault_count = 0
    while kinds and process.poll() is None:
        time.sleep(random.uniform(0.5, 3))
        inject_fault(cluster, random.choice(kinds))
        fault_count += 1
    require_true(process.wait() in (0, 1), f"holdcheck ended with exit status {process.returncode}")
    print(f"{fault_count} faults")
    violations = ["holdcheck has reported a violation"] if process.returncode else []
    audit = run_command(cluster, "audit")
    return violations + ([f"audit failed: {audit.stdout:.500} {audit.stderr:.500}"] if audit.returncode else [])


run_case(find_violations)
