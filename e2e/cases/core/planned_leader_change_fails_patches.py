"""Patches get no result across a planned change of the inventory leader, with ZONE_RTT (30ms) between zones.

The leader gets SIGTERM, and is started again 3 s later, after which it takes its groups back. Plain HTTP clients patch at another node, and none may get 503.
--go-client runs patchcheck across one stop without a restart instead, and needs Go. No PatchSKU may be unknown. --control has no stop.
"""
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from case_library import Cluster, require_true, run_case

CLIENT_COUNT, STOP_COUNT, PHASE_SECONDS = 16, 3, 3


def run_fault(cluster: Cluster, action: str, node: str) -> None:
    subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, action, node], capture_output=True, timeout=60, check=True)


def find_unknown_results(cluster: Cluster, leader: str, is_control: bool) -> list[str]:
    program, addresses = cluster.directory / "patchcheck", [address for node, address in cluster.addresses.items() if node.startswith("order")]
    subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent / "patchcheck", check=True)
    process = subprocess.Popen([program, "--duration", "8s", *addresses], env={**os.environ, "CHECKOUTDB_TOKEN": cluster.token}, stderr=subprocess.PIPE, text=True)
    cluster.exit_stack.callback(process.kill)
    time.sleep(6)
    if not is_control:
        run_fault(cluster, "stop", leader)
    unknown_count = process.communicate(timeout=60)[1].count("outcome unknown")
    require_true(process.returncode == 0, f"patchcheck ended with exit status {process.returncode}")
    return [f"{unknown_count} calls of PatchSKU ended with ErrOutcomeUnknown"] if unknown_count else []


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--inventory-groups", "1", "--zone-rtt", os.environ.get("ZONE_RTT", "30ms"))
    skus, leader = [f"tent-{index}" for index in range(CLIENT_COUNT)], cluster.list_groups("inventory")[0]["leader"]
    if "--go-client" in sys.argv:
        return find_unknown_results(cluster, leader, is_control)
    cluster.create_skus(*skus)
    gateways, phase = [f"order-{number}" for number in range(1, 6) if f"order-{number}" != leader], "start"

    def run_client(index: int) -> Counter[tuple[str, int]]:
        counts: Counter[tuple[str, int]] = Counter()
        path, node = f"/v1/skus/{skus[index]}", gateways[index % len(gateways)]
        while phase:
            etag = cluster.send_request("GET", f"{path}/availability", node=node).headers["ETag"]
            status = cluster.send_once("PATCH", path, {"price": 5}, headers={"If-Match": etag}, node=node).status
            counts[phase or "end", status] += 1
        return counts

    clients = [cluster.executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
    for phase in ("stop", "restart") * STOP_COUNT:
        if not is_control:
            run_fault(cluster, phase, leader)
        time.sleep(PHASE_SECONDS)
    phase = ""
    counts = sum((client.result() for client in clients), Counter[tuple[str, int]]())
    print(sorted(counts.items()))
    return [f"{count} patches got {status} after a {name}" for (name, status), count in counts.items() if status != 200]


run_case(find_violations)
