"""Copies data directories and reads replicas' states, for the cases of this directory."""
import os
import shutil
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))


def copy_disks(cluster, nodes):
    """Returns the directory of the copies. The nodes must be stopped or paused."""
    path = cluster.environment.create_path("copy")
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), os.path.join(path, node))
    return path


def restore_disks(cluster, nodes, path):
    """Powers the nodes off, and replaces their disks with the copies in path."""
    cluster.power_off_nodes(nodes)
    cluster.erase_disks(nodes)
    for node in nodes:
        shutil.copytree(os.path.join(path, node), cluster.get_data_directory(node))


def get_replica(cluster, node, group):
    """Returns an empty dictionary if node does not answer."""
    replicas = cluster.send_request(node, "GET", "/v1/status", timeout=2)[1].get("groups") or []
    return next((replica for replica in replicas if replica["group"] == group), {})


def read_log(cluster, node):
    with open(os.path.join(cluster.directory, node + ".log"), errors="replace") as file:
        return file.read()
