"""The inventory leader gets SIGTERM during an import, while the payment group is paused.

It must exit within 5 s, reads of another SKU must keep working, and the import, repeated if it fails, must store every row.
IMPORT is create, update or accounts. PAUSE_SECONDS (4) is the time from the SIGTERM to the payment group's return. --control pauses nothing.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from case_library import Cluster, require_true, run_case, wait_until

MAX_EXIT_SECONDS = 5


def is_running(process_id: int) -> bool:
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def list_values(cluster: Cluster, kind: str, field: str, node: str) -> list[int]:
    values, query = [], ""
    while True:
        page = cluster.get_body(f"/v1/{kind}?limit=10000{query}", node=node)
        values += [row[field] for row in page["data"] if row.get("sku") != "tent"]
        if page["next_cursor"] is None:
            return values
        query = f"&cursor={page['next_cursor']}"


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    mode, path = os.environ.get("IMPORT", "create"), cluster.directory / "rows.csv"
    kind, field, header, suffix = ("accounts", "balance", "customer_id,balance", "") if mode == "accounts" else ("skus", "price", "sku,price,stock", ",7")
    row_count = 15_000 if mode == "update" else 150_000
    cluster.start_nodes("--inventory-groups", "1", "--zone-rtt", "2ms")
    cluster.create_skus("tent")
    command = [cluster.binary, "import", kind, path, "--config", cluster.config_directory, *(["--update"] if mode == "update" else [])]
    for value in (100, 80) if mode == "update" else (80,):
        path.write_text(header + "\n" + "".join(f"row-{index},{value}{suffix}\n" for index in range(row_count)))
        if value != 80:
            subprocess.run(command, check=True, capture_output=True, timeout=60)
    leader = cluster.list_groups("inventory")[0]["leader"]
    gateway, process_id = "order-5" if leader != "order-5" else "order-1", cluster.find_process_id(leader)
    payment_nodes = cluster.list_members(cluster.list_groups("payment")[0])
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.exit_stack.callback(process.kill)
    first_row_path = "/v1/customers/row-0/account" if mode == "accounts" else "/v1/skus/row-0"
    wait_until("imported row", lambda: cluster.send_once("GET", first_row_path, node=gateway).body.get(field) == 80, 60)
    if not is_control:
        cluster.pause_nodes(payment_nodes)
        time.sleep(0.1)
    require_true(process.poll() is None, "the import ended before the SIGTERM")
    os.kill(process_id, signal.SIGTERM)
    start, exit_seconds, pause_seconds, reads = time.monotonic(), None, float(os.environ.get("PAUSE_SECONDS", "4")), []
    while (elapsed := time.monotonic() - start) < MAX_EXIT_SECONDS:
        if elapsed > pause_seconds:
            cluster.resume_nodes()
        if exit_seconds is None and not is_running(process_id):
            exit_seconds = round(elapsed, 2)
        reads.append((cluster.send_once("GET", "/v1/skus/tent", node=gateway).status, time.monotonic() - start - elapsed))
        time.sleep(0.01)
    cluster.resume_nodes()
    output, failed_read_count = process.communicate(timeout=90)[0], sum(status != 200 for status, _ in reads)
    print(f"{mode}: exit after {exit_seconds} s; {failed_read_count} of {len(reads)} reads failed, slowest {max(seconds for _, seconds in reads):.2f} s; "
          f"import: exit status {process.returncode}, {output[-250:]!r}")
    if process.returncode:
        subprocess.run(command, check=True, capture_output=True, timeout=90)
    values = list_values(cluster, kind, field, gateway)
    checks = {"the node did not exit": exit_seconds is None, "reads failed": failed_read_count > 0, "rows are wrong or missing": values != [80] * row_count}
    return [name for name, has_failed in checks.items() if has_failed]


run_case(find_violations)
