"""Removes LOST_COUNT (5) stores of the metadata group during a resize and after a replacement, under load, and reboots those nodes.

Expected: the resize ends, the replaced machine stays retired, settings stay, and every answer fits the model.
"""
import concurrent.futures
import glob
import os
import shutil
import time

from cluster_library import Cluster, require_condition, run_case, wait_until
from history_checker import Load
from metadata_library import get_topology, list_groups


def find_violation(environment, is_control):
    cluster, started_at = Cluster(environment, "order_groups = 2\npayment_groups = 2").bootstrap(), time.monotonic()
    load = Load(cluster, 1, 2)
    load.is_running.set()
    cluster.add_spares(["p11"])
    cluster.require_command("settings", "dead_node_timeout=10s")
    cluster.kill_nodes(["p1"])
    cluster.nodes = [node for node in cluster.nodes if node != "p1"]
    cluster.require_health()
    cluster.add_spares([f"p{number}" for number in range(6, 11)])
    while time.monotonic() - started_at < 65:  # The log drops its first entries at a check every 30 s.
        cluster.require_command("settings", f"dead_node_timeout={int(time.monotonic() - started_at) + 600}s")
        time.sleep(1)
    settings = get_topology(cluster, "o1")["settings"]
    resize = concurrent.futures.ThreadPoolExecutor().submit(cluster.run_command, "resize", "--order-nodes", "5", "--payment-nodes", "10")
    require_condition(wait_until(lambda: list_groups(cluster, "o1", "importing"), 30, 0.02), "the resize did not start")
    cluster.power_off_nodes(cluster.order_nodes)
    for node in cluster.order_nodes[:int(os.environ.get("LOST_COUNT", "5"))]:
        (path,) = glob.glob(os.path.join(cluster.get_data_directory(node), "state", "*metadata*"))
        shutil.rmtree(path)
    cluster.start_nodes([*cluster.order_nodes, "p1"])
    started_at = time.monotonic()
    print("resize:", resize.result()[0], f"after {time.monotonic() - started_at:.0f} s; p1:", cluster.processes["p1"].poll())
    cluster.kill_nodes(["p1"])
    exit_status, output = cluster.run_command("status", "--wait", "90s")
    print(f"status: {exit_status} after {time.monotonic() - started_at:.0f} s")
    if exit_status != 0 or resize.result()[0] != 0 or get_topology(cluster, "o1")["settings"] != settings:
        return output + resize.result()[1][-500:]
    if not wait_until(lambda: cluster.run_command("settings", "dead_node_timeout=2h")[0] == 0, 95):
        return "the metadata group has no leader:\n" + cluster.run_command("status")[1]
    print(f"settings: 0 after {time.monotonic() - started_at:.0f} s")
    load.pause_clients()
    load.check_state(cluster)
    return "\n".join(load.violations[:12])


run_case(find_violation)
