"""`bench --http1 --batch` over TLS loses its order leaders by a kill, a pause and a partition. The control has no fault.

RATE and BATCH set the load. A violation is a failed call, a wrong answer or a failed audit.
"""
import os
import signal
import time

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_batches(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.start_cluster()
    flags = ["bench", "--allow-test-orders", "--prefix", "batches", "--accounts", "50000", "--skus", "5000"]
    cluster.require_command(*flags, "--duration", "0")
    bench = environment.start_process("bench", environment.binary, *flags, "--config", cluster.config, "--skip-load", "--http1", "--batch", os.environ.get("BATCH", "100"),
                                      "--rate", os.environ.get("RATE", "8000"), "--duration", "28s")
    start = time.monotonic()
    for index, kind in enumerate([] if IS_CONTROL else ["pause", "partition", "kill"]):
        time.sleep(max(0, start + 4 + 8 * index - time.monotonic()))
        names = ["order-1", "order-2", "payment-1", "payment-2"]
        if kind == "partition":
            cluster.require_command("fault", "partition", *names)
            time.sleep(3)
            cluster.require_command("fault", "heal")
            continue
        for name in names:
            cluster.processes[name].send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        time.sleep(3)
        for name in names:
            cluster.processes[name].send_signal(signal.SIGCONT)
        if kind == "kill":
            cluster.start_nodes(names)
    bench.wait(120)
    print(environment.read_log("bench"))
    return bench.returncode != 0, f"bench exited with {bench.returncode}"


run_case(check_batches)
