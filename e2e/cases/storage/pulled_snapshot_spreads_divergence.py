"""A member with an empty disk installs the snapshot of a member with a given-up history, and then stays out with `diverged_history`.

1. All nodes stop, and their disks are copied. The cluster continues, and ann gets deposits.
2. All machines reboot onto the copy (docs/operating/backup.md), and ann gets other deposits. p5 then gets its later disk.
3. p5 starts together with a follower whose disk is empty. Its links to the other nodes are cut, which makes the race with their reports likelier.
   The leader has a bad block, so its snapshot fails, and the follower asks the other members in a random order.
Step 3 is repeated up to ROUND_COUNT times.
Expected (docs/internals/storage.md): the follower installs a snapshot of its group's history, and rejoins. --control leaves p5 its disk in step 2.
"""
import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import Cluster, run_case, wait_until  # noqa: E402
from log_library import ROWS, invert_byte, list_sstables  # noqa: E402

GROUP, ROUND_COUNT = "payment-0", 30


def get_replica(cluster, node):
    return next((replica for replica in cluster.send_request(node, "GET", "/v1/status", timeout=2)[1].get("groups", []) if replica["group"] == GROUP), {})


def copy_disks(cluster, nodes, source_suffix, target_suffix):
    for directory in map(cluster.get_data_directory, nodes):
        shutil.rmtree(directory + target_suffix, ignore_errors=True)
        shutil.copytree(directory + source_suffix, directory + target_suffix)


def send_deposits(cluster, label, amount, restart_count):
    """The restarts make the logs lose their start, and the stores have the deposits."""
    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    for number in range(20):
        cluster.require_request("POST", "/v1/customers/ann/deposits", {"amount": amount}, f"{label}-{number}")
    for _ in range(restart_count):
        cluster.kill_nodes(cluster.payment_nodes)
        cluster.start_nodes(cluster.payment_nodes)
        cluster.require_health()
        time.sleep(4)


def replace_follower_disk(cluster):
    """Returns the follower and its replica's status."""
    leader = wait_until(lambda: cluster.get_leaders().get(GROUP), 10)
    follower = next(node for node in cluster.payment_nodes if node not in (leader, "p5"))
    cluster.power_off_nodes([follower, "p5"])
    cluster.erase_disks([follower])
    invert_byte(list_sstables(os.path.join(cluster.get_data_directory(leader), "state", GROUP), ROWS)[0], 0)
    other_nodes = list(cluster.processes)
    cluster.set_faults(other_nodes, drop_to=["p5"], drop_from=["p5"])
    cluster.start_nodes(["p5"])
    wait_until(lambda: get_replica(cluster, "p5"), 10)
    cluster.start_nodes([follower])
    wait_until(lambda: (replica := get_replica(cluster, follower)).get("state") == "follower" or replica.get("wait_reason") == "diverged_history", 20)
    cluster.set_faults(other_nodes)
    time.sleep(2)
    return follower, get_replica(cluster, follower)


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1000} for customer in ("ann", "bob")]})
    cluster.power_off_nodes(cluster.nodes)
    copy_disks(cluster, cluster.nodes, "", "-copy")
    send_deposits(cluster, "given-up", 1, 2)
    cluster.power_off_nodes(cluster.nodes)
    copy_disks(cluster, ["p5"], "", "-later")
    copy_disks(cluster, cluster.nodes, "-copy", "")
    send_deposits(cluster, "acknowledged", 100, 3)
    if not is_control:
        cluster.power_off_nodes(["p5"])
        copy_disks(cluster, ["p5"], "-later", "")
    for round_number in range(1, ROUND_COUNT + 1):
        follower, replica = replace_follower_disk(cluster)
        with open(os.path.join(cluster.directory, follower + ".log")) as file:
            print(f"round {round_number}: {follower} is {replica.get('state')}, and has pulled {file.read().count('fetched a snapshot')} snapshots", flush=True)
        if replica.get("state") != "follower" and not wait_until(lambda: get_replica(cluster, follower).get("state") == "follower", 20):
            print(cluster.run_command("status")[1], cluster.retry_request("GET", "/v1/customers/ann/account"))
            return f"{follower} started with an empty disk, and waits for {get_replica(cluster, follower).get('wait_reason')}"
    return None


run_case(find_violation)
