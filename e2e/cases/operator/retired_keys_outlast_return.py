"""After a return to earlier disks, retired-keys.toml locks commands out of a healthy leader for good.

Ten spares are added after the copy, one replaces o1, and all are stopped for the return. They still count as sources of the
topology, so the members' answers are no majority. With API TLS, settings and haproxy fail too.
--control deletes retired-keys.toml after the return.
"""
import os
import shutil
import signal
import tomllib

from cluster_library import Cluster, require_condition, run_case, wait_until


def read_retired_keys(cluster):
    cluster.run_command("status")
    with open(os.path.join(cluster.config_directory, "retired-keys.toml"), "rb") as file:
        return tomllib.load(file).get("generations", {})


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.require_health()
    members, data_directory, copy_directory = cluster.nodes, os.path.join(cluster.directory, "data"), environment.create_path("copy")
    cluster.kill_nodes(members, signal.SIGTERM)
    shutil.copytree(data_directory, copy_directory)
    cluster.start_nodes(members)
    cluster.require_health()
    cluster.add_spares([f"{prefix}{number}" for prefix in "op" for number in range(6, 11)])
    cluster.require_command("settings", "dead_node_timeout=10s")
    cluster.kill_nodes(["o1"])
    require_condition(wait_until(lambda: "o1" in read_retired_keys(cluster), 120, 2), "no spare has replaced o1")
    cluster.power_off_nodes(cluster.nodes)
    shutil.rmtree(data_directory)
    shutil.copytree(copy_directory, data_directory)
    cluster.start_nodes(members)
    require_condition(wait_until(lambda: cluster.get_leaders().get("order-0") == "o1", 60, 0.5), "o1 does not lead after the return")
    cluster.require_request("GET", "/v1/skus")
    if is_control:
        os.remove(os.path.join(cluster.config_directory, "retired-keys.toml"))
    wait_until(lambda: "o1" not in read_retired_keys(cluster), 20, 1)  # Restarted nodes need some seconds for the topology.
    exit_status, output = cluster.run_command("status")
    print(output)
    return "according to retired-keys.toml" in output and f"all ten members serve, but status refuses o1, and exited with {exit_status}"


run_case(find_violation)
