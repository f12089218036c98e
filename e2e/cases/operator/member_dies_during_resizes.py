"""Kills one member of each set at a random moment of each resize, under load, and starts it again only after the resize.

Expected: every resize ends, and every answer fits the model. SEED selects the moments, and ROUND_COUNT the number of resizes (4).
With FINALIZE=1 the cluster starts on PREVIOUS_BINARY, a build of 67b5aa4f, and finalize-upgrade runs during the first resize.
With RESTART=1 the members, which can be leaders, lose power or their disks and start again within 2 s.
--control kills no node. It uses 50 ports.
"""
import concurrent.futures
import os
import random
import time

from cluster_library import Cluster, run_case, wait_until
from history_checker import Load


def is_resizing(cluster):
    return any(group.get("state") == "importing" for group in cluster.send_request("o1", "GET", "/v1/topology")[1].get("groups", []))


def find_violation(environment, is_control):
    seed, is_upgrade = int(os.environ.get("SEED", "1")), "FINALIZE" in os.environ
    generator, executor = random.Random(seed), concurrent.futures.ThreadPoolExecutor()
    cluster = Cluster(environment, "order_groups = 2\npayment_groups = 2", os.environ["PREVIOUS_BINARY"] if is_upgrade else None).bootstrap()
    if is_upgrade:
        cluster.binary = environment.binary
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
    cluster.add_spares([f"p{number}" for number in range(6, 11)] if seed % 2 else [f"o{number}" for number in range(6, 11)])
    cluster.require_command("settings", "retired_group_retention=" + generator.choice(("1s", "1h")))
    load = Load(cluster, seed, 3)
    load.is_running.set()
    for index in range(int(os.environ.get("ROUND_COUNT", "4"))):
        counts = ["5", "5"] if index % 2 else ["5", "10"] if seed % 2 else ["10", "5"]
        resize = executor.submit(cluster.run_command, "resize", "--order-nodes", counts[0], "--payment-nodes", counts[1], timeout=100)
        wait_until(lambda: resize.done() or is_resizing(cluster), 30, 0.02)
        started_at, delay, victims = time.monotonic(), generator.random() ** 2 * 6, []
        time.sleep(delay)
        if is_upgrade and index == 0:
            print("finalize-upgrade:", cluster.run_command("finalize-upgrade"), f"at {time.monotonic() - started_at:.1f} s")
        if not is_control:
            victims = [node for node in (f"{role}{generator.randint(1, 5) + offset}" for role in "op" for offset in (0, 5)) if node in cluster.nodes]
            cluster.kill_nodes(victims)
        if "RESTART" in os.environ:
            cluster.power_off_nodes(victims)
            cluster.erase_disks([node for node in victims if generator.random() < 0.4])
            time.sleep(generator.random() * 2)
            cluster.start_nodes(victims)
        exit_status, output = resize.result()
        print(f"{counts}: {victims} killed at {delay:.1f} s, exit status {exit_status} at {time.monotonic() - started_at:.0f} s")
        if exit_status != 0 and "does not answer" not in output:  # A node can be restarting after a deletion.
            return output[-600:] + cluster.run_command("status")[1]
        time.sleep(generator.random() * 5)
        cluster.start_nodes([node for node in victims if node not in cluster.processes])
        time.sleep(3)
        exit_status, output = cluster.run_command("status", "--wait", "60s")
        if exit_status != 0:
            return output
        load.pause_clients()
        load.check_state(cluster)
        print(sum(len(client.writes) for client in load.clients), "writes")
        if load.violations:
            return "\n".join(load.violations[:12])
        load.is_running.set()
        time.sleep(8)
    return None


run_case(find_violation)
