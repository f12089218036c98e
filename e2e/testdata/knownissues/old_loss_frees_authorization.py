"""Restores lost_charge_backup, which the second release wrote after trust-disk had accepted the loss of the charge with ann's authorization auth-1."""
import os
import shutil

from cluster_library import Cluster, require, run_script, wait_until


def get_outcome_status(cluster):
    status = cluster.send_checkout("o1", "ann", "cart-2", payment={"authorization": "auth-1", "amount": 100})[0]
    return status if status in (201, 402) else None


def run_test(binary, _):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        backup = shutil.copytree(os.path.join(os.path.dirname(__file__), "lost_charge_backup"), os.path.join(cluster.directory, "backup"))
        exit_status, output = cluster.run_command("restore", "--from", backup)
        require(exit_status == 0, f"the restore failed: {output}")
        status = wait_until(lambda: get_outcome_status(cluster), 60)
        require(status, "cart-2 got neither 201 nor 402")
        return status == 201, f"the used authorization got {status}"


run_script(run_test)
