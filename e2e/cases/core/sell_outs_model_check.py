"""Runs stockcheck beside faults, and needs Go.

STOCKCHECK_FLAGS and DEV_FLAGS have further flags; with STOCKCHECK_FLAGS=--strict, a decline without a shortage of committed stock is a violation.
FAULTS is a comma-separated list of kill, pause, partition, slow, slow-payment, inherit and resize, which --control leaves out.
inherit kills an inventory leader while an order leader is paused, so that its successor has pending prepares.
"""
import os
import random
import shlex
import subprocess
import time
from pathlib import Path

from case_library import Cluster, require_true, run_case


def run_command(cluster: Cluster, command: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([cluster.binary, command, "--config", cluster.config_directory, *arguments], capture_output=True, text=True, timeout=150)


def inject_fault(cluster: Cluster, kind: str) -> None:
    order_leader, inventory_leader = (random.choice(cluster.list_groups(group_kind)).get("leader") or "order-1" for group_kind in ("order", "inventory"))
    leader = random.choice([order_leader, inventory_leader])
    node_count = "10" if len({address for group in cluster.list_groups("order") for address in group["api_addresses"]}) == 5 else "5"
    commands = {
        "kill": [("fault", "kill", leader), ("fault", "restart", leader)],
        "pause": [("fault", "pause", leader), ("fault", "resume", leader)],
        "partition": [("fault", "partition", leader), ("fault", "heal")],
        "slow": [("fault", "slow", order_leader, "--delay", f"{random.choice([20, 60, 150])}ms"), ("fault", "heal")],
        "slow-payment": [("fault", "slow", f"group:{cluster.list_groups('payment')[-1]['group']}", "--delay", f"{random.choice([40, 100])}ms")],
        "inherit": [("fault", "pause", order_leader), ("fault", "restart", inventory_leader), ("fault", "resume", order_leader)],
        "resize": [("settings", "retired_group_retention=5s"), ("resize", "--order-nodes", node_count, "--payment-nodes", "5")],
    }
    for command in commands[kind]:
        result = run_command(cluster, *command)
        print(f"{time.strftime('%X')}: {' '.join(command)}: exit status {result.returncode} {result.stderr.strip():.200}", flush=True)
        time.sleep(random.uniform(0, 0.3) if kind == "inherit" else random.uniform(0.2, 2))


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    kinds = [] if is_control else [kind for kind in os.environ.get("FAULTS", "kill,pause,partition,slow,inherit").split(",") if kind]
    program = cluster.directory / "stockcheck"
    subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent / "stockcheck", check=True)
    spare_flags = ["--spare-order-nodes", "5"] if "resize" in kinds else []
    cluster.start_nodes("--order-groups", "4", "--inventory-groups", "2", "--zone-rtt", "2ms", *spare_flags, *shlex.split(os.environ.get("DEV_FLAGS", "")))
    arguments = [program, *shlex.split(os.environ.get("STOCKCHECK_FLAGS", "")), *cluster.addresses.values()]
    process = subprocess.Popen(arguments, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.token})
    cluster.exit_stack.callback(process.kill)
    while kinds and process.poll() is None:
        time.sleep(random.uniform(0.5, 2))
        inject_fault(cluster, random.choice(kinds))
    require_true(process.wait() in (0, 1), f"stockcheck ended with exit status {process.returncode}")
    violations = ["stockcheck has reported a violation"] if process.returncode else []
    violations += [line for path in cluster.directory.rglob("*.log") if path.stat().st_size < 1 << 24
                   for line in path.read_text(errors="replace").splitlines() if "panic:" in line]
    audit = run_command(cluster, "audit")
    return violations + ([f"audit failed: {audit.stdout:.500} {audit.stderr:.500}"] if audit.returncode else [])


run_case(find_violations)
