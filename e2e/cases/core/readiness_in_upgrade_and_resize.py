"""Polls /readyz at every node during a rolling upgrade from PREVIOUS_BINARY, a resize from 10 to 20 nodes, and one back.

No node may report a lost majority, and some node must be ready in every half second. --control makes no change.
"""
import os
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from case_library import Cluster, require_true, run_case, wait_until


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    binary, cluster.binary = cluster.binary, Path(os.environ["PREVIOUS_BINARY"])
    cluster.start_nodes("--zone-rtt", "2ms", "--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    samples, is_finished, processes = [], threading.Event(), []

    def poll_node(node: str) -> None:
        while not is_finished.wait(0.05):
            response = cluster.send_once("GET", "/readyz", node=node, timeout=1.5)
            samples.append((time.monotonic(), node, "isolated" if "no contact" in str(response.body) else response.status))

    def start_polling() -> None:
        is_finished.clear()
        cluster.exit_stack.callback(is_finished.set)
        for node in cluster.addresses:
            cluster.executor.submit(poll_node, node)

    def finish_polling(phase: str) -> list[str]:
        is_finished.set()
        time.sleep(2)
        results_by_period = defaultdict(set)
        for sampled_at, _, result in samples:
            results_by_period[int(2 * sampled_at)].add(result)
        print(phase, dict(Counter(result for _, _, result in samples)), flush=True)
        violations = [f"{phase}: {node} was isolated {count} times" for node, count in Counter(node for _, node, result in samples if result == "isolated").items()]
        samples.clear()
        return violations + [f"{phase}: no node was ready for 0.5 s" for results in results_by_period.values() if 200 not in results]

    def run_command(*arguments: str) -> None:
        result = subprocess.run([binary, *arguments, "--config", cluster.config_directory], capture_output=True, text=True, timeout=100)
        require_true(result.returncode == 0, f"{arguments}: {result.stdout[-300:]} {result.stderr[-300:]}")

    start_polling()
    for node in [] if is_control else cluster.addresses:
        process_id = cluster.find_process_id(node)
        arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[1:-1]
        os.kill(process_id, signal.SIGTERM)
        wait_until(f"exit of {node}", lambda: not Path(f"/proc/{process_id}").exists())
        processes.append(subprocess.Popen([binary, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        cluster.exit_stack.callback(processes[-1].wait)
        cluster.exit_stack.callback(processes[-1].kill)
        wait_until(f"vote of {node}", lambda: cluster.send_once("GET", "/readyz?voting=true", node=node).status == 200)
        time.sleep(1)
    violations = finish_polling("upgrade")

    (cluster.directory / "resize").mkdir()
    cluster = Cluster(binary, cluster.directory / "resize", cluster.base_port + 100, cluster.exit_stack)
    cluster.start_nodes("--spare-order-nodes", "5", "--spare-payment-nodes", "5", "--zone-rtt", "2ms")
    run_command("settings", "retired_group_retention=0s")
    start_polling()
    for count in [] if is_control else ["10", "5"]:
        run_command("resize", "--order-nodes", count, "--payment-nodes", count)
        time.sleep(12)
    return violations + finish_polling("resize")


if __name__ == "__main__":
    run_case(find_violations)
