"""Fails two members of each replica set and slows a third, and then requires every kind of request to work at the healthy nodes.

SEED and ROUND_COUNT select the faults. --control injects none.
"""
import os
import random
import time

from case_library import Cluster, run_case
from partial_partitions_model_check import SETTLE_SECONDS, list_failed_operations

FAILURES = [None, {"full_disk": True}, {"stall_disk": True}, {"delay_ms": 5000}, {"loss_percent": 90}, {"disk_iops": 1}]  # None pauses the node.
SLOWDOWNS = [{}, {"delay_ms": 60}, {"loss_percent": 10}, {"disk_iops": 100}, {"mbit_per_second": 1}]


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "1", "--payment-groups", "1", "--gateway-nodes", "1")
    cluster.create_skus("plenty")
    cluster.create_skus("none", stock=0)
    generator, nodes, violations = random.Random(int(os.environ.get("SEED", 1))), list(cluster.addresses), []
    for round_index in range(int(os.environ.get("ROUND_COUNT", 10))):
        faults = {}
        for kind in () if is_control else ("order", "payment"):
            first, second, slow = generator.sample([node for node in nodes if node.startswith(kind)], 3)
            faults |= {first: generator.choice(FAILURES), second: generator.choice(FAILURES), slow: generator.choice(SLOWDOWNS)}
        for node, fault in faults.items():
            if fault is None:
                cluster.pause_nodes([node])
            else:
                cluster.set_faults([node], **fault)
        time.sleep(SETTLE_SECONDS)
        healthy_nodes = [node for node in nodes if node not in faults]
        results = dict(zip(healthy_nodes, cluster.executor.map(lambda node: list_failed_operations(cluster, node), healthy_nodes)))
        failed = {node: failures for node, failures in results.items() if failures != []}
        print(f"round {round_index}: failures {failed}" + (f", faults {faults}" if failed else ""), flush=True)
        if failed:
            violations.append(f"round {round_index}")
        cluster.resume_nodes()
        cluster.set_faults(nodes)
        time.sleep(2)
    return violations


if __name__ == "__main__":
    run_case(find_violations)
