"""Runs patchcheck while the inventory leader or another order node is paused, stopped or killed. It needs Go.

FAULTS is a comma-separated list of pause, stop and kill, which --control leaves out. PATCHCHECK_FLAGS has further flags, and ZONE_RTT is 2ms.
"""
import os
import random
import shlex
import subprocess
import time
from pathlib import Path

from case_library import Cluster, require_true, run_case


def inject_fault(cluster: Cluster, kind: str) -> None:
    leader = cluster.list_groups("inventory")[0].get("leader") or "order-1"
    node = random.choice([leader, f"order-{random.randint(1, 5)}"])
    print(f"{time.strftime('%X')}: {kind} {node}, with the leader {leader}", flush=True)
    if kind == "pause":
        cluster.pause_nodes([node])
        time.sleep(random.choice([0.3, 0.6, 1.5, 3]))
        cluster.resume_nodes()
    else:
        flags = ["--graceful"] if kind == "stop" else []
        subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, "restart", node, *flags], capture_output=True, timeout=60)


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    program = cluster.directory / "patchcheck"
    subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent / "patchcheck", check=True)
    cluster.start_nodes("--inventory-groups", "1", "--zone-rtt", os.environ.get("ZONE_RTT", "2ms"))
    addresses = [address for node, address in cluster.addresses.items() if node.startswith("order")]
    process = subprocess.Popen([program, *shlex.split(os.environ.get("PATCHCHECK_FLAGS", "")), *addresses], env={**os.environ, "CHECKOUTDB_TOKEN": cluster.token})
    cluster.exit_stack.callback(process.kill)
    time.sleep(2)
    while not is_control and process.poll() is None:
        inject_fault(cluster, random.choice(os.environ.get("FAULTS", "pause,pause,pause,stop,kill").split(",")))
        time.sleep(random.uniform(0.5, 2))
    require_true(process.wait() in (0, 1), f"patchcheck ended with exit status {process.returncode}")
    return ["patchcheck has reported a violation"] if process.returncode else []


run_case(find_violations)
