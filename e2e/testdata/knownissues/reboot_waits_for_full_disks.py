"""Three order nodes reboot while the other two have full disks. All five reply, so the groups should serve. --control has one full disk."""
from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.node_flags = ["--enable-fault-injection"]
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        full_nodes, rebooted_nodes = ["o5"] if is_control else ["o4", "o5"], ["o1", "o2", "o3"]
        for node in full_nodes:
            require(wait_until(lambda: cluster.set_faults(node, full_disk=True), 30), "the fault was refused")
        cluster.power_off_nodes(rebooted_nodes)
        cluster.start_nodes(rebooted_nodes)

        def is_committed():
            return cluster.send_checkout("p1", "ann", "cart-1")[0] == 201

        def is_waiting_for_disks():
            return "to write to their disks" in str(cluster.list_health_problems(rebooted_nodes))

        require(wait_until(lambda: is_waiting_for_disks() or is_committed(), 60), "the groups neither serve nor wait for the full disks")
        is_serving = wait_until(is_committed, 10)
        for node in full_nodes:
            require(wait_until(lambda: cluster.set_faults(node, full_disk=False), 30), "the fault did not end")
        require(wait_until(is_committed, 90), "no checkout commits with free space")
        return not is_serving, f"a checkout committed before the disks had space: {is_serving}"


run_script(run_test)
