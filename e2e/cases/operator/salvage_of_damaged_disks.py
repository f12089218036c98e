"""Salvages a cluster whose most advanced disks all have damaged stores, beside one intact disk per database that lags by a few seconds.

The intact disk has every row of the last checkpoint, and the others' logs have every later write, so the result must equal the model.
Those later writes exclude creations and patches unless ALL_WRITES=1, because a dump drops them in a damaged key range.
SEED selects the layout and the damage, and ROUND_COUNT the number of salvages (2). --control damages nothing. It uses 150 ports.
"""
import collections
import functools
import glob
import json
import os
import time

from cluster_library import run_case, run_tool
from history_checker import Client
from operator_sequences import Sequence

CHECKPOINT_SECONDS = 17


def damage_store(cluster, node, generator):
    for path in glob.glob(os.path.join(cluster.get_data_directory(node), "state", "*", "*.sst")):
        if (roll := generator.random()) < 0.1:
            os.remove(path)
        elif roll < 0.6:
            with open(path, "r+b") as file:
                offset = generator.randrange(max(os.path.getsize(path), 1))
                os.pwrite(file.fileno(), bytes(byte ^ 0xFF for byte in os.pread(file.fileno(), 1, offset)), offset)


def build_recorded_write(client):
    while (write := Client.build_write(client)).kind in ("account", "sku", "patch") and not os.environ.get("ALL_WRITES"):
        pass
    return write


def find_violation(environment, is_control):
    sequence = Sequence(environment, int(os.environ.get("SEED", "1")))
    load, generator = sequence.load, sequence.random
    for _ in range(int(os.environ.get("ROUND_COUNT", "2"))):
        cluster = sequence.cluster
        load.is_running.set()
        time.sleep(6)
        load.pause_clients()
        time.sleep(CHECKPOINT_SECONDS)
        intact = [role + generator.choice("12345") for role in "op"]
        cluster.kill_nodes(intact)
        for client in load.clients:
            client.build_write = functools.partial(build_recorded_write, client)
        load.is_running.set()
        time.sleep(3)
        load.pause_clients()
        time.sleep(0.5)
        for client in load.clients:
            del client.build_write
        cluster.kill_nodes(cluster.nodes)
        missing = [role + number for role in "op" for number in generator.sample("12345", 3) if role + number not in intact]
        nodes = [node for node in cluster.nodes if node not in missing]
        for node in [] if is_control else sorted(set(nodes) - set(intact)):
            damage_store(cluster, node, generator)
        output_directory = environment.create_path("salvaged")
        exit_status, output = run_tool(environment.binary, "salvage", "--from", *cluster.dump_nodes(nodes), "--out", output_directory, "--missing", ",".join(missing))
        if exit_status != 0:
            return "salvage failed: " + output
        with open(os.path.join(output_directory, "corrections.jsonl")) as file:
            print(dict(collections.Counter(json.loads(line)["kind"] for line in file)), output_directory, flush=True)
        destination = sequence.start_cluster()
        destination.require_command("restore", "--from", output_directory)
        sequence.select_cluster(destination, [])
        destination.require_health()
        load.check_state(destination)
        if load.violations:
            return f"{len(load.violations)} violations:\n" + "\n".join(load.violations[:12])
    return None


run_case(find_violation)
