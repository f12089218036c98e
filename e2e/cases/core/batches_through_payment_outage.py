"""`bench --batch` sends through gateways while the payment database has no quorum for 10 s. The control has no outage.

RATE sets the load. A violation is a failed call, a wrong answer or a failed audit.
"""
import os
import re
import subprocess
import time
from pathlib import Path

from case_library import Cluster, run_case


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    command = [str(cluster.binary), "bench", "--config", str(cluster.config_directory), "--prefix", "outage", "--accounts", "50000", "--skus", "5000"]
    subprocess.run([*command, "--duration", "0"], check=True, capture_output=True, timeout=120)
    load_flags = ["--skip-load", "--batch", "200", "--random-nodes", "--targets", "order", "--cards", "0.3", "--rate", os.environ.get("RATE", "25000"), "--duration", "26s"]
    with subprocess.Popen([*command, *load_flags]) as bench:
        time.sleep(4)
        if not is_control:
            cluster.pause_nodes(["payment-1", "payment-2", "payment-3"])
            time.sleep(10)
            cluster.resume_nodes()
        bench.wait(180)
    for node in cluster.addresses:
        print(node, *re.findall(r"VmHWM:\s*(\d+ kB)", Path(f"/proc/{cluster.find_process_id(node)}/status").read_text()), end="; ")
    return [f"bench exited with {bench.returncode}"] if bench.returncode else []


run_case(find_violations)
