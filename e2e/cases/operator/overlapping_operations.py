"""Runs two of the manual's procedures at the same time, with commands and nodes of both releases, and checks the clients' histories.

PREVIOUS_BINARY is a build of 67b5aa4f. SEED and STEP_COUNT are as in operator_sequences.py. STEPS fixes the pairs, as in roll+resize,finalize+backup.
A thread restarts the nodes that exit, as the systemd unit does. It uses 150 ports.
"""
import glob
import os
import random
import signal
import threading
import time

from cluster_library import run_case, run_tool
from mixed_release_sequences import Consumer, MixedSequence, PREVIOUS_BINARY, SALE_FLAGS, check_consumers

RESTARTING_PROCEDURES = ("roll", "roll", "key_rotation", "key_rotation", "finalize", "replacement", "empty_disk", "manual_replacement", "late_replacement", "damage")
OTHER_PROCEDURES = ("resize", "resize", "resize", "backup", "token_rotation", "stopped_writes", "deletion", "audit", "sale", "cancelled_resize")
RETIRED_EXIT_STATUS = 3


class OverlappingSequence(MixedSequence):
    def __init__(self, environment, seed):
        super().__init__(environment, seed)
        self.process_lock, self.is_finalized = threading.RLock(), False
        threading.Thread(target=self.supervise_nodes, daemon=True).start()

    def supervise_nodes(self):
        while not self.environment.is_closed:
            with self.process_lock:
                cluster = self.cluster
                for node, process in list(cluster.processes.items()):
                    if process.poll() is not None and not self.environment.is_closed:
                        print(f"  {node} exited with {process.returncode}", flush=True)
                        if process.returncode == RETIRED_EXIT_STATUS:
                            self.load.violations.append(f"{node} exited as retired")
                            return
                        cluster.start_nodes([node])
            time.sleep(1)

    def run_any_release(self, command, *arguments, timeout=90):
        """Prints a failure, which is a lead and no violation."""
        binary = self.environment.binary if self.cluster.is_finalized or random.random() < 0.5 else PREVIOUS_BINARY
        exit_status, output = run_tool(binary, command, "--config", self.cluster.config_directory, *arguments, timeout=timeout)
        if exit_status != 0:
            print(f"  FAILED {os.path.basename(binary)} {command} {arguments}: {exit_status}: {output[-500:]}", flush=True)
        return exit_status

    def restart_in_order(self, nodes):
        cluster, restarted = self.cluster, []
        for remainders in ((1, 2), (3, 4), (0,)):
            if not (zone_nodes := [node for node in nodes if int(node[1:]) % 5 in remainders]):
                continue
            cluster.require_command("status", "--wait", "90s", "--can-stop", ",".join(zone_nodes), "--require-up", ",".join(restarted))
            with self.process_lock:
                cluster.kill_nodes(zone_nodes, signal.SIGTERM)
                cluster.start_nodes(zone_nodes)
            restarted += zone_nodes

    def run_roll(self):
        time.sleep(random.random() * 3)
        self.cluster.upgraded_share = self.random.choice((0, 0.5, 1))
        self.restart_in_order(self.cluster.nodes)

    def run_finalize(self):
        self.cluster.is_finalized = True
        self.restart_in_order([node for node in self.cluster.nodes if self.cluster.node_binaries[node] == PREVIOUS_BINARY])
        time.sleep(random.random() * 4)
        self.is_finalized = self.run_any_release("finalize-upgrade") == 0

    def run_key_rotation(self):
        for node in self.random.sample(self.cluster.nodes, 2) + [node for node in self.cluster.nodes if node[1:] == "11"]:
            process = self.cluster.processes[node]
            time.sleep(random.random() * 3)
            self.replace_key(node)
            process.wait(30)
            self.cluster.require_command("status", "--wait", "90s")

    def replace_key(self, node):
        port = self.cluster.get_api_port(node)
        self.run_any_release("replace-node", "--name", node, "--peer-address", f"127.0.0.1:{port - 1}", "--api-address", f"127.0.0.1:{port}")
        self.distribute_files()

    def run_manual_replacement(self):
        """It prefers a spare that has replaced a member."""
        for node in [node for node in self.cluster.nodes if node[1:] == "11"] + self.random.sample(self.cluster.nodes, 1):
            time.sleep(random.random() * 4)
            with self.process_lock:
                self.cluster.power_off_nodes([node])
                self.cluster.erase_disks([node])
                self.replace_key(node)
                self.cluster.start_nodes([node])
            self.cluster.require_command("status", "--wait", "90s")

    def run_late_replacement(self):
        """replace-node names a machine that a spare has already replaced."""
        for node in {"o1", "o6", "p1", "p6"} - set(self.cluster.nodes):
            self.replace_key(node)
            time.sleep(5)

    def distribute_files(self):
        with self.process_lock:
            for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
                self.cluster.export_node(node)
                if node in self.cluster.processes:
                    run_tool(self.cluster.node_binaries[node], "reload", "--pid", str(self.cluster.processes[node].pid), timeout=10)

    def run_token_rotation(self):
        for flags in ([], ["--finish"]):
            self.run_any_release("rotate-token", "admin", *flags)
            self.distribute_files()
            with open(os.path.join(self.cluster.config_directory, "admin.token")) as file:
                self.cluster.admin_token = file.read().strip()
            time.sleep(2)

    def run_replacement(self):
        cluster, role = self.cluster, self.random.choice("op")
        dead_node = role + self.random.choice(("1", "6"))
        if role + "11" in cluster.nodes:
            return
        cluster.nodes = cluster.nodes + [role + "11"]
        with self.process_lock:
            self.run_any_release("add-nodes", "--topology", cluster.write_topology("", [role + "11"]))
            cluster.start_nodes([role + "11"])
        self.run_any_release("settings", "dead_node_timeout=10s")
        time.sleep(random.random() * 5)
        with self.process_lock:
            cluster.kill_nodes([dead_node])
            cluster.nodes = [node for node in cluster.nodes if node != dead_node]
        cluster.run_command("remove-nodes", dead_node, timeout=20)
        cluster.require_command("status", "--wait", "90s")
        self.run_any_release("settings", "dead_node_timeout=5m")

    def run_empty_disk(self):
        time.sleep(random.random() * 6)
        with self.process_lock:
            self.run_empty_disks()

    def run_damage(self):
        """Changes one byte in half of the sstables of two members of each database, while those are stopped."""
        nodes = [role + str(number) for role in "op" for number in self.random.sample(range(1, 6), 2) if role + str(number) in self.cluster.nodes]
        with self.process_lock:
            self.cluster.kill_nodes(nodes)
            paths = [path for node in nodes for path in glob.glob(os.path.join(self.cluster.get_data_directory(node), "state", "*", "*.sst"))]
            for path in random.sample(paths, len(paths) // 2):
                with open(path, "r+b") as file:
                    offset = random.randrange(os.path.getsize(path))
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x55]), offset)
            print(f"  damaged {len(paths) // 2} files of {nodes}", flush=True)
            self.cluster.start_nodes(nodes)

    def get_next_sizes(self):
        for role in self.random.choice(("o", "p", "op")):
            self.node_counts[role] = 15 - self.node_counts[role]
        return ["--order-nodes", str(self.node_counts["o"]), "--payment-nodes", str(self.node_counts["p"])]

    def run_resize(self):
        self.run_any_release("settings", "retired_group_retention=" + self.random.choice(("1h", "20s")))
        self.run_any_release("resize", *self.get_next_sizes(), timeout=120)

    def run_cancelled_resize(self):
        self.cluster.run_command("resize", *self.get_next_sizes(), timeout=2 + random.random() * 8)
        self.run_any_release("resize", "--cancel")

    def run_backup(self):
        for _ in range(4):
            self.run_any_release("backup", "--out", self.backup_directory)
            time.sleep(1)
        if "divergent" in (output := run_tool(self.environment.binary, "list-backups", "--from", self.backup_directory)[1]):
            print("  DIVERGENT", output, flush=True)

    def run_stopped_writes(self):
        time.sleep(random.random() * 3)
        self.run_any_release("stop-writes")
        time.sleep(3)
        self.cluster.require_command("resume-writes")

    def run_deletion(self):
        self.run_any_release("settings", "retired_group_retention=1s")
        time.sleep(15)

    def run_audit(self):
        for _ in range(4):
            self.run_any_release("audit")

    def run_sale(self):
        self.run_any_release("bench", *SALE_FLAGS.split())

    def run_pair(self, names):
        errors = []

        def run_procedure(name):
            try:
                getattr(self, "run_" + name)()
            except Exception as error:
                errors.append(f"{name}: {error}"[-3000:])

        threads = [threading.Thread(target=run_procedure, args=(name,)) for name in names]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.load.violations += errors


