"""Zones b and a are paused in turn for 6 s under load, each once `status --wait` has passed. A failover then takes seconds.

The control waits another 15 s before each pause.
"""
import os
import re
import signal
import subprocess
import time

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case


def signal_nodes(cluster: Cluster, numbers: tuple[int, int], signal_number: int) -> None:
    for role in ("order", "payment"):
        for number in numbers:
            cluster.processes[f"{role}-{number}"].send_signal(signal_number)


def check_failovers(environment: Environment) -> tuple[bool, str]:
    cluster, port = Cluster(environment), environment.base_port + 90
    cluster.start_cluster()
    cluster.start_proxy(port)
    environment.start_process(
        "checker", environment.directory / "clientcheck", "-endpoints", ",".join(cluster.get_url(f"order-{number}") for number in (1, 3, 5)),
        "-proxy", f"http://127.0.0.1:{port}", "-trust", cluster.get_trust_file(), stdin=subprocess.PIPE, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token()})
    time.sleep(3)
    waits = []
    for index, numbers in enumerate([(3, 4), (1, 2)] * 2):
        time.sleep(15 if IS_CONTROL and index > 0 else 0)
        signal_nodes(cluster, numbers, signal.SIGSTOP)
        start_time = time.monotonic()
        while cluster.send_checkout(cluster.get_url("order-5"), f"key-{index}") != 201 and time.monotonic() < start_time + 20:
            time.sleep(0.05)
        waits.append(round(time.monotonic() - start_time, 2))
        time.sleep(max(0, 6 - waits[-1]))
        signal_nodes(cluster, numbers, signal.SIGCONT)
        cluster.require_command("status", "--wait", "60s")
    slow_count = len(re.findall(r"SLOW default-", environment.read_log("checker")))
    return max(waits) > 2, f"seconds from each pause to a commit at a node of zone c: {waits}; calls of the default Go client over 2 s: {slow_count}"


run_case(check_failovers, lambda directory: build_go_package(directory, "e2e/cases/clients/clientcheck"))
