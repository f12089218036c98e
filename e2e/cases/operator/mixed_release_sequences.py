"""Runs the steps of operator_sequences.py on a cluster whose nodes run two releases, and changes those releases between and during the steps.

PREVIOUS_BINARY is a build of 67b5aa4f. SEED, STEP_COUNT and STEPS are as in operator_sequences.py. With CHECK=1, `checkoutdb check` runs
beside each step that keeps the cluster. It uses 150 ports.
"""
import collections
import datetime
import glob
import json
import os
import random
import signal
import subprocess
import threading
import time

from cluster_library import Cluster, UNKNOWN_OUTCOME_STATUSES, require_condition, run_case, wait_until
from operator_sequences import Sequence

PREVIOUS_BINARY = os.environ["PREVIOUS_BINARY"]
STEPS_THAT_KEEP_CLUSTER = ("roll", "roll", "finalization", "finalization", "empty_disks", "reboot", "token_rotation", "key_rotation", "replacement", "plain_resize", "plain_resize",
                           "deletion", "backup")
GATEWAY, CHECKPOINT_SECONDS = "g12", 20
SALE_FLAGS = ("--allow-test-orders --rate 300 --duration 6s --skus 40 --accounts 500 --sale --sellout-skus 12 --sellout-stock 40 --holds 0.7 --abandoned-holds 0.6 "
              "--hold-ttl 1s --refunds 0.5 --partial-refunds 0.5 --cards 0.3")
OTHER_STEPS = ("restore", "move", "salvage", "resize", "dump", "payment_copy", "recovery", "comparison")


class MixedCluster(Cluster):
    """Starts each node from its own export, with a random release until is_finalized is set."""

    def __init__(self, environment, topology_header, generator):
        self.random, self.upgraded_share, self.is_finalized, self.node_binaries = generator, 0, False, {}
        super().__init__(environment, topology_header, PREVIOUS_BINARY)
        self.binary, self.upgraded_share = environment.binary, 0.6

    def write_topology(self, text, nodes):
        path = super().write_topology(text, nodes)
        if len(nodes) == 10 and GATEWAY not in self.nodes:  # Only the first file has the gateway.
            port = self.get_api_port(GATEWAY)
            self.nodes = self.nodes + [GATEWAY]
            with open(path, "a") as file:
                file.write(f'[[nodes]]\nname = "{GATEWAY}"\nrole = "gateway"\nzone = "a"\npeer_address = "127.0.0.1:{port - 1}"\napi_address = "127.0.0.1:{port}"\n')
        return path

    def export_node(self, node):
        self.require_command("export-node", "--name", node, "--out", os.path.join(self.directory, "exports", node))

    def distribute_files(self):
        for node in self.nodes:
            self.export_node(node)
        self.signal_nodes(self.nodes, signal.SIGHUP)

    def start_nodes(self, nodes):
        require_condition(not self.environment.is_closed, f"cannot start {nodes} after the end of the case")
        for node in nodes:
            if node not in self.node_binaries:
                self.export_node(node)
            self.node_binaries[node] = self.environment.binary if self.is_finalized or self.random.random() < self.upgraded_share else PREVIOUS_BINARY
            arguments = [self.node_binaries[node], "node", "--config", os.path.join(self.directory, "exports", node), "--name", node,
                         "--data", self.get_data_directory(node), "--run-dir", self.get_run_directory(node), "--enable-fault-injection"]
            with open(os.path.join(self.directory, node + ".log"), "ab") as log:
                self.processes[node] = subprocess.Popen(arguments, stdout=log, stderr=log)

    def run_command(self, command, *arguments, timeout=150):
        result = super().run_command(command, *arguments, timeout=timeout)
        if result[0] != 0 and timeout == 150:
            print(f"  {command} {arguments}: {result[0]}: {result[1][-400:]}; previous release: {[node for node, path in self.node_binaries.items() if path == PREVIOUS_BINARY]}")
        return result


class Consumer(threading.Thread):
    """Follows one partition of the feed with one cursor per cluster. It prints and retries errors, of which the previous release has known ones."""

    def __init__(self, sequence, partition):
        super().__init__(daemon=True)
        self.sequence, self.partition, self.cluster, self.caught_up_at = sequence, partition, None, 0
        self.start()

    def run(self):
        while True:
            if self.cluster != self.sequence.cluster:
                self.cluster, self.events, query = self.sequence.cluster, [], ""
            node, sent_at = random.choice(self.cluster.nodes), time.monotonic()
            path = f"/v1/events?partition={self.partition}&limit={random.choice((3, 50, 1000))}&wait={random.randint(0, 1)}{query}"
            status_code, page, _ = self.cluster.send_request(node, "GET", path, timeout=3)
            if status_code == 200:
                self.events += page["data"]
                query = "&cursor=" + page["next_cursor"]
                if not page["data"] and not page.get("has_more"):
                    self.caught_up_at = sent_at
            elif status_code not in (401, *UNKNOWN_OUTCOME_STATUSES):
                print(f"  feed {self.partition} at {node} ({os.path.basename(self.cluster.node_binaries.get(node, ''))}): {status_code} {page}", flush=True)
                time.sleep(1)
            time.sleep(0.02)


