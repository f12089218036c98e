"""A `restore` that is killed between the removal of bootstrap.permit and the write of bootstrap.toml does not continue when it is repeated.

It refuses with "the cluster may have been bootstrapped on other disks", and needs --confirm-disks. No data is at risk.
--control kills the command just after it has written bootstrap.toml.
"""
import os
import subprocess
import time

from cluster_library import Cluster, require_condition, run_case, wait_until


def find_violation(environment, is_control):
    source, backup_directory = Cluster(environment).bootstrap(), environment.create_path("backup")
    source.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 1}]})
    source.require_command("backup", "--out", backup_directory)
    source.kill_nodes(source.nodes)
    for _ in range(10):
        cluster = Cluster(environment)
        permit_path, record_path = (os.path.join(cluster.config_directory, name) for name in ("bootstrap.permit", "bootstrap.toml"))
        record_inode, deadline = os.stat(record_path).st_ino, time.monotonic() + 30
        with subprocess.Popen([environment.binary, "restore", "--config", cluster.config_directory, "--from", backup_directory]) as process:
            while os.path.exists(permit_path) and time.monotonic() < deadline:
                pass
            if is_control:
                wait_until(lambda: os.stat(record_path).st_ino != record_inode, 10, 0)
            process.kill()
        require_condition(not os.path.exists(permit_path), "restore has not consumed the permit within 30 s")
        if is_control or os.stat(record_path).st_ino == record_inode:
            exit_status, output = cluster.run_command("restore", "--from", backup_directory)
            return f"the repeated restore exits with {exit_status}: {output}" if exit_status != 0 else None
        cluster.kill_nodes(cluster.nodes)
    return None


if __name__ == "__main__":
    run_case(find_violation)
