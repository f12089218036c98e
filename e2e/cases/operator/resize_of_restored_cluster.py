"""Resizes a restored cluster under load and faults, and checks that no group stores a false loss of the restore.

The cluster grows and shrinks while nodes are killed and paused. After each resize all machines reboot, so that every group compares its history again.
With PREVIOUS_BINARY (47213b0), that release takes and restores the backup, and the cluster is then upgraded and finalized. SEED selects the groups and the faults.
--control omits the restore.
"""
import glob
import os
import time

from cluster_library import run_case
from operator_sequences import Sequence


def list_rollback_lines(cluster):
    lines = []
    for path in glob.glob(os.path.join(cluster.directory, "*.log")):
        with open(path, errors="replace") as file:
            lines += [line for line in file if "rolled back" in line or "rolled_back" in line]
    return lines


def find_violation(environment, is_control):
    sequence = Sequence(environment, int(os.environ.get("SEED", "1")))
    load, is_upgrade = sequence.load, sequence.load.is_previous_release
    load.is_running.set()
    time.sleep(2)
    if not is_control:
        sequence.run_previous_move() if is_upgrade else sequence.run_restore()
    cluster = sequence.cluster
    if is_upgrade:
        sequence.run_upgrade()
        cluster.require_health()
        cluster.require_command("finalize-upgrade")
    sequence.add_spares()
    for node_count in ("10", "5"):
        load.is_running.set()
        sequence.run_with_faults(cluster, lambda: cluster.require_command("resize", "--order-nodes", node_count, "--payment-nodes", node_count))
        cluster.power_off_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.require_health()
        load.pause_clients()
        load.check_state(cluster)
        print(f"{node_count} nodes per role: {sum(len(client.writes) for client in load.clients)} writes, {load.replay_count} replays", flush=True)
        if violations := load.violations + list_rollback_lines(cluster):
            return "\n".join(violations[:12])
    return None


if __name__ == "__main__":
    run_case(find_violation)
