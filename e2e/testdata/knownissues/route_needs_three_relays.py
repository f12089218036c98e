"""Both databases have a quorum, but the only route between their leaders passes three other nodes of each. --control leaves one through two."""
from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary, topology_header="order_groups = 1\ninventory_groups = 1\npayment_groups = 1") as cluster:
        cluster.node_flags = ["--enable-fault-injection"]
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        cliques = [["o1", "o2", "o3"], ["o3", "o4"], ["o4", "o5"], ["o5", "p5"], ["p5", "p4"], ["p4", "p3"], ["p1", "p2", "p3"]]
        cliques += [["o1", "o2", "o4"], ["p1", "p2", "p4"]] * is_control
        for node in cluster.nodes:
            unreachable = [peer for peer in cluster.nodes if peer != node and not any(node in clique and peer in clique for clique in cliques)]
            require(wait_until(lambda: cluster.set_faults(node, drop_to=unreachable, drop_from=unreachable), 60), f"the links of {node} were not cut")
        if wait_until(lambda: cluster.send_checkout("o1", "ann", "cart-1")[0] == 201, 15):
            return False, "the checkout committed"
        leaders = wait_until(lambda: len(found := cluster.get_leaders(["o1", "o2", "o3"] + cluster.payment_nodes)) == 3 and found, 60)
        require(leaders, "a group has no leader")
        for node in cluster.nodes:
            require(wait_until(lambda: cluster.set_faults(node), 60), f"the links of {node} were not restored")
        require(wait_until(lambda: cluster.send_checkout("o1", "ann", "cart-1")[0] == 201, 60), "the checkout failed with all links")
        return True, f"the checkout committed only after the links returned, although the leaders were {leaders}"


run_script(run_test)
