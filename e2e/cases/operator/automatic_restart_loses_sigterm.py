"""A node that gets SIGTERM just before it replaces its process for a resize keeps running.

During a resize, each node gets one SIGTERM as soon as its log says "restarting with the groups", and starts again if it has exited.
The window is short, so the case grows and shrinks the cluster up to three times. --control sends the signal once the node has started again.
"""
import os
import signal
import subprocess
import time

from cluster_library import Cluster, require_condition, run_case, wait_until


def signal_restarting_nodes(cluster, resize, is_control):
    """Returns a node that has survived its signal, or None, and the number of signals."""
    descriptors = {node: os.open(os.path.join(cluster.directory, node + ".log"), os.O_RDONLY) for node in cluster.nodes}
    for descriptor in descriptors.values():
        os.lseek(descriptor, 0, os.SEEK_END)
    signal_count, deadline = 0, time.monotonic() + 120
    try:
        while resize.poll() is None and time.monotonic() < deadline:
            for node, descriptor in descriptors.items():
                if b"restarting with the groups" not in (text := os.read(descriptor, 1 << 20)):
                    continue
                if is_control and b"node started" not in text.rpartition(b"restarting with the groups")[2]:
                    require_condition(wait_until(lambda: b"node started" in os.read(descriptor, 1 << 20), 20), f"{node} has not started within 20 s")
                process, signal_count = cluster.processes[node], signal_count + 1
                process.send_signal(signal.SIGTERM)
                if not wait_until(lambda: process.poll() is not None, 15, 0.01):
                    return node, signal_count
                cluster.start_nodes([node])
        return None, signal_count
    finally:
        for descriptor in descriptors.values():
            os.close(descriptor)


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.add_spares([f"{role}{number}" for role in "op" for number in range(6, 11)])
    for node_count in ("10", "5") * (1 if is_control else 3):
        arguments = ["resize", "--config", cluster.config_directory, "--order-nodes", node_count, "--payment-nodes", node_count]
        with subprocess.Popen([environment.binary, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as resize:
            try:
                node, signal_count = signal_restarting_nodes(cluster, resize, is_control)
            finally:
                resize.kill()
        print(f"resize to {node_count} nodes per database: {signal_count} signals")
        if node:
            return f"{node} runs 15 s after its SIGTERM, and answers /healthz with {cluster.send_request(node, 'GET', '/healthz')[0]}"
        cluster.require_command("settings", "retired_group_retention=10s")
        cluster.require_health()
    return None


if __name__ == "__main__":
    run_case(find_violation)
