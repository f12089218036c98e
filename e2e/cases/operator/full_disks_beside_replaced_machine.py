"""Replaces p1 while up to three other members have full disks, and then reboots members at random beside the old and the new machine.

Until the end, only the new machine has the new cluster file. Expected: every answer fits the model, and the cluster recovers once all disks have space.
Run it as root under `unshare --mount`, since the disks are tmpfs. SEED selects the sequence, and FULL_COUNT the number of full disks (3).
With an odd SEED, the step "beside the old machine" shows that machine as a member again. --control leaves the disks space until then.
"""
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time

from cluster_library import Cluster, run_case, wait_until
from history_checker import Load
from metadata_library import read_log

NEW_MACHINE = "p6"  # Its ports and directories are those of the new p1.


class ReplacedCluster(Cluster):
    def start_nodes(self, nodes):
        super().start_nodes([node for node in nodes if node != NEW_MACHINE])
        if NEW_MACHINE in nodes:
            with open(os.path.join(self.directory, NEW_MACHINE + ".log"), "ab") as log:
                arguments = ["--name", "p1", "--data", self.get_data_directory(NEW_MACHINE), "--run-dir", self.get_run_directory(NEW_MACHINE)]
                self.processes[NEW_MACHINE] = subprocess.Popen([self.binary, "node", "--config", self.config_directory + "-new", *arguments], stdout=log, stderr=log)


def fill_disk(cluster, node):
    with contextlib.suppress(OSError), open(os.path.join(cluster.get_data_directory(node), "filler"), "ab", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass


def free_disk(cluster, node):
    with contextlib.suppress(FileNotFoundError):
        os.remove(os.path.join(cluster.get_data_directory(node), "filler"))


def find_violation(environment, is_control):
    seed = int(os.environ.get("SEED", "1"))
    generator, cluster = random.Random(seed), ReplacedCluster(environment)
    full_nodes = ["p3", "p4", "p5"][:int(os.environ.get("FULL_COUNT", "3"))]
    cluster.kill_nodes(full_nodes)
    for node in full_nodes:
        os.makedirs(cluster.get_data_directory(node), exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", cluster.get_data_directory(node)], check=True)
    cluster.power_off_nodes(full_nodes)
    cluster.start_nodes(full_nodes)
    load = Load(cluster.bootstrap(), seed, 3)
    load.is_running.set()
    time.sleep(3)
    for node in [] if is_control else full_nodes:
        fill_disk(cluster, node)
    cluster.kill_nodes(["p1"])
    shutil.copytree(cluster.config_directory, cluster.config_directory + "-new")
    port = cluster.get_api_port(NEW_MACHINE)
    environment.require_tool("replace-node", "--config", cluster.config_directory + "-new", "--name", "p1",
                             "--peer-address", f"127.0.0.1:{port - 1}", "--api-address", f"127.0.0.1:{port}")
    if is_isolated := seed % 2:  # Only the full disks learn of the replacement, so their reboots can revive the old machine.
        cluster.kill_nodes(["p2", *cluster.order_nodes])
    cluster.nodes = cluster.nodes + [NEW_MACHINE]
    cluster.start_nodes([NEW_MACHINE])
    time.sleep(6)

    def describe_state(step):
        states = {node: [(replica["state"], replica.get("wait_reason", "")) for replica in cluster.send_request(node, "GET", "/v1/status", timeout=1)[1].get("groups") or []][:1]
                  if process.poll() is None else process.returncode for node, process in sorted(cluster.processes.items()) if node[0] == "p"}
        print(f"{step}: {sum(len(client.writes) for client in load.clients)} writes, {states}")

    describe_state("replaced")
    print("unsaved at", [node for node in full_nodes if "keeping a replacement in memory" in read_log(cluster, node)])
    if is_isolated:
        cluster.power_off_nodes([NEW_MACHINE, *full_nodes])
        for node in full_nodes:
            free_disk(cluster, node)
        cluster.start_nodes(["p1", "p2", *full_nodes, *cluster.order_nodes])
        time.sleep(10)
        describe_state("beside the old machine")
    for _ in range(8):
        nodes = generator.sample([*cluster.payment_nodes, NEW_MACHINE], generator.randint(1, 6))
        generator.choice((cluster.kill_nodes, cluster.power_off_nodes))(nodes)
        for node in full_nodes:
            generator.choice((fill_disk, free_disk))(cluster, node)
        cluster.start_nodes([node for node in [*cluster.payment_nodes, NEW_MACHINE] if node not in cluster.processes and generator.random() < 0.85])
        time.sleep(2 + generator.random() * 4)
        describe_state(f"restarted {nodes}")
    for node in full_nodes:
        free_disk(cluster, node)
    cluster.start_nodes([node for node in cluster.nodes if node not in cluster.processes or cluster.processes[node].poll() is not None])
    if not wait_until(lambda: cluster.processes["p1"].poll() is not None, 15):
        return "the old machine still runs"
    cluster.kill_nodes(["p1"])
    shutil.copytree(cluster.config_directory + "-new", cluster.config_directory, dirs_exist_ok=True)  # A snapshot needs the new address.
    cluster.signal_nodes(cluster.processes, signal.SIGHUP)
    exit_status, output = cluster.run_command("status", "--wait", "60s")
    describe_state("end")
    if exit_status != 0:
        return output
    load.pause_clients()
    load.check_state(cluster)
    return "\n".join(load.violations[:12])


run_case(find_violation)
