"""A proxy whose file predates a resize takes the removed nodes for an outage, and refuses requests in a mere stall of a healthy cluster.

The cluster shrinks from 20 to 10 nodes, and the freed ones are removed and stopped. After SETTLE_SECONDS (32), all payment nodes pause for 2 s
under RATE (400) checkouts/s over HTTP/1.1, with MAX_CONNECTIONS (400). Since ae1c93d5 it needs a SETTLE_SECONDS near 0.
--control writes the file after the resize. PROXY_BINARY can name another build that writes the file.
FAULTS is a comma-separated list of stall, stall-all, kill-leader, pause-leader, kill-zone, restart-zones and kill-majority, which may cause 503.
SHRINK=0 leaves out the resizes.
"""
import asyncio
import json
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from clients_library import CART_LINES, IS_CONTROL, Cluster, Environment, run_case

RATE, MAX_CONNECTIONS = int(os.environ.get("RATE", "400")), os.environ.get("MAX_CONNECTIONS", "400")
STALL_SECONDS, CLIENT_TIMEOUT_SECONDS = 2, 20


class ConnectionPool:
    def __init__(self, port: int, token: str) -> None:
        self.port, self.token = port, token
        self.idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def send_request(self, method: str, path: str, key: str, body: str = "") -> int:
        """Returns the status, or 0 if no response arrived."""
        try:
            async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
                reader, writer = self.idle_connections.pop() if self.idle_connections else await asyncio.open_connection("127.0.0.1", self.port)
                writer.write(f"{method} {path} HTTP/1.1\r\nHost: proxy\r\nAuthorization: Bearer {self.token}\r\nIdempotency-Key: {key}\r\n"
                             f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
        except (OSError, asyncio.IncompleteReadError):
            return 0
        if "connection: close" in head or len(self.idle_connections) >= 50:
            writer.close()
        else:
            self.idle_connections.append((reader, writer))
        return int(head.split()[1])


def pause_nodes(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(STALL_SECONDS)
    for name in names:
        cluster.processes[name].send_signal(signal.SIGCONT)


def restart_nodes(cluster: Cluster, names: list[str], signal_number: int, downtime_seconds: float) -> None:
    for name in names:
        cluster.processes[name].send_signal(signal_number)
    for name in names:
        cluster.processes[name].wait()
    time.sleep(downtime_seconds)
    cluster.start_nodes(names)
    cluster.require_command("status", "--wait", "60s")


def inject_fault(cluster: Cluster, kind: str, url: str) -> None:
    leader = next(group["leader"] for group in json.loads(cluster.send_request(url, "GET", "/v1/routing")[1])["groups"] if group["kind"] == "inventory")
    zones = [[f"{role}-{number}" for role in ("order", "payment") for number in numbers] for numbers in ((1, 2), (3, 4), (5,))]
    time.sleep(2)
    if kind in ("stall", "stall-all", "pause-leader"):
        pause_nodes(cluster, [leader] if kind == "pause-leader" else [name for name in cluster.processes if kind == "stall-all" or name.startswith("payment")])
    elif kind == "restart-zones":
        for names in zones:
            restart_nodes(cluster, names, signal.SIGTERM, 0)
    else:
        restart_nodes(cluster, {"kill-leader": [leader], "kill-zone": zones[0], "kill-majority": ["payment-1", "payment-3", "payment-5"]}[kind], signal.SIGKILL, 2)
    time.sleep(2)


async def run_load(cluster: Cluster, port: int, kind: str, prefix: str) -> tuple[int, str]:
    """Returns the number of 503 and wrong answers, and a summary."""
    pool, latencies = ConnectionPool(port, cluster.read_token()), list[float]()

    async def send_checkout(key: str) -> int:
        sent_at = time.monotonic()
        status = await pool.send_request("POST", f"/v1/customers/{key}/checkouts", key, json.dumps({"lines": CART_LINES, "payment": {"authorization": key, "amount": 100}}))
        latencies.append(time.monotonic() - sent_at)
        return status

    fault = asyncio.create_task(asyncio.to_thread(inject_fault, cluster, kind, f"http://127.0.0.1:{port}"))
    started_at, tasks = time.monotonic(), list[asyncio.Task[int]]()
    while not fault.done():
        tasks.append(asyncio.create_task(send_checkout(f"{prefix}-{len(tasks)}")))
        await asyncio.sleep(started_at + len(tasks) / RATE - time.monotonic())
    await fault
    statuses, wrong_count = await asyncio.gather(*tasks), 0
    for index, status in enumerate(statuses):
        if status not in (0, 429, 503) and (status != 201 or index % 20 == 0):
            wrong_count += status != 201 or await pool.send_request("GET", f"/v1/customers/{prefix}-{index}/checkouts/{prefix}-{index}", "read") not in (200, 201)
    for _, writer in pool.idle_connections:
        writer.close()
    return statuses.count(503) + wrong_count, f"{kind}: {dict(Counter(statuses))}, {wrong_count} wrong, longest {max(latencies):.1f} s"


def start_proxy(cluster: Cluster, port: int) -> None:
    environment, binary = cluster.environment, cluster.environment.binary
    environment.binary = Path(os.environ.get("PROXY_BINARY", binary))
    cluster.start_proxy(port, "--max-connections", MAX_CONNECTIONS)
    environment.binary = binary


def check_refusals(environment: Environment) -> tuple[bool, str]:
    cluster, port, has_resizes = Cluster(environment), environment.base_port + 90, os.environ.get("SHRINK") != "0"
    cluster.start_cluster()
    if has_resizes:
        cluster.require_command("settings", "retired_group_retention=0s")
        cluster.require_command("add-nodes", "--topology", cluster.write_topology(6))
        added_names = list(cluster.ports)[10:]
        cluster.start_nodes(added_names)
        time.sleep(5)
        cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "10")
    if not IS_CONTROL:
        start_proxy(cluster, port)
    if has_resizes:
        cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "5")
        deadline = time.monotonic() + 180
        while (result := cluster.run_command("remove-nodes", *added_names)).returncode != 0:
            if time.monotonic() > deadline:
                raise subprocess.SubprocessError(f"remove-nodes failed for 180 s: {result.stderr}")
            time.sleep(2)
        for name in added_names:
            cluster.processes.pop(name).terminate()
        time.sleep(float(os.environ.get("SETTLE_SECONDS", "32")))
    if IS_CONTROL:
        start_proxy(cluster, port)
    failure_count = 0
    for index, kind in enumerate(os.environ.get("FAULTS", "stall,stall,stall").split(",")):
        cluster.require_command("status", "--wait", "60s")
        time.sleep(3)
        count, summary = asyncio.run(run_load(cluster, port, kind, f"run{index}"))
        print(summary, flush=True)
        failure_count += count
    cluster.require_command("audit")
    return failure_count > 0, f"{failure_count} checkouts got 503 or a wrong answer"


run_case(check_refusals)
