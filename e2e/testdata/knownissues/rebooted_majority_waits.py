"""Three order nodes reboot and a fourth never returns. The four running members should serve. --control restarts the three without a reboot."""
from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        cluster.kill_nodes(cluster.order_nodes[:4])
        if not is_control:
            cluster.power_off_nodes(cluster.order_nodes[:3])
        cluster.start_nodes(cluster.order_nodes[:3])
        require(wait_until(lambda: all(map(cluster.list_replicas, cluster.order_nodes[:3])), 60), "the nodes did not restart")
        wait_until(lambda: cluster.send_checkout("p1", "ann", "cart-1")[0] == 201, 5)
        status_code = cluster.send_checkout("p1", "ann", "cart-1", timeout=30)[0]
        waits = sorted({replica.get("waiting_for", "") for replica in cluster.list_replicas("o1")})
        cluster.start_nodes(["o4"])
        require(wait_until(lambda: cluster.send_checkout("p1", "ann", "cart-1")[0] == 201, 90), "no checkout commits with all five members")
        return status_code != 201, f"the checkout got {status_code} until the fifth member returned; o1 waited for {waits}"


run_script(run_test)
