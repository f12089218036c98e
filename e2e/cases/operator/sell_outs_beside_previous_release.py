"""Runs core/stockcheck while two order sets change between BINARY_67B5AA4F and this build, node by node. It shows no known bug, and needs Go.

One node is slow, and an order leader is sometimes paused during a restart. --control keeps all nodes on 67b5aa4f.
"""
import os
import random
import shlex
import signal
import subprocess
import time
from pathlib import Path

from cluster_library import Cluster, require_condition, run_case


class TwoSetCluster(Cluster):
    def write_topology(self, text, nodes):
        self.order_nodes += [f"o{number}" for number in range(6, 11)]
        self.nodes = self.order_nodes + self.payment_nodes
        return super().write_topology(text, self.nodes)


def find_violation(environment, is_control):
    previous_binary, program = os.environ["BINARY_67B5AA4F"], environment.create_path("stockcheck")
    subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent.parent / "core" / "stockcheck", check=True)
    cluster = TwoSetCluster(environment, "order_groups = 4\ninventory_groups = 2", previous_binary).bootstrap()
    cluster.require_health()
    addresses = [f"127.0.0.1:{cluster.get_api_port(node)}" for node in cluster.nodes]
    process = subprocess.Popen([program, *shlex.split(os.environ.get("STOCKCHECK_FLAGS", "")), *addresses], env={**os.environ, "CHECKOUTDB_TOKEN": cluster.admin_token})
    restart_count = 0
    try:
        while process.poll() is None:
            leaders = sorted(set(cluster.get_leaders().values()) & set(cluster.order_nodes)) or cluster.order_nodes
            node, other_node = random.choice(leaders), random.choice(leaders)
            paused_nodes = [other_node] if other_node != node and random.random() < 0.5 else []
            cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
            time.sleep(0.1)
            cluster.kill_nodes([node], random.choice([signal.SIGKILL, signal.SIGTERM]))
            cluster.binary = previous_binary if is_control or random.random() < 0.4 else environment.binary
            cluster.start_nodes([node])
            time.sleep(0.7)
            cluster.signal_nodes(paused_nodes, signal.SIGCONT)
            slow_node = random.choice(list(cluster.get_leaders().values()) or [node])
            cluster.send_request(slow_node, "PUT", "/v1/faults", {"delay_ms": random.choice([20, 60])})
            time.sleep(2)
            cluster.send_request(slow_node, "PUT", "/v1/faults", {})
            restart_count += 1
            if ended_nodes := [name for name, node_process in cluster.processes.items() if node_process.poll() is not None]:
                return f"the nodes {ended_nodes} have exited"
    finally:
        process.kill()
    require_condition(process.wait() in (0, 1), f"stockcheck ended with exit status {process.returncode}")
    print(f"{restart_count} restarts")
    exit_status, output = cluster.run_command("audit")
    return "stockcheck has reported a violation" if process.returncode else f"audit failed: {output:.500}" if exit_status else None


run_case(find_violation)
