"""Ten busy nodes share two cores, and all their links get the same delay. No leader is slower than another, so none should be replaced.

The control has no delay. RATE and DELAY override the load and the one-way delay. The load generator needs two further cores.
"""
import os
import re
import subprocess
import time

from case_library import Cluster, require_true, run_case

RATE, DELAY = os.environ.get("RATE", "12000"), os.environ.get("DELAY", "70ms")
FAULT_SECONDS, MAX_ELECTION_COUNT = 25, 10


def sum_terms(cluster: Cluster) -> int:
    terms: dict[str, int] = {}
    for node in cluster.addresses:
        metrics = cluster.get_body("/metrics", node=node)["detail"]
        for group, term in re.findall(r'group_term\{[^}]*group="([^"]+)"[^}]*\} (\d+)', metrics):
            terms[group] = max(terms.get(group, 0), int(term))
    return sum(terms.values())


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cores = sorted(os.sched_getaffinity(0))
    require_true(len(cores) >= 4, f"expected at least 4 cores, got {len(cores)}")
    os.sched_setaffinity(0, cores[:2])
    cluster.start_nodes()
    os.sched_setaffinity(0, cores[2:])
    command = [str(cluster.binary), "bench", "--config", str(cluster.config_directory), "--prefix", "delay", "--accounts", "100000", "--skus", "10000"]
    subprocess.run([*command, "--duration", "0"], check=True, capture_output=True, timeout=120)
    with subprocess.Popen([*command, "--skip-load", "--rate", RATE, "--duration", f"{FAULT_SECONDS + 5}s", "--timeout", "4s"]) as bench:
        time.sleep(5)
        term_sums = [sum_terms(cluster)]
        if not is_control:
            subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, "slow", "all", "--delay", DELAY], check=True, timeout=30)
        for _ in range(FAULT_SECONDS // 5):
            time.sleep(5)
            term_sums.append(sum_terms(cluster))
        bench.wait(180)
    print("sums of the groups' terms, every 5 s:", term_sums)
    election_count = term_sums[-1] - term_sums[0]
    return [f"{election_count} elections in {FAULT_SECONDS} s, expected at most {MAX_ELECTION_COUNT}"] if election_count > MAX_ELECTION_COUNT else []


run_case(find_violations)
