"""Follows the manual's returns to copies, and its ways out of rolled_back, between the steps of mixed_release_sequences.py.

PREVIOUS_BINARY, SEED and STEPS are as there. It uses 150 ports.
"""
import os
import shutil
import signal
import time

import mixed_release_sequences
from cluster_library import require_condition, run_case, wait_until
from history_checker import Model


class RollbackSequence(mixed_release_sequences.MixedSequence):
    def copy_disks(self, nodes, suffix):
        for path in map(self.cluster.get_data_directory, nodes):
            shutil.rmtree(path + suffix, ignore_errors=True)
            if os.path.exists(path):
                shutil.copytree(path, path + suffix)

    def return_disks(self, nodes, suffix):
        self.cluster.erase_disks(nodes)
        for path in map(self.cluster.get_data_directory, nodes):
            if os.path.exists(path + suffix):
                os.rename(path + suffix, path)

    def roll_back_database(self, role):
        cluster, nodes = self.cluster, [node for node in self.cluster.nodes if node[0] == role]
        cluster.kill_nodes(nodes)
        self.copy_disks(nodes, ".old")
        cluster.start_nodes(nodes)
        cluster.require_health()
        time.sleep(3)
        cluster.power_off_nodes(nodes)
        self.copy_disks(nodes, ".latest")
        self.return_disks(nodes, ".old")
        cluster.start_nodes(nodes)
        require_condition(wait_until(lambda: "rolled_back" in cluster.run_command("status", timeout=30)[1], 30), "status does not report rolled_back")
        time.sleep(self.random.random() * 4)
        return nodes

    def run_latest_disks(self):
        cluster, nodes = self.cluster, self.roll_back_database(self.random.choice("op"))
        self.random.choice((cluster.kill_nodes, cluster.power_off_nodes))(self.random.choice((nodes, cluster.nodes)))
        self.return_disks(nodes, ".latest")
        cluster.erase_disks(self.random.sample(nodes, self.random.randint(0, 2)))
        cluster.start_nodes([node for node in cluster.nodes if node not in cluster.processes])

    def run_rolled_back_salvage(self):
        self.load.creates_accounts = False
        self.load.pause_clients()
        time.sleep(1)
        self.load.is_running.set()
        self.roll_back_database("p")
        self.run_salvage()

    def run_consistent_copy(self):
        """The steps between the copy and the return are given up. Before finalize-upgrade, the previous release may return too."""
        cluster, load = self.cluster, self.load
        load.pause_clients()
        cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
        self.copy_disks(cluster.nodes, ".copy")
        write_counts, was_finalized, node_counts = [len(client.writes) for client in load.clients], cluster.is_finalized, dict(self.node_counts)
        cluster.start_nodes(cluster.nodes)
        load.is_running.set()
        cluster.require_health()
        for name in self.random.sample(("finalization", "plain_resize", "key_rotation", "token_rotation", "backup"), 3):
            print("  giving up", name, flush=True)
            getattr(self, "run_" + name)()
            cluster.require_health()
        load.pause_clients()
        cluster.power_off_nodes(cluster.nodes)
        self.return_disks(cluster.nodes, ".copy")
        cluster.is_finalized, self.node_counts, self.optional_sources = was_finalized, node_counts, []
        self.backup_directory = self.environment.create_path("backup")
        for client, write_count in zip(load.clients, write_counts):
            client.writes = client.writes[:write_count]
            client.model = Model(client.writes)
        cluster.start_nodes(cluster.nodes)

    def add_spares(self):
        """The spares precede every copy."""

    def select_cluster(self, cluster, ancestors):
        super().select_cluster(cluster, ancestors)
        super().add_spares()


if __name__ == "__main__":
    os.environ.setdefault("STEPS", "latest_disks,consistent_copy,finalization,latest_disks,plain_resize,latest_disks,consistent_copy,rolled_back_salvage")
    mixed_release_sequences.MixedSequence = RollbackSequence
    mixed_release_sequences.Consumer = lambda *_: None  # Their cursors would get 410 after each return.
    mixed_release_sequences.check_consumers = lambda *_: []
    run_case(mixed_release_sequences.find_violation)
