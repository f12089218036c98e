"""Runs operator commands during a sale whose SKUs sell out while their holds keep expiring. It shows no known bug.

`bench` checks every answer. Every backup point and every salvage must restore and pass `audit`, and a salvage of all disks must
compensate nothing. SEED selects the data and the faults, STEPS the comma-separated steps, and RATE the carts per second. It uses 150 ports.
"""
import collections
import json
import os
import random
import re
import subprocess
import time

from cluster_library import PORTS_PER_CLUSTER, Cluster, run_case
from operator_sequences import Sequence

STEPS = "audits,backups,stop,resize,backups,resize,move,salvage,backups,resize,salvage"
EXPECTED_CORRECTIONS = {"undecided_charge", "undecided_transfer", "charge_recovered", "refund_recovered", "transfer_applied", "quantity_corrected"}


class SaleSequence(Sequence):
    def __init__(self, environment, seed):
        self.environment, self.random, self.violations, self.bench = environment, random.Random(seed), [], None
        self.select_cluster(self.start_cluster().bootstrap())

    def start_cluster(self, binary=None):
        clusters = self.environment.clusters
        if clusters and self.environment.base_port + len(clusters) % 3 * PORTS_PER_CLUSTER == self.cluster.base_port:
            clusters.append(clusters[-1])  # This skips the ports of the running cluster.
        return Cluster(self.environment, f"order_groups = {self.random.randint(1, 4)}\npayment_groups = 1\ninventory_groups = {self.random.randint(1, 3)}")

    def select_cluster(self, cluster):
        self.cluster, self.node_counts, self.backup_directory = cluster, {"o": 5, "p": 5}, self.environment.create_path("backup")

    def start_bench(self):
        flags = (f"--allow-test-orders --rate {os.environ.get('RATE', 1000)} --duration 12s --skus 40 --accounts 2000 --sale --sellout-skus 12 "
                 f"--sellout-stock {self.random.choice((20, 150, 400))} --holds 0.8 --abandoned-holds 0.8 --hold-ttl 1s --refunds 0.5 --partial-refunds 0.5 --cards 0.3 "
                 "--replays 0.1 --timeout 60s --skip-audit")
        self.bench = subprocess.Popen([self.environment.binary, "bench", "--config", self.cluster.config_directory, *flags.split()],
                                      stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(3)

    def finish_bench(self):
        output = self.bench.communicate(timeout=200)[0]
        if self.bench.returncode != 0:
            self.violations.append("bench: " + output[-3000:])
        exit_status, output = self.cluster.run_command("audit")
        if exit_status != 0:
            self.violations.append(output[:2000])

    def restore_point(self, *arguments):
        destination = self.start_cluster()
        for command in (["restore", *arguments], ["audit"]):
            exit_status, output = destination.run_command(*command)
            if exit_status != 0:
                self.violations.append(f"{command}: {output[-2000:]}")
        time.sleep(3)
        if active := [hold for hold in destination.list_rows("/v1/holds") if hold["status"] == "active"]:
            self.violations.append(f"{len(active)} holds are still active after the restore, such as {active[0]}")
        return destination

    def run_backups(self):
        def add_points():
            for _ in range(6):
                self.cluster.require_command("backup", "--out", self.backup_directory)
                time.sleep(0.5)

        self.run_with_faults(self.cluster, add_points)
        self.finish_bench()
        point_ids = re.findall(r"^(\S+)\s.*(?:included|latest)", self.environment.require_tool("list-backups", "--from", self.backup_directory), re.MULTILINE)
        kept = self.random.sample(point_ids, 2)
        self.environment.require_tool("prune-backups", "--from", self.backup_directory, *(point_id for point_id in point_ids if point_id not in kept))
        for point_id in kept:
            destination = self.restore_point("--from", self.backup_directory, "--point", point_id)
            destination.kill_nodes(destination.nodes)

    def run_audits(self):
        def repeat_audit():
            while self.bench.poll() is None:
                exit_status, output = self.cluster.run_command("audit")
                if exit_status != 0:
                    self.violations.append(output[:2000])

        self.run_with_faults(self.cluster, repeat_audit)
        self.finish_bench()

    def run_stop(self):
        for _ in range(3):
            self.cluster.require_command("stop-writes")
            if "true" not in re.search(r'"exact": *(\w+)', self.cluster.require_command("audit", "--json"))[1]:
                self.violations.append("the audit of a cluster with stopped writes is inexact")
            self.cluster.require_command("resume-writes")
            time.sleep(1)
        self.finish_bench()

    def run_resize(self):
        for role in self.random.choice(("o", "o", "op")):
            self.node_counts[role] = 15 - self.node_counts[role]
        arguments = ["resize", "--order-nodes", str(self.node_counts["o"]), "--payment-nodes", str(self.node_counts["p"])]
        self.run_with_faults(self.cluster, lambda: self.cluster.run_command(*arguments))
        self.cluster.require_health()
        self.cluster.require_command(*arguments)  # The first run is refused if a node is down just then.
        self.finish_bench()

    def run_move(self):
        cluster, destination = self.cluster, self.start_cluster()
        cluster.require_command("stop-writes")
        cluster.require_command("backup", "--out", self.backup_directory)
        orders = sorted(cluster.list_rows("/v1/orders"), key=lambda order: order["order_id"])
        exit_status, output = destination.run_command("restore", "--from", self.backup_directory, "--retire", cluster.config_directory)
        self.bench.kill()
        self.bench.wait()
        if exit_status != 0 or orders != sorted(destination.list_rows("/v1/orders"), key=lambda order: order["order_id"]):
            self.violations.append("the move has failed, or changed the orders: " + output)
        cluster.kill_nodes(cluster.nodes)
        self.select_cluster(destination)

    def run_salvage(self):
        cluster = self.cluster
        if self.random.random() < 0.7:
            cluster.run_command("fault", "partition", self.random.choice([*set(cluster.get_leaders().values()), "zone:a"]))
        time.sleep(1 + self.random.random() * 2)
        cluster.kill_nodes(cluster.nodes)
        self.bench.kill()
        self.bench.wait()
        output_directory = self.environment.create_path("salvaged")
        self.environment.require_tool("salvage", "--from", *self.dump_members(cluster.nodes), "--out", output_directory)
        with open(os.path.join(output_directory, "corrections.jsonl")) as file:
            corrections = [json.loads(line) for line in file]
        print(" ", dict(collections.Counter(correction["kind"] for correction in corrections)))
        self.violations += [f"salvage: {correction}" for correction in corrections if correction["kind"] not in EXPECTED_CORRECTIONS]
        self.select_cluster(self.restore_point("--from", output_directory))


def find_violation(environment, is_control):
    sequence = SaleSequence(environment, int(os.environ.get("SEED", "1")))
    try:
        for name in os.environ.get("STEPS", STEPS).split(","):
            started_at = time.monotonic()
            if name == "resize":
                sequence.add_spares()
            sequence.start_bench()
            sequence.finish_bench() if is_control else getattr(sequence, "run_" + name)()
            print(f"step {name}: {time.monotonic() - started_at:.0f} s", flush=True)
            if sequence.violations:
                return f"{len(sequence.violations)} violations after {name}:\n" + "\n".join(sequence.violations[:12])
            sequence.cluster.require_health()
    finally:
        if sequence.bench:
            sequence.bench.kill()
    return None


if __name__ == "__main__":
    run_case(find_violation)
