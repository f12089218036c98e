"""Two members' disks fill or stall under load, and the other three lose power, up to two of them onto old or empty disks. This check shows no known bug.

Expected: the groups serve again beside the two full disks if no disk is old, and no acknowledged write is lost. SEED selects the rounds.
--control fills no disk.
"""
import os
import random
import time

from disk_library import copy_disks, restore_disks

from cluster_library import Cluster, run_case, wait_until
from history_checker import Load


def find_violation(environment, is_control):
    seed = int(os.environ.get("SEED", "1"))
    generator, cluster = random.Random(seed), Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    load = Load(cluster, seed, 6)
    for index in range(int(os.environ.get("ROUND_COUNT", "8"))):
        nodes = generator.sample(generator.choice((cluster.order_nodes, cluster.payment_nodes)), 5)
        full, rebooted, old = nodes[:2], nodes[2:], nodes[2:2 + generator.choice((0, 0, 1, 2))]
        fault, delay = generator.choice(("full_disk", "full_disk", "stall_disk")), generator.choice((0, 0.05, 0.3, 1.5))
        cluster.kill_nodes(old)
        path = copy_disks(cluster, old)
        cluster.start_nodes(old)
        cluster.require_health()
        load.is_running.set()
        time.sleep(1.5)
        cluster.set_faults(full, **{fault: not is_control})
        time.sleep(delay)
        cluster.power_off_nodes(rebooted)
        restore_disks(cluster, old, path)
        cluster.erase_disks(old[:generator.randint(0, len(old))])
        cluster.start_nodes(rebooted)
        started_at = time.monotonic()
        is_serving = wait_until(lambda: cluster.send_request(rebooted[2], "POST", f"/v1/customers/probe/checkouts/{index}/cancel", timeout=1)[0] in (200, 201, 409), 15)
        print(f"round {index}: {fault} at {full}, {delay} s, old {old}: serves {is_serving} after {time.monotonic() - started_at:.1f} s", flush=True)
        if not is_serving:
            print(cluster.run_command("status")[1][-1800:], flush=True)
            if not old and fault == "full_disk":
                load.violations.append(f"round {index}: no service beside the full disks of {full}")
        cluster.set_faults(full)
        cluster.require_health()
        load.pause_clients()
        load.check_state(cluster)
        if load.violations:
            return "\n".join(load.violations[:10])
    print(sum(len(client.writes) for client in load.clients), "writes")
    return None


run_case(find_violation)
