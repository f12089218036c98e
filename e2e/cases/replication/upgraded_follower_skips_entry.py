"""A follower on BINARY accepts a later leader's append after a term that had two leaders of 67b5aa4f, and skips a committed entry.

Steps 1 to 3 run on BINARY_67B5AA4F.
1. The payment leader p1 logs one batch at index N+1 alone, and loses power.
2. p3 and p4 elect p2 in term T. It logs its first entry at N+1 and p1's fence at N+2, and commits nothing.
3. p2, p3 and p4 reboot onto copies from before that election. p1 is elected in term T too, with its first entry at N+2.
4. Another election follows. With --upgrade, the order nodes run BINARY throughout, the payment nodes restart on it for this election, and `finalize-upgrade` runs.
5. The later disk of p2 returns on BINARY. A deposit is acknowledged, and p2 then leads.
Expected (docs/concepts/fault-model.md, Disks): every read has the deposit. --control omits the fence. Passing 67b5aa4f as BINARY shows the earlier behavior.
"""
import os
import signal
import sys
import time

from disk_library import copy_disks, get_replica, read_log, restore_disks
from cluster_library import Cluster, SetupError, require_condition, run_case, wait_until

GROUP, HEARTBEAT_INTERVAL, INITIAL_BALANCE, DEPOSIT_AMOUNT = "payment-0", 0.5, 1000, 500


def sleep_until_heartbeat_offset(offset):
    """An order group sends a batch at each multiple of HEARTBEAT_INTERVAL of the wall clock."""
    time.sleep((offset - time.time()) % HEARTBEAT_INTERVAL)


def create_accounts(cluster, customers):
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": INITIAL_BALANCE} for customer in customers]})


def move_leadership(cluster, node):
    for _ in range(8):
        if wait_until(lambda: cluster.get_leaders().get(GROUP) == node, 3):
            return
        if (leader := cluster.get_leaders().get(GROUP)) not in (None, node):
            cluster.kill_nodes([leader], signal.SIGTERM)
            time.sleep(1)
            cluster.start_nodes([leader])
    raise SetupError(f"{node} does not lead {GROUP}")


def log_batch_on_leader_only(cluster):
    cluster.kill_nodes(["p3", "p4"], signal.SIGTERM)
    for _ in range(2):  # The catch-up of p3 and p4 then delays the first commit of term T.
        create_accounts(cluster, [os.urandom(60).hex() for _ in range(5000)])
    time.sleep(1.5)
    require_condition(cluster.get_leaders().get(GROUP) == "p1", "p1 does not lead")
    sleep_until_heartbeat_offset(0.38)
    replica = get_replica(cluster, "p1", GROUP)
    cluster.kill_nodes(["p2", "p5"])
    sleep_until_heartbeat_offset(0.2)
    cluster.power_off_nodes(["p1"])
    return replica["term"], replica["commit_index"]


def elect_without_commit(cluster, has_fence):
    nodes = ["p3", "p4"] + ["p1"] * has_fence
    cluster.start_nodes(nodes)
    require_condition(wait_until(lambda: all(get_replica(cluster, node, GROUP) for node in nodes), 10), "the nodes did not start")
    cluster.set_faults(["p3", "p4"], mbit_per_second=4)
    cluster.start_nodes(["p2"])
    require_condition(wait_until(lambda: get_replica(cluster, "p2", GROUP).get("state") == "leader", 10, 0.01), "p2 was not elected")
    time.sleep(0.6)
    replica = get_replica(cluster, "p2", GROUP)
    cluster.power_off_nodes(["p2", "p3", "p4"])
    return replica["term"], replica["commit_index"]


def repeat_term(cluster, has_fence):
    """Returns the repeated term, and the directory with the later disk of p2."""
    create_accounts(cluster, ["ann"])
    move_leadership(cluster, "p1")
    term, commit_index = log_batch_on_leader_only(cluster)
    old_copy = copy_disks(cluster, ["p2", "p3", "p4"])
    first_term, later_commit_index = elect_without_commit(cluster, has_fence)
    require_condition(first_term == term + 1 and later_commit_index <= commit_index, f"p2 has term {first_term} and commit {later_commit_index}, after {term} and {commit_index}")
    later_copy = copy_disks(cluster, ["p2"])
    restore_disks(cluster, ["p2", "p3", "p4"], old_copy)
    cluster.start_nodes([node for node in cluster.payment_nodes if node not in cluster.processes])
    cluster.require_health()
    replica = get_replica(cluster, "p1", GROUP)
    require_condition((replica["state"], replica["term"]) == ("leader", first_term), f"p1 is {replica['state']} in term {replica['term']}, expected leader in {first_term}")
    require_condition(f"target_index={commit_index + 1}\n" in read_log(cluster, "p1"), f"the log of p1 did not end at {commit_index + 1}")
    return first_term, later_copy


def prepare_cluster(environment, has_fence):
    for _ in range(5):
        cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["BINARY_67B5AA4F"]).bootstrap()
        if "--upgrade" in sys.argv:  # A later restart would open a new stream, after which the skipped batch has no effect.
            cluster.binary = environment.binary
            cluster.kill_nodes(cluster.order_nodes)
            cluster.start_nodes(cluster.order_nodes)
            cluster.binary = os.environ["BINARY_67B5AA4F"]
            cluster.require_health()
        try:
            return cluster, *repeat_term(cluster, has_fence)
        except SetupError as error:
            print("repeating the set-up:", error)
            cluster.kill_nodes(cluster.nodes)
    raise SetupError("five attempts missed the timing")


def find_violation(environment, is_control):
    cluster, repeated_term, later_copy = prepare_cluster(environment, not is_control)
    if "--upgrade" in sys.argv:
        cluster.binary = environment.binary
        cluster.kill_nodes(cluster.payment_nodes)
        cluster.start_nodes(cluster.payment_nodes)
        cluster.require_health()
        cluster.require_command("finalize-upgrade")
    else:
        cluster.kill_nodes(["p1"])
        time.sleep(1)
        cluster.start_nodes(["p1"])
        cluster.require_health()
    require_condition(get_replica(cluster, "p3", GROUP)["term"] > repeated_term, "no election followed")

    restore_disks(cluster, ["p2"], later_copy)
    cluster.binary = environment.binary
    cluster.start_nodes(["p2"])
    cluster.binary = environment.binary if "--upgrade" in sys.argv else os.environ["BINARY_67B5AA4F"]
    status_exit = cluster.run_command("status", "--wait", "15s")[0]
    print(f"status exits with {status_exit}; p2: {get_replica(cluster, 'p2', GROUP)}")
    if get_replica(cluster, "p2", GROUP).get("wait_reason") == "diverged_history":
        return None
    cluster.require_request("POST", "/v1/customers/ann/deposits", {"amount": DEPOSIT_AMOUNT}, "deposit")
    time.sleep(1.5)
    balances = set()
    for node in ("p1", "p3"):
        if cluster.get_leaders().get(GROUP) != "p2":
            cluster.kill_nodes([node], signal.SIGTERM)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            balances.add(cluster.send_request("o1", "GET", "/v1/customers/ann/account", timeout=1)[1].get("balance"))
            time.sleep(0.02)
    print(f"leader: {cluster.get_leaders().get(GROUP)}; balances: {balances}; problems:", cluster.send_request("p2", "GET", "/v1/status")[1].get("problems"))
    print("p2 has installed a snapshot:", "snapshot" in read_log(cluster, "p2"))
    return f"a read returned the balance {INITIAL_BALANCE} after an acknowledged deposit of {DEPOSIT_AMOUNT}" if INITIAL_BALANCE in balances else None


run_case(find_violation)
