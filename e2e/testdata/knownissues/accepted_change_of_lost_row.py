"""A committed checkout's account goes bad on all five replicas before they apply its charge. Other accounts should still pay. --control flips no bit."""
from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary, topology_header="payment_groups = 1\n") as cluster:
        cluster.start_cluster()
        customers = [f"customer-{i:04}" for i in range(1000)]
        cluster.create_rows(["tent"], customers)
        require(wait_until(lambda: all(cluster.list_saved_tables(node, "payment-0") for node in cluster.payment_nodes), 90), "no checkpoint has the accounts")
        for node in cluster.order_nodes:
            cluster.set_faults(node, hold_delivery=True)
        require(wait_until(lambda: cluster.send_checkout("o1", customers[0], "cart")[0] == 201, 90), "the first checkout did not commit")
        cluster.kill_nodes(cluster.payment_nodes)
        for node in [] if is_control else cluster.payment_nodes:
            with open(cluster.list_saved_tables(node, "payment-0")[0], "r+b") as table:
                table.write(b"damage")
        cluster.start_nodes(cluster.payment_nodes)
        for node in cluster.order_nodes:
            cluster.set_faults(node)
        is_committed = wait_until(lambda: cluster.send_checkout("o1", customers[-1], "cart")[0] == 201, 30)
        return not is_committed, f"an intact account's checkout {'committed' if is_committed else 'did not commit'}"


run_script(run_test)
