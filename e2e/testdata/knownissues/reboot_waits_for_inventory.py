"""A rebooted order group should serve reads while another replica set, with an inventory group, is down. --control restarts it without a reboot."""
from cluster_library import Cluster, find_customer, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary, order_count=10, topology_header="order_groups = 2\npayment_groups = 1\ninventory_groups = 2") as cluster:
        cluster.start_cluster()
        rebooted_nodes = [node for node in cluster.order_nodes if "order-0" in (replica["group"] for replica in cluster.list_replicas(node))]
        other_nodes = [node for node in cluster.order_nodes if node not in rebooted_nodes]
        path = f"/v1/customers/{find_customer(0, group_count=2)}/orders"
        cluster.kill_nodes(other_nodes + rebooted_nodes)
        if not is_control:
            cluster.power_off_nodes(rebooted_nodes)
        cluster.start_nodes(rebooted_nodes)
        require(wait_until(lambda: "order-0" in cluster.get_leaders(), 90), "order-0 has no leader")
        wait_until(lambda: cluster.send_request("p1", "GET", path)[0] == 200, 5)
        status_code = cluster.send_request("p1", "GET", path, timeout=30)[0]
        problems = sorted({problem["kind"] for node in rebooted_nodes for problem in (cluster.get_status(node) or {}).get("problems", [])
                           if problem.get("group") == "order-0"})
        cluster.start_nodes(other_nodes)
        require(wait_until(lambda: cluster.send_request("p1", "GET", path)[0] == 200, 90), "the read fails with all nodes")
        return status_code != 200, f"the read got {status_code} until the other replica set returned; order-0 reported {problems}"


run_script(run_test)