def find_violation(environment, is_control):
    os.environ["PREVIOUS_BINARY"] = environment.binary  # Sequence then bootstraps the first cluster.
    sequence = OverlappingSequence(environment, int(os.environ.get("SEED", "1")))
    sequence.add_spares()
    load, consumers = sequence.load, [Consumer(sequence, f"{index}/2") for index in range(2)]
    pairs = [[sequence.random.choice(RESTARTING_PROCEDURES), sequence.random.choice(OTHER_PROCEDURES)] for _ in range(int(os.environ.get("STEP_COUNT", "8")))]
    for names in [pair.split("+") for pair in os.environ["STEPS"].split(",")] if "STEPS" in os.environ else pairs:
        print("starting", names, flush=True)
        started_at = time.monotonic()
        load.is_running.set()
        time.sleep(1)
        sequence.run_pair(["load"] if is_control else names)
        if not load.violations:
            sequence.cluster.require_health()
            load.pause_clients()
        if not load.violations:
            load.check_state(sequence.cluster)
            load.violations += check_consumers(consumers, sequence.cluster)
        waits = [write.answered_at - write.sent_at for client in load.clients for write in client.writes if write.sent_at > started_at]
        print(f"step {names}: {time.monotonic() - started_at:.0f} s, {len(waits)} writes, longest {max(waits, default=0):.1f} s, finalized {sequence.is_finalized}", flush=True)
        if load.violations:
            return f"{len(load.violations)} violations after {names}:\n" + "\n".join(load.violations[:12])
    return None


if __name__ == "__main__":
    run_case(find_violation)
