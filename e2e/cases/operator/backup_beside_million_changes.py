"""A backup is paused after its barrier while 1.06 million accounts are created, and must still have one consistent state. This check shows no known bug.

The point must have exactly the accounts from before its barrier, or all of them if it has started again. With PAUSE_SECONDS above the lease of 20 s,
it must start again. The pause of the command is otherwise as long as the creations take. --control creates no further account.
"""
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_library import Cluster, require_condition, run_case

BATCH_SIZE, INITIAL_BATCH_COUNT, LATER_BATCH_COUNT = 10000, 60, 106


def create_accounts(cluster, prefix, batch_count):
    def create_batch(batch):
        cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": f"{prefix}{batch:03}-{index:04}", "balance": 0} for index in range(BATCH_SIZE)]})

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(create_batch, range(batch_count)))


def count_written_bytes(directory):
    return sum(os.path.getsize(os.path.join(path, name)) for path, _, names in os.walk(directory) for name in names)


def find_violation(environment, is_control):
    cluster, directory = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), environment.create_path("backup")
    create_accounts(cluster, "a", INITIAL_BATCH_COUNT)
    later_batch_count = 0 if is_control else LATER_BATCH_COUNT
    with subprocess.Popen([environment.binary, "backup", "--config", cluster.config_directory, "--out", directory], stdout=subprocess.PIPE, text=True) as process:
        try:
            while process.poll() is None and count_written_bytes(directory) < 2000:
                time.sleep(0.001)
            require_condition(process.poll() is None, "the backup ended before its pause")
            process.send_signal(signal.SIGSTOP)
            paused_at = time.monotonic()
            create_accounts(cluster, "z", later_batch_count)
            time.sleep(max(0, paused_at + float(os.environ.get("PAUSE_SECONDS", "0")) - time.monotonic()))
            pause_seconds = time.monotonic() - paused_at
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=120)[0]
        finally:
            process.kill()
    print(f"paused for {pause_seconds:.1f} s: {output}")
    if process.returncode != 0:
        return f"backup exits with {process.returncode}"
    account_count, initial_count = int(re.search(r"([\d,]+) accounts", output)[1].replace(",", "")), INITIAL_BATCH_COUNT * BATCH_SIZE
    expected_counts = [initial_count] + [initial_count + later_batch_count * BATCH_SIZE] * (pause_seconds > 19)
    return None if account_count in expected_counts else f"the point has {account_count} accounts, expected one of {expected_counts}"


run_case(find_violation)
