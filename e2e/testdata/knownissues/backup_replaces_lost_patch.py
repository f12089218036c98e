"""A cluster loses only a patch, and is backed up elsewhere before its usual directory. --control omits the backup elsewhere."""
import os

from cluster_library import Cluster, require, run_script, wait_until


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        usual, other = (os.path.join(cluster.directory, name) for name in ("usual", "other"))
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        cluster.stop_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.copy_disk(node, "early")
        cluster.start_nodes(cluster.nodes)
        require(wait_until(lambda: cluster.send_request("o1", "PATCH", "/v1/skus/tent", {"price": 99})[0] == 200, 60), "the patch failed")
        require(cluster.run_command("backup", "--out", usual)[0] == 0, "the backup failed")
        cluster.power_off_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.restore_disk(node, "early")
        cluster.start_nodes(cluster.nodes)
        require(wait_until(lambda: cluster.send_request("o1", "GET", "/v1/skus/tent")[1].get("price") == 100, 60), "the patch was not lost")
        if not is_control:
            require(cluster.run_command("backup", "--out", other)[0] == 0, "the other backup failed")
        exit_status = cluster.run_command("backup", "--out", usual)[0]
        return exit_status == 0, f"the backup into the usual directory exits with {exit_status}"


run_script(run_test)
