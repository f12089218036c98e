"""Each order node has its own core, and a load spreads the groups. Three leaders in turn get a slow network or disk, and must lose their groups.

The control has no fault. RATE must be high enough to spread the groups. The case needs seven idle cores. --without-member kills order-5 once the groups are spread.
"""
import os
import re
import sys
import time

from clients_library import IS_CONTROL, Cluster, Environment, run_case, wait_until

MAX_REPLACEMENT_SECONDS = 6


def list_led_groups(cluster: Cluster, name: str) -> list[str]:
    metrics = cluster.send_request(cluster.get_url(name), "GET", "/metrics")[1]
    return re.findall(r'group_state\{[^}]*group="((?:order|inventory)[^"]+)"[^}]*state="leader"[^}]*\} 1', metrics)


def check_leaders(environment: Environment) -> tuple[bool, str]:
    cores, cluster = sorted(os.sched_getaffinity(0)), Cluster(environment, has_tls=False)
    for index, name in enumerate(cluster.ports):
        os.sched_setaffinity(0, [cores[min(index, 5)]])
        cluster.start_nodes([name])
    os.sched_setaffinity(0, cores[6:])
    cluster.require_command("bootstrap")
    cluster.require_command("status", "--wait", "60s")
    flags = ["bench", "--allow-test-orders", "--prefix", "spread", "--accounts", "50000", "--skus", "5000"]
    cluster.require_command(*flags, "--duration", "0")
    bench = environment.start_process("bench", environment.binary, *flags, "--config", cluster.config, "--skip-load",
                                      "--rate", os.environ.get("RATE", "30000"), "--duration", "30s")
    names, violations = [f"order-{number}" for number in range(1, 6)], []
    try:
        wait_until("spread groups", lambda: sum(bool(list_led_groups(cluster, name)) for name in names) > 2, 15)
        if "--without-member" in sys.argv:
            cluster.processes[names.pop()].kill()
        for fault in [] if IS_CONTROL else ["--delay=80ms", "--loss=10", "--iops=100"]:
            time.sleep(3)
            groups = {name: list_led_groups(cluster, name) for name in names}
            leader = max(names, key=lambda name: len(groups[name]))
            cluster.require_command("fault", "slow", leader, fault)
            start = time.monotonic()
            while (remaining := list_led_groups(cluster, leader)) and time.monotonic() - start < MAX_REPLACEMENT_SECONDS:
                time.sleep(0.1)
            print(f"{fault} {groups}: {leader} leads {remaining} after {time.monotonic() - start:.1f} s", flush=True)
            if remaining:
                violations.append(f"{leader} still leads {remaining} with {fault}")
            cluster.require_command("fault", "heal")
            time.sleep(3)
        bench.wait(120)
    finally:
        print({name: list_led_groups(cluster, name) for name in names})
        print(environment.read_log("bench"))
    return bool(violations or bench.returncode), f"{violations}; bench exited with {bench.returncode}"


run_case(check_leaders)