def group_events(events):
    by_customer = collections.defaultdict(list)
    for event in events:
        by_customer[event["order"]["customer_id"]].append(event)
    return by_customer


def check_consumers(consumers, cluster):
    """Returns the differences between what consumers have received and the whole feed. Requires paused clients."""
    started_at = time.monotonic()
    if not wait_until(lambda: all(consumer.cluster == cluster and consumer.caught_up_at > started_at for consumer in consumers), 40):
        return ["a consumer has not caught up within 40 s"]
    expected, actual = group_events(cluster.list_rows("/v1/events")), group_events(event for consumer in consumers for event in consumer.events)
    return [f"the consumers have {len(actual[customer])} events of {customer}, expected {len(expected[customer])}, or other ones"
            for customer in {*expected, *actual} if expected[customer] != actual[customer]]


class MixedSequence(Sequence):
    def __init__(self, environment, seed):
        self.cluster = None
        super().__init__(environment, seed)

    def start_cluster(self, binary=None):
        order_count, payment_count = self.random.choice(((1, 1), (2, 1), (2, 2), (3, 2), (4, 4)))
        header = f"order_groups = {order_count}\npayment_groups = {payment_count}\ninventory_groups = {self.random.randint(1, 2)}"
        cluster = MixedCluster(self.environment, header, random.Random(self.random.random()))
        nodes = self.random.sample(cluster.nodes, 6)
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
        return cluster

    def add_spares(self):
        if "o6" not in self.cluster.nodes:
            self.cluster.add_spares([f"{role}{number}" for role in "op" for number in range(6, 11)])

    def run_deletion(self):
        self.cluster.require_command("settings", "retired_group_retention=1s")
        self.run_with_faults(self.cluster, lambda: time.sleep(20))

    def run_comparison(self):
        """Compares the dumps of all replicas after a sell-out and a checkpoint, so that each store is the work of its own release."""
        cluster, chunks = self.cluster, collections.defaultdict(dict)
        exit_status, output = cluster.run_command("bench", *SALE_FLAGS.split())
        self.load.pause_clients()
        time.sleep(CHECKPOINT_SECONDS)
        nodes = [node for node in cluster.nodes if self.is_member(node)]
        cluster.kill_nodes(nodes)
        for node, path in zip(nodes, cluster.dump_nodes(nodes)):
            with open(glob.glob(os.path.join(path, "points", "*"))[0]) as file:
                for part in json.load(file)["manifest"]["parts"] or []:
                    chunks[part["group"], part["section"], part["coordinator"]][node] = json.dumps(part["chunks"])
        cluster.start_nodes(nodes)
        self.load.violations += [f"the replicas of the part {key} differ: {values}"[:1500] for key, values in chunks.items() if len(set(values.values())) > 1]
        self.load.violations += [output[-2000:]] if exit_status != 0 else []

    def restart_zones(self, nodes):
        for remainders in ((1, 2), (3, 4), (0,)):
            zone_nodes = [node for node in nodes if int(node[1:]) % 5 in remainders]
            self.cluster.kill_nodes(zone_nodes, self.random.choice((signal.SIGKILL, signal.SIGTERM)))
            self.cluster.start_nodes(zone_nodes)
            self.cluster.require_health()

    def run_roll(self):
        self.cluster.upgraded_share = self.random.choice((0, 0.5, 0.5, 1))
        self.restart_zones(self.cluster.nodes)
        self.cluster.upgraded_share = 0.6

    def run_finalization(self):
        if not self.cluster.is_finalized:
            self.cluster.is_finalized = True
            self.restart_zones([node for node in self.cluster.nodes if self.cluster.node_binaries[node] == PREVIOUS_BINARY])
        isolated = [node for node in self.select_minority()]
        thread = threading.Timer(self.random.random() * 0.1, lambda: self.cluster.signal_nodes(isolated, signal.SIGSTOP))
        thread.start()
        self.cluster.run_command("finalize-upgrade", timeout=4)
        thread.join()
        time.sleep(2)
        self.cluster.signal_nodes(isolated, signal.SIGCONT)
        self.cluster.require_health()
        self.cluster.require_command("finalize-upgrade")

    def run_empty_disks(self):
        nodes = self.select_minority()
        self.cluster.power_off_nodes(nodes)
        self.cluster.erase_disks(nodes)
        self.cluster.start_nodes(nodes)

    def run_reboot(self):
        self.cluster.power_off_nodes(self.cluster.nodes)
        self.cluster.start_nodes(self.cluster.nodes)

    def run_token_rotation(self):
        for flags in ([], ["--finish"]):
            self.environment.require_tool("rotate-token", "admin", "--config", self.cluster.config_directory, *flags)
            self.cluster.distribute_files()
            time.sleep(1)
            with open(os.path.join(self.cluster.config_directory, "admin.token")) as file:
                self.cluster.admin_token = file.read().strip()
            time.sleep(1)

    def run_key_rotation(self):
        cluster = self.cluster
        node = self.random.choice(cluster.nodes)
        port = cluster.get_api_port(node)
        if not cluster.is_finalized and self.random.random() < 0.5:  # Its exports lack generations.pem.
            cluster.binary = PREVIOUS_BINARY
        cluster.require_command("replace-node", "--name", node, "--peer-address", f"127.0.0.1:{port - 1}", "--api-address", f"127.0.0.1:{port}")
        cluster.distribute_files()
        print(f"  {node} exited with {cluster.processes[node].wait(20)} after the rotation by {os.path.basename(cluster.binary)}")
        cluster.binary = self.environment.binary
        cluster.kill_nodes([node])
        cluster.start_nodes([node])

    def run_plain_resize(self):
        self.add_spares()
        self.cluster.require_command("settings", "retired_group_retention=" + self.random.choice(("1h", "10s")))
        for role in self.random.choice(("o", "p", "op")):
            self.node_counts[role] = 15 - self.node_counts[role]
        self.run_with_faults(self.cluster, lambda: self.cluster.run_command("resize", "--order-nodes", str(self.node_counts["o"]), "--payment-nodes", str(self.node_counts["p"])))


