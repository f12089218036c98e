"""Before `finalize-upgrade`, two replicas with different bad blocks must repair each other while the other three wait for their checkpoint.

1. The previous release (BINARY_67B5AA4F) creates the cluster and its accounts. All nodes then restart on BINARY, one zone at a time.
2. The payment nodes stop. p1, p2 and p3 lose their store of payment-0, and keep their logs. p4 and p5 get one bad block each, with different rows.
3. The payment nodes start.
Expected (docs/concepts/fault-model.md, Disks): p4 and p5 repair each other, the others take their checkpoint, and the group serves.
--control runs `finalize-upgrade` after step 1.
"""
import glob
import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import Cluster, require_condition, run_case, wait_until  # noqa: E402

GROUP, ZONE_NUMBERS = "payment-0", ("12", "34", "5")


def get_store_directory(cluster, node):
    return os.path.join(cluster.get_data_directory(node), "state", GROUP)


def find_largest_sstable(cluster, node):
    return max(glob.glob(os.path.join(get_store_directory(cluster, node), "*.sst")), key=os.path.getsize, default=None)


def corrupt_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        content = file.read(1)
        file.seek(offset)
        file.write(bytes([content[0] ^ 0xFF]))


def restart_zones(cluster):
    for numbers in ZONE_NUMBERS:
        nodes = [node for node in cluster.nodes if node[1] in numbers]
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
        cluster.require_health()


def find_violation(environment, is_control):
    require_condition("BINARY_67B5AA4F" in os.environ, "BINARY_67B5AA4F is not set")
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1", os.environ["BINARY_67B5AA4F"]).bootstrap()
    customers = [os.urandom(16).hex() for _ in range(4000)]
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1000} for customer in customers]})
    require_condition(wait_until(lambda: all(find_largest_sstable(cluster, node) for node in cluster.payment_nodes), 40), "no checkpoint within 40 s")
    cluster.binary = environment.binary
    for _ in range(2):  # Each start begins a log segment, and the next checkpoint releases the earlier ones.
        restart_zones(cluster)
        time.sleep(5)
    if is_control:
        cluster.require_command("finalize-upgrade")
        time.sleep(2)

    cluster.kill_nodes(cluster.payment_nodes)
    for node in ("p1", "p2", "p3"):
        shutil.rmtree(get_store_directory(cluster, node))
    corrupt_byte(find_largest_sstable(cluster, "p4"), 10)
    path = find_largest_sstable(cluster, "p5")
    corrupt_byte(path, os.path.getsize(path) // 2)
    cluster.start_nodes(cluster.payment_nodes)

    start_time = time.monotonic()
    status_code, _ = cluster.retry_request("GET", f"/v1/customers/{customers[0]}/account", retry_timeout=60)
    summary = f"a read of an account got {status_code} after {time.monotonic() - start_time:.0f} s"
    with open(os.path.join(cluster.directory, "p1.log")) as file:
        require_condition("older than the start of the log" in file.read(), "the log of p1 was complete, so it needed no checkpoint")
    if status_code != 200:
        print(cluster.run_command("status")[1])
        print("finalize-upgrade:", cluster.run_command("finalize-upgrade", timeout=40))
        print("a read after it:", cluster.retry_request("GET", f"/v1/customers/{customers[0]}/account", retry_timeout=20)[0])
    print(summary)
    return summary if status_code != 200 else None


run_case(find_violation)
