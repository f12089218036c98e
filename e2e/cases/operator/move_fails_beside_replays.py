"""A move fails with "may have taken writes" if clients replay stored keys during its last backup, although writes are stopped.

The order nodes restart, and their sstables leave the page cache, as those of a large cluster do. Four clients then repeat earlier
checkouts, which the documents allow with stopped writes. The case tries step 3 up to 20 times. --control sends no replay.
"""
import glob
import hashlib
import json
import os
import random
import signal
import threading

from cluster_library import Cluster, require_condition, run_case

ORDER_COUNT, BATCH_SIZE = 50_000, 1000


def send_batch(cluster, numbers):
    checkouts = [{"customer_id": f"customer-{number}", "idempotency_key": "cart", "lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}],
                  "payment": {"authorization": "card", "amount": 100}, "metadata": {"note": hashlib.sha512(str(number).encode()).hexdigest()}} for number in numbers]
    return cluster.require_request("POST", "/v1/checkouts/batch", {"checkouts": checkouts})["results"]


def evict_sstables(cluster):
    for path in glob.glob(os.path.join(cluster.directory, "data", "o?", "state", "order-*", "*")):
        try:
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:  # A compaction has removed it.
            pass


def find_violation(environment, is_control):
    cluster, backup_directory = Cluster(environment).bootstrap(), environment.create_path("backup")
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": ORDER_COUNT}]})
    for first in range(0, ORDER_COUNT, BATCH_SIZE):
        while any(result["status_code"] != 201 for result in send_batch(cluster, range(first, first + BATCH_SIZE))):
            pass
    cluster.kill_nodes(cluster.order_nodes, signal.SIGTERM)
    cluster.start_nodes(cluster.order_nodes)
    cluster.require_health()
    cluster.require_command("backup", "--out", backup_directory)
    cluster.require_command("stop-writes")
    is_finished, results = threading.Event(), []

    def send_replays():
        while not is_finished.is_set() and not is_control:
            evict_sstables(cluster)
            results.extend(result.get("replayed") for result in send_batch(cluster, random.sample(range(ORDER_COUNT), BATCH_SIZE)))

    clients = [threading.Thread(target=send_replays) for _ in range(4)]
    for client in clients:
        client.start()
    try:
        for attempt_count in range(1, 21):
            is_finished.wait(0.3)
            cluster.require_command("backup", "--out", backup_directory)
            with open(max(glob.glob(os.path.join(backup_directory, "points", "*.json")), key=os.path.getmtime)) as file:
                versions = [group.get("stopped_version") for group in json.load(file)["manifest"]["groups"]]
            print(f"backup {attempt_count}: stopped_version of each group: {versions}")
            if None in versions:
                break
    finally:
        is_finished.set()
        for client in clients:
            client.join()
    print(f"{sum(map(bool, results))} of {len(results)} requests were replayed")
    exit_status, output = Cluster(environment).run_command("restore", "--from", backup_directory, "--retire", cluster.config_directory)
    require_condition(exit_status == 0 or "may have taken writes" in output, f"restore: exit status {exit_status}: {output}")
    return f"writes were stopped before the backup, but restore --retire exits with {exit_status}: {output}" if exit_status else None


if __name__ == "__main__":
    run_case(find_violation)
