"""A second SIGTERM or SIGINT no longer ends a node at once, as it does in the release 67b5aa4f.

The node's read of cluster.toml blocks, as on an unresponsive network file system; a FIFO stands for that. It gets three signals.
--control leaves the file intact.
"""
import os
import signal
import time

from cluster_library import Cluster, run_case, wait_until

NODE, EXIT_TIMEOUT = "o3", 10


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.kill_nodes(cluster.nodes)
    if not is_control:
        path = os.path.join(cluster.config_directory, "cluster.toml")
        os.remove(path)
        os.mkfifo(path)
    cluster.start_nodes([NODE])
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGTERM):
        time.sleep(1)
        cluster.signal_nodes([NODE], signal_number)
    has_exited = wait_until(lambda: cluster.processes[NODE].poll() is not None, EXIT_TIMEOUT)
    print("exit status", cluster.processes[NODE].poll())
    return None if has_exited else f"{NODE} still runs {EXIT_TIMEOUT} s after the third signal"


if __name__ == "__main__":
    run_case(find_violation)
