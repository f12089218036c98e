"""Polls /readyz at every node under load, while a minority is killed, paused or cut off. No other node may report a lost majority.

--control injects no fault.
"""
import os
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict

from case_library import Cluster, run_case, wait_until


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--zone-rtt", os.environ.get("ZONE_RTT", "2ms"), "--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    bench = subprocess.Popen([cluster.binary, "bench", "--config", cluster.config_directory, "--rate=1000", "--skus=1000", "--accounts=20000", "--duration=120s", "--skip-audit"],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.exit_stack.callback(bench.wait)
    cluster.exit_stack.callback(bench.kill)
    wait_until("order", lambda: cluster.get_body("/v1/orders?limit=1")["data"], 60)
    samples, is_finished, violations = [], threading.Event(), []

    def poll_node(node: str) -> None:
        while not is_finished.wait(0.05):
            response = cluster.send_once("GET", "/readyz", node=node, timeout=1.5)
            samples.append((node, "isolated" if "no contact" in str(response.body) else response.status))

    def select_nodes(*numbers: int) -> list[str]:
        return [f"{role}-{number}" for role in ("order", "payment") for number in numbers]

    def run_phase(name: str, faulty_nodes: list[str], inject_fault, duration: float) -> None:
        first_index = len(samples)
        if not is_control:
            inject_fault()
        time.sleep(duration)
        cluster.resume_nodes()
        for node in cluster.addresses:
            cluster.send_once("PUT", "/v1/faults", {}, node=node)
        time.sleep(2)
        counts = defaultdict(Counter)
        for node, result in samples[first_index:]:
            counts[node][result] += 1
        print(name, {node: dict(counter) for node, counter in sorted(counts.items()) if set(counter) != {200}}, flush=True)
        violations.extend(f"{name}: {node} was isolated" for node, counter in counts.items() if counter["isolated"] and node not in faulty_nodes)

    def cut_links(first: list[str], second: list[str]) -> None:
        cluster.set_faults(first, drop_to=second, drop_from=second)

    pollers = [cluster.executor.submit(poll_node, node) for node in cluster.addresses]
    cluster.exit_stack.callback(is_finished.set)
    for numbers in ((1, 4), (2, 5), (3,)):
        run_phase(f"pause {numbers}", select_nodes(*numbers), lambda: cluster.pause_nodes(select_nodes(*numbers)), 2)
    run_phase("pause all", [], lambda: cluster.pause_nodes(list(cluster.addresses)), 2)
    run_phase("stall all disks", [], lambda: cluster.set_faults(list(cluster.addresses), stall_disk=True), 2)
    run_phase("cut 1, 4 from 2, 5", [], lambda: cut_links(select_nodes(1, 4), select_nodes(2, 5)), 3)
    run_phase("cut 1, 2 from 3, 4", [], lambda: cut_links(select_nodes(1, 2), select_nodes(3, 4)), 3)
    run_phase("cut 1 from 2, 3, 4", select_nodes(1), lambda: cut_links(select_nodes(1), select_nodes(2, 3, 4)), 3)
    run_phase("cut 1, 4 from 2, 5 without 3", select_nodes(1, 2, 3, 4, 5), lambda: (cut_links(select_nodes(1, 4), select_nodes(2, 5)), cluster.pause_nodes(select_nodes(3))), 2)
    run_phase("recovered", [], lambda: None, 0)
    run_phase("kill 1, 2", select_nodes(1, 2), lambda: [os.kill(cluster.find_process_id(node), signal.SIGKILL) for node in select_nodes(1, 2)], 3)
    is_finished.set()
    for poller in pollers:
        poller.result()
    return violations


if __name__ == "__main__":
    run_case(find_violations)
