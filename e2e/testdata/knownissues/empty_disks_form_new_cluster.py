"""All nodes reboot without their volumes or a marker directory. The retry of a committed key should get its outcome or 503. --control keeps the payment volumes."""
from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        require(wait_until(lambda: cluster.send_checkout("p1", "ann", "cart-1")[0] == 201, 60), "the checkout did not commit")
        cluster.power_off_nodes(cluster.nodes)
        for node in cluster.order_nodes if is_control else cluster.nodes:
            cluster.erase_disk(node)
        cluster.start_nodes(cluster.nodes)
        wait_until(lambda: cluster.send_checkout("p1", "ann", "cart-1")[0] not in (0, 503), 20)
        status_code = cluster.send_checkout("p1", "ann", "cart-1")[0]
        return status_code not in (0, 201, 503), f"the retry of a committed key got {status_code}"


run_script(run_test)
