"""Each payment replica has a bad block of its own among the first accounts, and all have one among the last. A list of the first accounts, each of which
four replicas have intact, should be served. --control omits the block that all lack."""
import os

from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary, topology_header="payment_groups = 1\n") as cluster:
        cluster.start_cluster()
        customers, listed_count = [f"customer-{i:04}" for i in range(3000)], 1800
        cluster.create_rows(["tent"], customers)
        require(wait_until(lambda: all(cluster.list_saved_tables(node, "payment-0") for node in cluster.payment_nodes), 90), "no checkpoint has the accounts")
        cluster.kill_nodes(cluster.payment_nodes)
        for member, node in enumerate(cluster.payment_nodes):
            path = cluster.list_saved_tables(node, "payment-0")[0]
            with open(path, "r+b") as table:
                for twelfths in [member + 1] if is_control else [member + 1, 9]:
                    table.seek(os.path.getsize(path) * twelfths // 12)
                    table.write(b"damage")
        cluster.start_nodes(cluster.payment_nodes)

        def is_served(path):
            return cluster.send_request("o1", "GET", path)[0] == 200

        require(wait_until(lambda: all(is_served(f"/v1/customers/{name}/account") for name in customers[:listed_count:20]), 120), "an account stayed refused")
        is_listed = wait_until(lambda: is_served(f"/v1/accounts?limit={listed_count}"), 20)
        return not is_listed, "the list is served" if is_listed else "the list is refused, but each of its accounts is readable"


run_script(run_test)
