"""All order nodes reboot onto disks from before a cancellation that no payment group has heard of. Its key should stay cancelled, or be refused. --control keeps the disks."""
import signal

from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        cluster.signal_nodes(cluster.order_nodes, signal.SIGSTOP)
        for node in cluster.order_nodes:
            cluster.copy_disk(node, "old")
        cluster.signal_nodes(cluster.order_nodes, signal.SIGCONT)
        cluster.kill_nodes(cluster.payment_nodes)
        path = "/v1/customers/ann/checkouts/cart-1/cancel"
        require(wait_until(lambda: cluster.send_request("o1", "POST", path)[1].get("code") == "cancelled", 60), "the cancellation failed")
        cluster.power_off_nodes(cluster.order_nodes)
        for node in [] if is_control else cluster.order_nodes:
            cluster.restore_disk(node, "old")
        cluster.start_nodes(cluster.nodes)
        wait_until(lambda: cluster.send_checkout("p1", "ann", "cart-1")[0] not in (0, 503), 20)
        status_code = cluster.send_checkout("p1", "ann", "cart-1")[0]
        return status_code not in (0, 409, 503), f"the cancelled key got {status_code}"


run_script(run_test)
