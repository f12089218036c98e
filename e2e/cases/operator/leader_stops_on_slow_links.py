"""Stops the inventory leader with SIGTERM, again and again, under patches and checkouts, with DELAY_MS (0) on every peer message.

Relays add that delay. The fault `delay_ms` would not do, because it loses a node's last messages at the exit.
With PREVIOUS_BINARY, all but o2, o4, p1 and p3 start on that release, and each restart changes the node's release.
--pause-follower pauses another order node during each stop. It uses 100 ports.
A patch must apply as reported, and the stock must match the acknowledged checkouts. No transfer of this release may fail a patch, but some do with DELAY_MS=60.
--control stops nothing.
"""
import asyncio
import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster_library import UNKNOWN_OUTCOME_STATUSES, Cluster, require_condition, run_case

DELAY_MS, STOP_COUNT, PREVIOUS_BINARY = float(os.environ.get("DELAY_MS", 0)), int(os.environ.get("STOP_COUNT", 6)), os.environ.get("PREVIOUS_BINARY")
PATCH_CLIENT_COUNT, CHECKOUT_CLIENT_COUNT, INITIAL_STOCK, PHASE_SECONDS, GATEWAY = 6, 2, 1_000_000, 3, "o6"


class RelayedCluster(Cluster):
    """Each node listens for its peers 50 ports above its peer_address, at which a relay delays both directions by delay_seconds."""

    def __init__(self, *arguments):
        self.delay_seconds, self.relays, self.loop = 0, {}, asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        super().__init__(*arguments)

    async def copy_bytes(self, reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                self.loop.call_later(self.delay_seconds, lambda data=data: writer.is_closing() or writer.write(data))
        await asyncio.sleep(self.delay_seconds)
        writer.close()

    async def start_relay(self, port):
        async def relay_connection(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port + 50)
                await asyncio.gather(self.copy_bytes(reader, node_writer), self.copy_bytes(node_reader, writer))
        return await asyncio.start_server(relay_connection, "127.0.0.1", port)

    def start_nodes(self, nodes):
        for node in nodes:
            port = self.get_api_port(node) - 1
            if node not in self.relays:
                self.relays[node] = asyncio.run_coroutine_threadsafe(self.start_relay(port), self.loop).result()
            with open(os.path.join(self.directory, node + ".log"), "ab") as log:
                self.processes[node] = subprocess.Popen(
                    [self.binary, "node", "--config", self.config_directory, "--name", node, "--data", self.get_data_directory(node),
                     "--run-dir", self.get_run_directory(node), "--peer-listen-address", f"127.0.0.1:{port + 50}"], stdout=log, stderr=log)


class Workload:
    def __init__(self, cluster):
        self.cluster, self.phase, self.is_running, self.patch_results, self.violations = cluster, "start", True, [], []

    def run_patches(self, client_index):
        path, expected = f"/v1/skus/sku-{client_index}", None
        for price in itertools.takewhile(lambda _: self.is_running, itertools.count(2)):
            status_code, row, headers = self.cluster.send_request(GATEWAY, "GET", path + "/availability")
            if status_code != 200:
                continue
            if expected not in (None, (headers["ETag"], row["price"])):
                self.violations.append(f"{path} has {headers['ETag']} and {row}, expected {expected}")
            status_code, _, headers = self.cluster.send_request(GATEWAY, "PATCH", path, {"price": price}, headers={"If-Match": headers["ETag"]})
            if expected and status_code not in (200, *UNKNOWN_OUTCOME_STATUSES):
                self.violations.append(f"the patch of {path} with the current ETag got {status_code}")
            expected = (headers["ETag"], price) if status_code == 200 else None
            self.patch_results.append((self.phase, status_code))
            time.sleep(random.uniform(0, 0.04))

    def run_checkouts(self, client_index):
        """Returns the number of acknowledged checkouts."""
        for count in itertools.count():
            if not self.is_running:
                return count
            cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 1}], "payment": {"authorization": f"card-{client_index}-{count}", "amount": 1}}
            self.cluster.require_request("POST", f"/v1/customers/customer-{client_index}/checkouts", cart, f"key-{count}")
            time.sleep(0.02)


def restart_leader(cluster, workload, binaries, stop_index):
    leader = cluster.get_leaders()["inventory-0"]
    release = "current" if binaries[leader] == cluster.environment.binary else "previous"
    paused_nodes = random.sample([node for node in cluster.order_nodes if node != leader], int("--pause-follower" in sys.argv))
    workload.phase, start_time = f"{stop_index}: stop of {release}", time.monotonic()
    cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
    cluster.kill_nodes([leader], signal.SIGTERM)
    print(f"{workload.phase}: {leader} exited after {time.monotonic() - start_time:.1f} s, beside the paused {paused_nodes}", flush=True)
    cluster.signal_nodes(paused_nodes, signal.SIGCONT)
    time.sleep(PHASE_SECONDS)
    workload.phase = f"{stop_index}: restart"
    cluster.binary = binaries[leader] = PREVIOUS_BINARY if PREVIOUS_BINARY and release == "current" else cluster.environment.binary
    cluster.start_nodes([leader])
    cluster.require_health()
    time.sleep(PHASE_SECONDS)


def find_violation(environment, is_control):
    cluster = RelayedCluster(environment, "order_groups = 1\npayment_groups = 1", PREVIOUS_BINARY).bootstrap()
    binaries, cluster.binary = dict.fromkeys(cluster.nodes, cluster.binary), environment.binary
    for node in ("o2", "o4", "p1", "p3") if PREVIOUS_BINARY else ():
        cluster.kill_nodes([node], signal.SIGTERM)
        cluster.start_nodes([node])
        cluster.require_health()
        binaries[node] = cluster.binary
    cluster.add_spares([GATEWAY])
    skus = ["tent"] + [f"sku-{index}" for index in range(PATCH_CLIENT_COUNT)]
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": 1, "stock": INITIAL_STOCK} for sku in skus]})
    cluster.delay_seconds = DELAY_MS / 1000
    time.sleep(10 if DELAY_MS else 2)  # The protocol ticks adapt to the delay.
    workload = Workload(cluster)
    with ThreadPoolExecutor(PATCH_CLIENT_COUNT + CHECKOUT_CLIENT_COUNT) as executor:
        patch_clients = executor.map(workload.run_patches, range(PATCH_CLIENT_COUNT))
        checkout_counts = executor.map(workload.run_checkouts, range(CHECKOUT_CLIENT_COUNT))
        try:
            for stop_index in range(STOP_COUNT):
                time.sleep(2 * PHASE_SECONDS if is_control else 1)
                if not is_control:
                    restart_leader(cluster, workload, binaries, stop_index)
        finally:
            workload.is_running = False
    list(patch_clients)  # It raises a client's exception.
    checkout_count, stock = sum(checkout_counts), cluster.require_request("GET", "/v1/skus/tent")["stock"]
    require_condition(workload.patch_results and checkout_count, "no patch or no checkout was sent")
    failures = Counter(result for result in workload.patch_results if result[1] != 200)
    print(f"{checkout_count} checkouts and {len(workload.patch_results)} patches; failures: {sorted(failures.items())}")
    if stock != INITIAL_STOCK - checkout_count:
        workload.violations.append(f"the stock is {stock} after {checkout_count} checkouts")
    if failure_count := sum(count for (phase, _), count in failures.items() if phase.endswith("stop of current") or not PREVIOUS_BINARY):
        workload.violations.append(f"{failure_count} patches failed at planned changes of the leader")
    return "; ".join(workload.violations[-5:])


if __name__ == "__main__":
    run_case(find_violation)
