"""Three shards of `bench` load 1,000,003 accounts while a leader is paused for 2 s, and a peak follows at once. The control has no pause.

RATE sets the peak. A violation is a failed load or call, a wrong answer or a failed audit.
"""
import os
import subprocess
import time

from case_library import Cluster, run_case


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    command = [str(cluster.binary), "bench", "--config", str(cluster.config_directory), "--prefix", "peak", "--accounts", "1000003", "--skus", "120001"]
    start = time.monotonic()
    loaders = [subprocess.Popen([*command, "--duration", "0", "--skip-audit", "--shard", f"{index}/3"], stdout=subprocess.DEVNULL) for index in range(3)]
    if not is_control:
        time.sleep(1)
        cluster.pause_nodes(["order-1", "payment-1"])
        time.sleep(2)
        cluster.resume_nodes()
    violations = [f"a load exited with {loader.returncode}" for loader in loaders if loader.wait(120)]
    print(f"the load took {time.monotonic() - start:.1f} s", flush=True)
    peak = subprocess.run([*command, "--skip-load", "--rate", os.environ.get("RATE", "15000"), "--duration", "8s"], timeout=120)
    return violations + ([f"the peak exited with {peak.returncode}"] if peak.returncode else [])


run_case(find_violations)
