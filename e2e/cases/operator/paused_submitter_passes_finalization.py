"""Pauses p1, which submits its set's reports, for about 2 s. Meanwhile p3 restarts on PREVIOUS_BINARY (67b5aa4f), and finalize-upgrade starts.

Expected: finalize-upgrade names p3. --control omits the pause.
"""
import concurrent.futures
import os
import random
import signal
import time

from cluster_library import run_case, wait_until
from metadata_library import GatewayCluster


def find_violation(environment, is_control):
    cluster = GatewayCluster(environment, "", os.environ["PREVIOUS_BINARY"]).bootstrap()
    cluster.binary = environment.binary
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    for attempt in range(20):
        cluster.require_health()
        time.sleep(4)
        cluster.signal_nodes([] if is_control else ["p1"], signal.SIGSTOP)
        time.sleep(random.random())
        cluster.kill_nodes(["p3"])
        cluster.node_binaries["p3"] = os.environ["PREVIOUS_BINARY"]
        cluster.start_nodes(["p3"])
        finalization = concurrent.futures.ThreadPoolExecutor().submit(cluster.run_command, "finalize-upgrade")
        time.sleep(1 + random.random() * 0.7)
        cluster.signal_nodes(["p1"], signal.SIGCONT)
        exit_status, output = finalization.result()
        print(f"attempt {attempt}: {exit_status} {output.strip()}")
        if exit_status == 0 and "version 2" in output:
            wait_until(lambda: cluster.processes["p3"].poll() is not None, 10)
            return f"the upgrade is finalized beside p3 on the previous release, whose exit status is {cluster.processes['p3'].poll()}"
        cluster.kill_nodes(["p3"])
        cluster.node_binaries.clear()
        cluster.start_nodes(["p3"])
    return None


run_case(find_violation)
