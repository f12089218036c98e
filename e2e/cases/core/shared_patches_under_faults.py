"""Runs sharedpatchcheck while the inventory leader or another order node is paused, cut off, stopped or killed. It needs Go.

FAULTS is a comma-separated list of pause, cut, stop and kill, which --control leaves out. PATCHCHECK_FLAGS has further flags, and ZONE_RTT is 30ms.
"""
import os
import random
import shlex
import subprocess
import time
from pathlib import Path

from case_library import Cluster, require_true, run_case


def inject_fault(cluster: Cluster, kind: str) -> None:
    def run_fault_command(*arguments: str) -> None:
        result = subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, *arguments], capture_output=True, text=True, timeout=60)
        require_true(result.returncode == 0, f"fault {arguments} failed: {result.stderr}")

    leader = cluster.list_groups("inventory")[0].get("leader") or "order-1"
    node = random.choice([leader, leader, f"order-{random.randint(1, 5)}"])
    print(f"{time.strftime('%X')}: {kind} {node}, with the leader {leader}", flush=True)
    if kind == "pause":
        cluster.pause_nodes([node])
        time.sleep(random.choice([0.2, 0.3, 0.45, 0.6, 1.5, 3]))
        cluster.resume_nodes()
    elif kind == "cut":
        run_fault_command("partition", node)
        time.sleep(random.choice([0.3, 0.6, 2]))
        run_fault_command("heal")
    else:
        run_fault_command("restart", node, *(["--graceful"] if kind == "stop" else []))


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    program = cluster.directory / "sharedpatchcheck"
    subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent / "sharedpatchcheck", check=True)
    cluster.start_nodes("--inventory-groups", "1", "--zone-rtt", os.environ.get("ZONE_RTT", "30ms"))
    addresses = [address for node, address in cluster.addresses.items() if node.startswith("order")]
    process = subprocess.Popen([program, *shlex.split(os.environ.get("PATCHCHECK_FLAGS", "")), *addresses], env={**os.environ, "CHECKOUTDB_TOKEN": cluster.token})
    cluster.exit_stack.callback(process.kill)
    time.sleep(2)
    while not is_control and process.poll() is None:
        inject_fault(cluster, random.choice(os.environ.get("FAULTS", "pause,pause,pause,cut,stop,kill").split(",")))
        time.sleep(random.uniform(0.5, 2))
    require_true(process.wait() in (0, 1), f"sharedpatchcheck ended with exit status {process.returncode}")
    return ["sharedpatchcheck has reported a violation"] if process.returncode else []


run_case(find_violations)