def check_timestamps(load):
    """Returns the new writes whose created_at is over 300 ms outside their request."""
    offset, violations = time.time() - time.monotonic(), []
    for write in (write for client in load.clients for write in client.writes if write.kind != "release" and "created_at" in (write.response or {})):
        created_at = datetime.datetime.fromisoformat(write.response["created_at"]).timestamp() - offset
        if not write.sent_at - 0.3 <= created_at <= write.answered_at + 0.3 and not hasattr(write, "is_reported"):
            write.is_reported = True
            violations.append(f"created_at is {created_at - write.sent_at:.2f} s after the start of a {write.kind} of {write.answered_at - write.sent_at:.2f} s")
    return violations


def find_violation(environment, is_control):
    os.environ["PREVIOUS_BINARY"] = environment.binary  # Sequence then bootstraps the first cluster.
    sequence = MixedSequence(environment, int(os.environ.get("SEED", "1")))
    load, consumers = sequence.load, [Consumer(sequence, f"{index}/3") for index in range(3)]
    for name in os.environ["STEPS"].split(",") if "STEPS" in os.environ else [None] * int(os.environ.get("STEP_COUNT", "10")):
        name, started_at = "load" if is_control else name or sequence.random.choice(STEPS_THAT_KEEP_CLUSTER + OTHER_STEPS), time.monotonic()
        print("starting", name, flush=True)
        load.is_running.set()
        checker = None
        if os.environ.get("CHECK") and name in STEPS_THAT_KEEP_CLUSTER and name != "token_rotation":
            checker = subprocess.Popen([environment.binary, "check", "--config", sequence.cluster.config_directory, "--allow-test-orders", "--duration", "10s"],
                                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            time.sleep(1.5)
            getattr(sequence, "run_" + name)()
            if checker and (output := checker.communicate(timeout=150)[0]) and checker.returncode != 0:
                load.violations.append(output[-3000:])
        finally:
            if checker:
                checker.kill()
        if not load.violations:
            sequence.cluster.require_health()
            load.pause_clients()
        if not load.violations:
            load.check_state(sequence.cluster)
            load.violations += check_consumers(consumers, sequence.cluster)
            if violations := check_timestamps(load):
                print(f"  finalized: {sequence.cluster.is_finalized}: {violations[:4]}")
        print(f"step {name}: {time.monotonic() - started_at:.0f} s, {sum(len(client.writes) for client in load.clients)} writes, {load.replay_count} replays", flush=True)
        if load.violations:
            return f"{len(load.violations)} violations after {name}:\n" + "\n".join(load.violations[:12])
    return None


if __name__ == "__main__":
    run_case(find_violation)
