"""A client disconnects while its checkout is delayed between nodes, and only then is the SKU taken off sale for a moment. --control waits 2 s before that."""
import time

from cluster_library import Cluster, require, run_script, wait_until


def set_on_sale(cluster, is_on_sale):
    require(wait_until(lambda: cluster.send_request("o1", "PATCH", "/v1/skus/tent", {"on_sale": is_on_sale})[0] == 200, 60), "the patch failed")


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.node_flags = ["--enable-fault-injection"]
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        require(wait_until(lambda: cluster.set_faults("p5", delay_ms=500), 60), "the delay was not set")
        for key in (f"cart-{i}" for i in range(5)):
            cluster.send_checkout("p5", "ann", key, timeout=0.1)
            time.sleep(2 if is_control else 0)
            set_on_sale(cluster, False)
            time.sleep(1.5)
            set_on_sale(cluster, True)
            if cluster.send_checkout("o1", "ann", key)[1].get("code") == "not_on_sale":
                return True, "the retry got not_on_sale, although the SKU was on sale during both requests"
        return False, "no retry was declined"


run_script(run_test)
