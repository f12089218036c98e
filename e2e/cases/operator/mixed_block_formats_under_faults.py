"""Checks records of both block formats through an upgrade, a rollback, finalize-upgrade, damage, empty disks, backup and salvage.

It shows no known bug. PREVIOUS_BINARY is a build of 67b5aa4f. Beside the model-checked load, each step writes orders of 1 to 100 lines
with up to 2 KiB of metadata, and then reads and replays a sample of all earlier ones. SEED selects sizes and faults, and STEPS
replaces the comma-separated steps. It uses 150 ports.
"""
import glob
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_library import run_case
from operator_sequences import Sequence

SKUS = [f"large-{index}-" + "x" * (index % 50) for index in range(100)]
CHECKPOINT_SECONDS, ORDER_COUNT, SAMPLE_SIZE = 16, 400, 500
STEPS = "checkpoint,upgrade,checkpoint,rollback,upgrade,finalization,checkpoint,restart,checkpoint,damage,empty_disks,resize,restore,salvage"


class FormatSequence(Sequence):
    def __init__(self, environment, seed):
        super().__init__(environment, seed)
        self.orders, self.load.is_previous_release = [], False
        self.cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": 1, "stock": 10**9} for sku in SKUS]})

    def start_cluster(self, binary=None):
        cluster = super().start_cluster(binary)
        return cluster.bootstrap() if binary else cluster

    def write_order(self, seed):
        generator = random.Random(seed)
        skus, size = generator.sample(SKUS, generator.choice((1, 2, 30, 100))), generator.choice((0, 20, 60, 1000))
        cart = {"lines": [{"sku": sku, "quantity": 1, "unit_price": 1} for sku in skus], "metadata": {"m": generator.randbytes(size).hex()},
                "payment": {"authorization": generator.randbytes(16).hex(), "amount": len(skus)}}
        request = ("POST", f"/v1/customers/large-{generator.randrange(50)}/checkouts", cart, generator.randbytes(16).hex())
        return request, self.cluster.require_request(*request)

    def check_order(self, request, order):
        for actual in (self.cluster.retry_request(*request)[1], self.cluster.retry_request("GET", "/v1/orders/" + order["order_id"])[1]):
            if any(actual.get(name) != value for name, value in order.items()):
                self.load.violations.append(f"expected {order!s:.200}, got {actual!s:.200}")

    def check_orders(self):
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda pair: self.check_order(*pair), self.random.sample(self.orders, min(SAMPLE_SIZE, len(self.orders)))))
            self.orders += executor.map(self.write_order, [self.random.random() for _ in range(ORDER_COUNT)])

    def restart_zones(self, binary):
        self.cluster.binary = binary
        for numbers in ("12", "34", "5"):
            nodes = [node for node in self.cluster.nodes if node[1:] in numbers]
            self.cluster.kill_nodes(nodes, self.random.choice((signal.SIGKILL, signal.SIGTERM)))
            self.cluster.start_nodes(nodes)
            self.cluster.require_health()

    def run_checkpoint(self):
        self.run_with_faults(self.cluster, lambda: time.sleep(3))
        self.load.pause_clients()
        time.sleep(CHECKPOINT_SECONDS)

    def run_upgrade(self):
        self.restart_zones(self.environment.binary)

    def run_rollback(self):
        self.restart_zones(os.environ["PREVIOUS_BINARY"])

    def run_finalization(self):
        self.cluster.require_command("finalize-upgrade")

    def run_restart(self):
        self.cluster.power_off_nodes(self.cluster.nodes)
        self.cluster.start_nodes(self.cluster.nodes)

    def run_damage(self):
        """Changes one byte in each sstable of two nodes per role."""
        nodes = [role + number for role in "op" for number in self.random.sample("12345", 2)]
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            for path in glob.glob(os.path.join(self.cluster.get_data_directory(node), "state", "*", "*.sst")):
                with open(path, "r+b") as file:
                    offset = self.random.randrange(max(os.path.getsize(path), 1))
                    os.pwrite(file.fileno(), bytes(byte ^ 0xFF for byte in os.pread(file.fileno(), 1, offset)), offset)
        self.cluster.start_nodes(nodes)
        self.check_orders()

    def run_empty_disks(self):
        """Every store then comes from a snapshot."""
        for numbers in ("12", "34", "5"):
            nodes = [role + number for role in "op" for number in numbers]
            self.cluster.power_off_nodes(nodes)
            self.cluster.erase_disks(nodes)
            self.cluster.start_nodes(nodes)
            self.cluster.require_health()


def find_violation(environment, is_control):
    sequence = FormatSequence(environment, int(os.environ.get("SEED", "1")))
    load = sequence.load
    sequence.check_orders()
    for name in ["load"] if is_control else os.environ.get("STEPS", STEPS).split(","):
        started_at = time.monotonic()
        load.is_running.set()
        getattr(sequence, "run_" + name)()
        sequence.cluster.require_health()
        load.pause_clients()
        load.check_state(sequence.cluster)
        sequence.check_orders()
        print(f"step {name}: {time.monotonic() - started_at:.0f} s, {sum(len(client.writes) for client in load.clients)} writes, {len(sequence.orders)} large orders", flush=True)
        if load.violations:
            return f"{len(load.violations)} violations after {name}:\n" + "\n".join(load.violations[:12])
    return None


run_case(find_violation)
