"""PatchSKU waits for BulkAttemptTimeout at a paused inventory leader, although the client knows the new one and that has answered its second copy.

The leader is paused for 12 s under patchcheck, with ZONE_RTT (30ms) between zones. A patch that has committed without a response makes the second copy get 412.
Expected: no call takes over MAX_CALL_SECONDS. PATCHCHECK is the path of another build of patchcheck. --control kills the leader instead.
"""
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from case_library import Cluster, require_true, run_case

MAX_CALL_SECONDS = 5


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--inventory-groups", "1", "--zone-rtt", os.environ.get("ZONE_RTT", "30ms"))
    if not (program := os.environ.get("PATCHCHECK")):
        program = str(cluster.directory / "patchcheck")
        subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent / "patchcheck", check=True)
    addresses = [address for node, address in cluster.addresses.items() if node.startswith("order")]
    process = subprocess.Popen([program, "--duration", "12s", *addresses], env={**os.environ, "CHECKOUTDB_TOKEN": cluster.token}, stderr=subprocess.PIPE, text=True)
    cluster.exit_stack.callback(process.kill)
    time.sleep(8)
    leader = cluster.list_groups("inventory")[0]["leader"]
    if is_control:
        os.kill(cluster.find_process_id(leader), signal.SIGKILL)
    else:
        cluster.pause_nodes([leader])
    time.sleep(12)
    cluster.resume_nodes()
    output = process.communicate(timeout=60)[1]
    require_true(process.returncode == 0, f"patchcheck ended with exit status {process.returncode}: {output}")
    durations = sorted(round(float(value) / (1000 if unit == "ms" else 1), 1) for value, unit in re.findall(r"after ([0-9.]+)(m?s),", output))
    print("seconds until ErrOutcomeUnknown:", durations)
    slow_count = sum(duration > MAX_CALL_SECONDS for duration in durations)
    return [f"{slow_count} calls of PatchSKU took over {MAX_CALL_SECONDS} s"] if slow_count else []


run_case(find_violations)
