"""Compares the nodes' peak anonymous memory with LIMIT_MIB through a sale, an empty disk, a backup, a restore and a resize.

Run it under `with_memory_limit.sh LIMIT_MIB`. ACCOUNT_COUNT sets the number of accounts (3 million). It uses 100 ports.
"""
import os
import re
import threading
import time

from cluster_library import Cluster, run_case


def sample_memory(environment, peaks):
    """Raises peaks, which has MiB by node, every 50 ms."""
    while True:
        for node, process in [item for cluster in environment.clusters for item in list(cluster.processes.items())]:
            try:
                with open(f"/proc/{process.pid}/status") as file:
                    peaks[node] = max(peaks.get(node, 0), int(re.search(r"RssAnon:\s*(\d+)", file.read())[1]) >> 10)
            except (OSError, TypeError):  # The process has ended.
                pass
        time.sleep(0.05)


def find_violation(environment, is_control):
    cluster, backup, peaks, violations = Cluster(environment).bootstrap(), environment.create_path("backup"), {}, []
    threading.Thread(target=sample_memory, args=(environment, peaks), daemon=True).start()

    def record_peaks(step):
        print(step, dict(sorted(peaks.items())), flush=True)
        if (peak := max(peaks.values())) > int(os.environ["LIMIT_MIB"]):
            violations.append(f"{peak} MiB during the {step}")
        peaks.clear()

    flags = f"--allow-test-orders --accounts {os.environ.get('ACCOUNT_COUNT', 3000000)} --rate 10000 --batch 200 --batch-delay 10ms --duration 20s --reads 0 --skip-audit"
    cluster.require_command("bench", *flags.split())
    record_peaks("sale")
    cluster.power_off_nodes(["o2", "p2"])
    cluster.erase_disks(["o2", "p2"])
    cluster.start_nodes(["o2", "p2"])
    cluster.require_health()
    record_peaks("recovery")
    cluster.require_command("backup", "--out", backup)
    record_peaks("backup")
    cluster.kill_nodes(cluster.nodes)
    destination = Cluster(environment)
    peaks.clear()
    destination.require_command("restore", "--from", backup)
    record_peaks("restore")
    destination.require_command("audit")
    record_peaks("audit")
    destination.add_spares([f"p{number}" for number in range(6, 11)])
    destination.require_command("resize", "--order-nodes", "5", "--payment-nodes", "10")
    record_peaks("resize")
    return "a node had " + ", ".join(violations) if violations else None


run_case(find_violation)
