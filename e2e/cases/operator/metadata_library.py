"""Clusters with a gateway, and reads of the topology, for the cases about the metadata group."""
import os

from cluster_library import Cluster

GATEWAY = "g12"


class GatewayCluster(Cluster):
    """Also has GATEWAY, in zone a. node_binaries overrides the binary of a node."""

    def __init__(self, *arguments):
        self.node_binaries = {}
        super().__init__(*arguments)

    def write_topology(self, text, nodes):
        path = super().write_topology(text, nodes)
        if GATEWAY not in self.nodes:
            port, self.nodes = self.get_api_port(GATEWAY), self.nodes + [GATEWAY]
            with open(path, "a") as file:
                file.write(f'[[nodes]]\nname = "{GATEWAY}"\nrole = "gateway"\nzone = "a"\npeer_address = "127.0.0.1:{port - 1}"\napi_address = "127.0.0.1:{port}"\n')
        return path

    def start_nodes(self, nodes):
        binary = self.binary
        for node in nodes:
            self.binary = self.node_binaries.get(node, binary)
            super().start_nodes([node])
        self.binary = binary


def get_topology(cluster, node):
    return cluster.send_request(node, "GET", "/v1/topology", timeout=2)[1]


def list_groups(cluster, node, state):
    return [group["name"] for group in get_topology(cluster, node).get("groups", []) if group.get("state") == state]


def read_log(cluster, node):
    with open(os.path.join(cluster.directory, node + ".log"), errors="replace") as file:
        return file.read()
