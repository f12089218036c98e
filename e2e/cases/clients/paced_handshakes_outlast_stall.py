"""Clients without keep-alive send checkouts over TLS to one node, which pauses for 2 s while the payment nodes become slow.

The control has only the pause. RATE, DELAY and TIMEOUT override the load, the slowness and the clients' timeout.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case, run_program

RATE, DELAY, TIMEOUT = int(os.environ.get("RATE", "400")), os.environ.get("DELAY", "200ms"), os.environ.get("TIMEOUT", "1500ms")
NODE, FAULT_SECOND, PAUSE_SECONDS, END_SECOND = "order-5", 3, 2, 25
# The nodes have this many seconds after the pause to answer in time again.
RECOVERY_SECONDS = 3
# The slow links can cause an election, which takes a few seconds.
MAX_LATE_SECOND_COUNT = 8


def inject_faults(cluster: Cluster) -> None:
    time.sleep(FAULT_SECOND)
    if not IS_CONTROL:
        cluster.require_command("fault", "slow", "database:payment", "--delay", DELAY)
    cluster.processes[NODE].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    cluster.processes[NODE].send_signal(signal.SIGCONT)


def check_recovery(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    for name in cluster.ports:  # The stalls of a shared disk would be further triggers.
        (cluster.directory / name).mkdir()
        run_program("mount", "-t", "tmpfs", "tmpfs", cluster.directory / name)
    cluster.start_cluster()
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_faults, cluster)
        output = run_program(environment.directory / "nokeepalive", "-url", cluster.get_url(NODE), "-trust", cluster.get_trust_file(), "-rate", str(RATE),
                             "-seconds", str(END_SECOND), "-timeout", TIMEOUT, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token("storefront")})
        faults.result()
    commit_counts = [int(line) for line in output.split()]
    late_second_count = sum(count < 0.8 * RATE for count in commit_counts[FAULT_SECOND + PAUSE_SECONDS + RECOVERY_SECONDS:])
    return late_second_count > MAX_LATE_SECOND_COUNT, f"{late_second_count} later seconds had under 80% of {RATE} timely commits: {commit_counts}"


run_case(check_recovery, lambda directory: build_go_package(directory, "e2e/cases/clients/nokeepalive"))
