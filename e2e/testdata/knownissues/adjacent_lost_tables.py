"""During steady deposits, three payment replicas lose their second sstable, and two their first. Each account that was not deposited to is intact
on two or three of them, and should be repaired. --control removes the files of the first three only."""
import itertools
import os

from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary, topology_header="payment_groups = 1\n") as cluster:
        cluster.start_cluster()
        keys, ordered_nodes = itertools.count(), []

        def deposit_until_saved(table_count):
            cluster.send_request("o1", "POST", "/v1/customers/active/deposits", {"amount": 1}, f"deposit-{next(keys)}")
            counts = {node: len(cluster.list_saved_tables(node, "payment-0")) for node in cluster.payment_nodes}
            ordered_nodes.extend(node for node in counts if counts[node] and node not in ordered_nodes)
            return min(counts.values()) >= table_count or max(counts.values()) > 2

        for parity in range(2):
            cluster.create_rows(["tent"], [f"customer-{i}" for i in range(parity, 200, 2)])
            require(wait_until(lambda: deposit_until_saved(parity + 1), 120, 0.001), "a replica saved no checkpoint")
        cluster.kill_nodes(cluster.payment_nodes)
        tables = [cluster.list_saved_tables(node, "payment-0") for node in ordered_nodes]
        if [len(paths) for paths in tables] != [2] * 5:
            return False, "the replicas' checkpoints were too far apart"
        for rank, paths in enumerate(tables[:3] if is_control else tables):
            os.remove(paths[1 if rank < 3 else 0])
        cluster.start_nodes(cluster.payment_nodes)
        is_readable = wait_until(lambda: all(cluster.send_request("o1", "GET", f"/v1/customers/customer-{i}/account")[0] == 200 for i in (50, 51)), 30)
        return not is_readable, f"the accounts are {'readable' if is_readable else 'refused'}"


run_script(run_test)
