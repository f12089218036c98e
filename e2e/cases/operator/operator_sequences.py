"""Runs a random sequence of operator commands and faults under load, and checks every answer and the state after each step.

SEED selects the sequence, STEP_COUNT its length (10), and STEPS a fixed, comma-separated one. With PREVIOUS_BINARY, the first cluster
starts on that release. FULL_BACKUPS=1 gives each backup after a resize a new directory.
--control runs only the load and the checks. It uses 150 ports.
"""
import os
import random
import re
import signal
import threading
import time

from cluster_library import Cluster, run_case, run_tool
from history_checker import Load


class Sequence:
    def __init__(self, environment, seed):
        self.environment, self.random = environment, random.Random(seed)
        self.cluster = self.start_cluster(os.environ.get("PREVIOUS_BINARY"))
        if self.cluster.binary == environment.binary:
            self.cluster.bootstrap()
        self.cluster.require_health()
        self.load = Load(self.cluster, seed, self.random.choice((1, 6, 6)))
        self.load.is_previous_release = self.cluster.binary != environment.binary
        self.select_cluster(self.cluster, [])

    def start_cluster(self, binary=None):
        order_count, payment_count = self.random.choice(((1, 1), (2, 1), (2, 2), (3, 2), (2, 4), (4, 4)))
        return Cluster(self.environment, f"order_groups = {order_count}\npayment_groups = {payment_count}\ninventory_groups = {self.random.randint(1, 2)}", binary)

    def select_cluster(self, cluster, ancestors):
        """ancestors has the backup from which cluster was restored, if any."""
        if cluster != self.cluster:
            self.cluster.kill_nodes(self.cluster.nodes)
        self.cluster, self.load.clusters, self.optional_sources = cluster, [cluster], ancestors
        self.backup_directory, self.node_counts = self.environment.create_path("backup"), {"o": 5, "p": 5}
        self.old_payment_sources, self.load.creates_accounts = [], True
        self.old_order_sources, self.old_write_counts = [], []

    def run_with_faults(self, cluster, action):
        """Kills, stops or pauses one node at a time during action."""
        is_finished, generator = threading.Event(), random.Random(self.random.random())

        def inject_faults():
            while not is_finished.wait(generator.random() * 0.5):
                node, signal_number = generator.choice(list(cluster.processes)), generator.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
                if signal_number == signal.SIGSTOP:
                    cluster.signal_nodes([node], signal_number)
                    is_finished.wait(generator.random())
                    cluster.signal_nodes([node], signal.SIGCONT)
                else:
                    cluster.kill_nodes([node], signal_number)
                    cluster.start_nodes([node])
                is_finished.wait(1)

        thread = threading.Thread(target=inject_faults)
        thread.start()
        try:
            return action()
        finally:
            is_finished.set()
            thread.join()

    def select_minority(self):
        """Returns up to two nodes of each role."""
        return [node for role in "op" for node in self.random.sample([node for node in self.cluster.nodes if node[0] == role], self.random.randint(0, 2))]

    def is_member(self, node):
        return int(node[1:]) <= 5 or os.path.exists(os.path.join(self.cluster.get_data_directory(node), "cluster.toml"))

    def dump_members(self, nodes):
        return self.cluster.dump_nodes([node for node in nodes if self.is_member(node)])

    def run_load(self):
        time.sleep(1)

    def run_backup(self):
        if os.environ.get("FULL_BACKUPS") and len(self.cluster.nodes) > 10:
            self.backup_directory = self.environment.create_path("backup")
        self.run_with_faults(self.cluster, lambda: self.cluster.require_command("backup", "--out", self.backup_directory))
        if self.backup_directory not in self.optional_sources:
            self.optional_sources.append(self.backup_directory)

    def run_restore(self):
        started_at = time.monotonic()
        self.run_backup()
        time.sleep(0.3)
        self.load.pause_clients()
        destination = self.start_cluster()
        self.run_with_faults(destination, lambda: destination.require_command("restore", "--from", self.backup_directory))
        self.load.is_previous_release = False
        self.load.truncate_histories(destination, started_at)
        self.select_cluster(destination, [self.backup_directory])

    def run_move(self):
        destination = self.start_cluster()
        self.load.clusters = [self.cluster, destination]
        self.run_backup()
        self.run_with_faults(self.cluster, lambda: self.cluster.require_command("stop-writes"))
        self.run_backup()
        arguments = ["restore", "--from", self.backup_directory, "--retire", self.cluster.config_directory]
        while destination.run_command(*arguments, timeout=self.random.random())[0] is None and self.random.random() < 0.8:
            pass
        exit_status, output = self.run_with_faults(self.random.choice(self.load.clusters), lambda: destination.run_command(*arguments))
        if match := re.search(r"--confirm-disks (\w+)", output):  # See killed_restore_loses_permit.py.
            exit_status, output = destination.run_command(*arguments, "--confirm-disks", match[1])
        if exit_status != 0 and "already finished" not in output:
            self.load.violations.append(f"restore --retire: {output}")
        time.sleep(1)
        self.select_cluster(destination, [self.backup_directory])

    def run_salvage(self):
        cluster, missing = self.cluster, self.select_minority()
        if self.old_order_sources:
            self.load.pause_clients()
            time.sleep(0.5)
            self.load.drop_order_writes(self.old_write_counts)
            missing = [node for node in cluster.nodes if node[0] == "o" or node in missing]
            self.optional_sources, self.old_payment_sources = [], []
        elif self.random.random() < 0.5:  # The last entries are then only on some disks, or their decisions are not delivered.
            cluster.run_command("fault", "partition", self.random.choice([*set(cluster.get_leaders().values()), "database:payment", "zone:a"]))
            time.sleep(self.random.random() * 1.5)
        cluster.kill_nodes(cluster.nodes)
        missing = sorted({*missing, *(node for node in cluster.nodes if node[0] == "p" and self.old_payment_sources)})
        sources = self.dump_members([node for node in cluster.nodes if node not in missing]) + self.old_payment_sources + self.old_order_sources
        sources += [path for path in self.optional_sources if self.random.random() < 0.7 and path not in sources]
        self.random.shuffle(sources)
        members = [node for node in missing if self.is_member(node)]
        output_directory = self.environment.create_path("salvaged")
        arguments = ["salvage", "--from", *sources, "--out", output_directory, *(["--missing", ",".join(members)] if members else [])]
        exit_status, output = run_tool(self.environment.binary, *arguments)
        if match := re.search(r"give up the others with --missing (\S+)", output):  # Members of a resize that have not started yet.
            exit_status, output = run_tool(self.environment.binary, *arguments, "--missing", match[1])
        print(f"  missing {missing}, other sources {[os.path.basename(path) for path in sources if path in self.optional_sources]}")
        if exit_status != 0:
            self.load.violations.append(f"{arguments}: {output}")
            return
        destination = self.start_cluster()
        self.load.clusters, self.load.is_previous_release = [destination], False
        destination.require_command("restore", "--from", output_directory)
        self.select_cluster(destination, [output_directory])

    def run_dump(self):
        """Keeps dumps of old disks for a later salvage."""
        nodes = self.select_minority()
        self.cluster.kill_nodes(nodes)
        self.optional_sources += self.dump_members(nodes)
        self.cluster.start_nodes(nodes)

    def run_payment_copy(self):
        """The next salvage has only this state of the payment database. It must derive all later writes, which exclude creations of accounts."""
        self.load.creates_accounts = False
        self.load.pause_clients()
        time.sleep(0.5)
        self.load.is_running.set()
        if self.random.random() < 0.5:
            self.run_backup()
            self.old_payment_sources = [self.backup_directory]
        else:
            nodes = [node for node in self.cluster.processes if node[0] == "p"]
            self.cluster.kill_nodes(nodes)
            self.old_payment_sources = self.dump_members(nodes)
            self.cluster.start_nodes(nodes)

    def run_order_copy(self):
        """The next salvage has only this state of the order nodes, and must recover the later transfers from the payment nodes."""
        self.load.pause_clients()
        self.load.read_snapshot(self.cluster)
        self.old_write_counts = [len(client.writes) for client in self.load.clients]
        if self.random.random() < 0.5:
            self.old_order_sources = [self.environment.create_path("backup")]
            self.cluster.require_command("backup", "--out", self.old_order_sources[0])
        else:
            nodes = [node for node in self.cluster.processes if node[0] == "o"]
            self.cluster.kill_nodes(nodes)
            self.old_order_sources = self.dump_members(nodes)
            self.cluster.start_nodes(nodes)

    def add_spares(self):
        if len(self.cluster.nodes) == 10:
            self.cluster.add_spares([f"{role}{number}" for role in "op" for number in range(6, 11)])

    def run_replacement(self):
        """A further spare replaces o1 or p1, whose disk a later salvage may get."""
        cluster, role = self.cluster, self.random.choice("op")
        self.add_spares()
        if role + "1" not in cluster.nodes:
            return
        cluster.add_spares([role + "11"])
        cluster.require_command("settings", "dead_node_timeout=10s")
        cluster.kill_nodes([role + "1"])
        cluster.nodes = [node for node in cluster.nodes if node != role + "1"]
        self.optional_sources += cluster.dump_nodes([role + "1"])
        cluster.require_health()
        cluster.require_command("settings", "dead_node_timeout=5m")

    def run_majority_recovery(self):
        """Gives up three idle members, so that the groups skip terms but lose no write."""
        cluster, role, was_running = self.cluster, self.random.choice("op"), self.load.is_running.is_set()
        lost = [role + str(number) for number in self.random.sample((2, 3, 4, 5), 3)]
        self.load.pause_clients()
        self.load.read_snapshot(cluster)
        time.sleep(1)
        cluster.power_off_nodes(lost)
        self.optional_sources += cluster.dump_nodes(lost)
        cluster.erase_disks(lost)
        cluster.start_nodes(lost)
        if was_running:
            self.load.is_running.set()
        cluster.require_command("recover-quorum", "--lost", ",".join(lost), "--accept-data-loss")
        self.run_backup()

    def run_resize(self):
        cluster = self.cluster
        self.add_spares()
        cluster.require_command("settings", "retired_group_retention=" + self.random.choice(("1h", "1h", "10s")))
        for role in self.random.choice(("o", "p", "op")):
            self.node_counts[role] = 15 - self.node_counts[role]
        arguments = ["resize", "--order-nodes", str(self.node_counts["o"]), "--payment-nodes", str(self.node_counts["p"])]
        if self.random.random() < 0.4:  # The next command then overlaps the resize.
            cluster.run_command(*arguments, timeout=1 + self.random.random() * 8)
            name = self.random.choice(("backup", "salvage", "move", "restore", "cancellation", "payment_copy"))
            print(f"  {name} during {arguments}")
            getattr(self, "run_" + name)()
        if cluster == self.cluster and not self.load.violations:
            print(" ", arguments, cluster.run_command(*arguments)[1][-120:].replace("\n", " "))

    def run_cancellation(self):
        self.cluster.run_command("resize", "--cancel")
        self.run_backup()

    def run_recovery(self):
        """On the previous release, this is an upgrade beside dead machines."""
        cluster, lost = self.cluster, [node for node in self.select_minority() if int(node[1:]) <= 5] or ["o2"]
        cluster.power_off_nodes(cluster.nodes)
        cluster.binary, self.load.is_previous_release = self.environment.binary, False
        cluster.start_nodes([node for node in cluster.nodes if node not in lost])
        cluster.require_command("recover-quorum", "--lost", ",".join(lost), "--accept-data-loss")
        self.run_load()
        self.optional_sources += cluster.dump_nodes(lost)
        cluster.require_command("backup", "--out", self.backup_directory)
        cluster.erase_disks(lost)
        cluster.start_nodes(lost)

    def run_upgrade(self):
        self.cluster.kill_nodes(self.cluster.nodes, self.random.choice((signal.SIGKILL, signal.SIGTERM)))
        self.cluster.binary, self.load.is_previous_release = self.environment.binary, False
        self.cluster.start_nodes(self.cluster.nodes)

    def run_previous_move(self):
        """Moves to another cluster of the previous release, with that release's commands."""
        self.cluster.require_command("stop-writes")
        self.cluster.require_command("backup", "--out", self.backup_directory)
        destination = self.start_cluster(self.cluster.binary)
        destination.require_health()
        destination.require_command("restore", "--from", self.backup_directory)
        self.select_cluster(destination, [self.backup_directory])

    def select_step(self):
        if self.load.is_previous_release:
            return self.random.choice(("backup", "dump", "payment_copy", "payment_copy", "upgrade", "upgrade", "upgrade", "salvage", "restore", "recovery", "previous_move"))
        return self.random.choice(("backup", "dump", "restore", "move", "salvage", "salvage", "resize", "resize", "resize", "recovery", "majority_recovery", "majority_recovery",
                                   "replacement", "payment_copy", "payment_copy", "order_copy"))


def find_violation(environment, is_control):
    sequence = Sequence(environment, int(os.environ.get("SEED", "1")))
    load = sequence.load
    for name in os.environ["STEPS"].split(",") if "STEPS" in os.environ else [None] * int(os.environ.get("STEP_COUNT", "10")):
        name, started_at = "load" if is_control else name or sequence.select_step(), time.monotonic()
        if not load.clients[0].writes or sequence.random.random() < 0.75:  # The other steps run on an idle cluster.
            load.is_running.set()
            time.sleep(1.5)
        getattr(sequence, "run_" + name)()
        if not load.violations:
            sequence.cluster.require_health()
            load.pause_clients()
        if not load.violations:
            load.check_state(sequence.cluster)
        print(f"step {name}: {time.monotonic() - started_at:.0f} s, {sum(len(client.writes) for client in load.clients)} writes, {load.replay_count} replays", flush=True)
        if load.violations:
            return f"{len(load.violations)} violations after {name}:\n" + "\n".join(load.violations[:12])
    return None


if __name__ == "__main__":
    run_case(find_violation)
