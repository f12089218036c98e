"""Busy accounts, SKUs and customers' holds go bad on all five replicas under load. No answer may be wrong, and all rows must return with one copy.

In each round, all nodes are killed under load, a block of most files of those tables is damaged, and the nodes replay their logs.
The round's entry of FAULTS follows, and then one member's blocks are mended:
  none, kill, pause, reboot   of random members
  erase                       a member of each set returns with an empty disk
  lagging                     a member of each set was stopped before the damage, and returns with the only intact copy after a log truncation
  live                        the damage meets running nodes with cached rows, which are then killed one by one
  empty, outdated, frozen     during the replay, a member of each set has no disk, has missed 35 s, or is paused
  backup, resize              run beside the deferred changes; the backup is restored and checked at the end
  salvage                     ends the case: all disks are dumped, salvaged with an earlier backup and restored
Expected: intact rows serve, every read is within the bounds of the history, and the final rows are exact. --control omits the damage.
With --scattered, each replica has random bad blocks in the first half of those files, and the load covers that half.
"""
import concurrent.futures
import dataclasses
import glob
import itertools
import math
import os
import random
import signal
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import UNKNOWN_OUTCOME_STATUSES, Cluster, require_condition, run_case, wait_until  # noqa: E402
from log_library import CUSTOMER_HOLDS, ROWS, Reader, invert_byte  # noqa: E402

ROW_COUNT, HOT_ROW_COUNT, INITIAL_QUANTITY, PRICE, CHANGE_FILE_FLAG = 6000, 12, 10**8, 7, 1 << 8
CUSTOMERS, SKUS = ([f"{prefix}-{number:05}" for number in range(ROW_COUNT)] for prefix in ("customer", "sku"))
PATCHED_SKUS, HELD_SKU, FIRST_LIMIT = SKUS[1:3], SKUS[HOT_ROW_COUNT], 10**5
START_TIME, IS_SCATTERED = time.monotonic(), "--scattered" in sys.argv


def print_progress(*values):
    print(f"{time.monotonic() - START_TIME:6.1f}", *values, flush=True)


@dataclasses.dataclass
class Write:
    path: str
    body: dict
    key: str
    deltas: dict
    sent_at: float = dataclasses.field(default_factory=time.monotonic)
    answered_at: float = math.inf
    status_code: int = 0
    response: dict = None


def read_manifest(store_directory):
    """Returns the table, the path and the number of deferred rows of each file."""
    try:
        with open(os.path.join(store_directory, "MANIFEST-A"), "rb") as file:
            reader = Reader(file.read()[8:])
        files = []
        for _ in range([reader.read_uint() for _ in range(5)][-1]):
            number, table, *_, range_count = (reader.read_uint() for _ in range(10))
            for _ in range(2 * range_count):
                reader.skip_bytes()
            reader.read_uint()
            deferred_count = range_count if table & CHANGE_FILE_FLAG else 0
            for _ in range(deferred_count):
                reader.read_uint()
                reader.skip_bytes()
            files.append((table % CHANGE_FILE_FLAG, os.path.join(store_directory, f"{number:06}.sst"), deferred_count))
        return files
    except (FileNotFoundError, IndexError):
        return []


def list_files(cluster, node):
    return [file for path in glob.glob(os.path.join(cluster.get_data_directory(node), "state", "*")) for file in read_manifest(path)]


def get_row_path(name):
    return f"/v1/skus/{name}" if name.startswith("sku") else f"/v1/customers/{name}/account"


def get_quantity(row):
    return row["balance"] if "balance" in row else row["stock"]


class Load:
    def __init__(self, cluster):
        self.cluster, self.writes, self.reads, self.refundable, self.violations = cluster, [], [], [], []
        self.keys, self.is_running, self.hot_share = itertools.count(), threading.Event(), 0.6
        # The limits that each SKU may have: the last acknowledged one, and those with unknown outcomes.
        self.acknowledged_limits, self.unknown_limits = dict.fromkeys(PATCHED_SKUS, FIRST_LIMIT), {sku: set() for sku in PATCHED_SKUS}
        self.steps = [self.send_write] * 10 + [self.send_read] * 3 + [lambda sku=sku: self.send_patch(sku) for sku in PATCHED_SKUS]

    def start_workers(self):
        def run_worker(step):
            while self.is_running.is_set():
                step()
                time.sleep(0.04)
        self.is_running.set()
        self.threads = [threading.Thread(target=run_worker, args=(step,), daemon=True) for step in self.steps]
        for thread in self.threads:
            thread.start()

    def stop_workers(self):
        self.is_running.clear()
        for thread in self.threads:
            thread.join()

    def send_request(self, *arguments):
        return self.cluster.send_request(random.choice(self.cluster.nodes), *arguments, timeout=1)[:2]

    def choose_name(self, names):
        if IS_SCATTERED and random.random() < 0.7:
            return random.choice(names[HOT_ROW_COUNT + 1:ROW_COUNT // 2:29])
        return random.choice(names[:HOT_ROW_COUNT] if random.random() < self.hot_share else names[-200:])

    def send_write(self):
        customer, sku, key, roll, amount = self.choose_name(CUSTOMERS), self.choose_name(SKUS), f"key-{next(self.keys)}", random.random(), random.randint(1, 9)
        path = f"/v1/customers/{customer}/"
        if roll < 0.1 and self.refundable and self.hot_share:
            order = self.refundable.pop()
            write = Write(f"/v1/orders/{order.response['order_id']}/refunds", {"restock": True}, key, {name: -delta for name, delta in order.deltas.items()})
        elif roll < 0.2:
            write = Write(path + "deposits", {"amount": amount}, key, {customer: amount})
        elif roll < 0.3:
            write = Write(f"/v1/skus/{sku}/adjustments", {"delta": -amount}, key, {sku: -amount})
        elif roll < 0.45 and self.hot_share:
            write = Write(path + "holds", {"lines": [{"sku": HELD_SKU, "quantity": 1, "unit_price": PRICE}], "ttl_seconds": amount}, key, {})
        else:
            write = Write(path + "checkouts", {"lines": [{"sku": sku, "quantity": amount, "unit_price": PRICE}]}, key, {customer: -amount * PRICE, sku: -amount})
        self.writes.append(write)
        self.record_result(write, *self.send_request("POST", write.path, write.body, key))

    def record_result(self, write, status_code, response):
        if status_code in UNKNOWN_OUTCOME_STATUSES or write.status_code:
            return
        write.status_code, write.response, write.answered_at = status_code, response, time.monotonic()
        if status_code >= 300 and response.get("code") != "limit_exceeded":
            self.violations.append(f"declined: {write}")
        elif write.path.endswith("checkouts"):
            self.refundable.append(write)

    def send_read(self):
        name, sent_at = self.choose_name(random.choice((CUSTOMERS, SKUS))), time.monotonic()
        status_code, row = self.send_request("GET", get_row_path(name))
        if status_code == 200:
            self.reads.append((name, get_quantity(row), sent_at, time.monotonic()))
        elif status_code not in UNKNOWN_OUTCOME_STATUSES:
            self.violations.append(f"GET {name}: {status_code} {row}")

    def send_patch(self, sku):
        time.sleep(0.2)
        if self.hot_share and self.check_limit(sku, *self.send_request("GET", get_row_path(sku))):
            limit = FIRST_LIMIT + 1 + next(self.keys)
            if self.send_request("PATCH", f"/v1/skus/{sku}", {"purchase_limit": limit})[0] == 200:
                self.acknowledged_limits[sku] = limit
            else:
                self.unknown_limits[sku].add(limit)

    def check_limit(self, sku, status_code, row):
        if status_code == 200 and row["purchase_limit"] not in self.unknown_limits[sku] | {self.acknowledged_limits[sku]}:
            self.violations.append(f"{sku} is {row}, expected the purchase_limit {self.acknowledged_limits[sku]}")
        return status_code == 200

    def resolve_writes(self, writes):
        def resolve_write(write):
            if self.violations:
                return
            status_code, response = self.cluster.retry_request("POST", write.path, write.body, write.key)
            if status_code in UNKNOWN_OUTCOME_STATUSES or write.status_code and response.get("order_id") != write.response.get("order_id"):
                self.violations.append(f"the replay of {write} got {status_code} {response}")
            self.record_result(write, status_code, response)
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(resolve_write, writes))

    def check_history(self, has_patches=True):
        """The workers must be stopped. It adds a last read of each row, whose bounds are equal."""
        self.resolve_writes([write for write in self.writes if not write.status_code] + random.sample(self.writes, min(100, len(self.writes))))
        writes_by_name = {}
        for write in self.writes:
            for name in write.deltas if write.status_code < 300 else ():
                writes_by_name.setdefault(name, []).append(write)
        for name in writes_by_name if not self.violations else ():
            sent_at = time.monotonic()
            self.reads.append((name, get_quantity(self.cluster.require_request("GET", get_row_path(name))), sent_at, time.monotonic()))
        for name, quantity, sent_at, answered_at in self.reads:
            writes = writes_by_name.get(name, ())
            base = INITIAL_QUANTITY + sum(write.deltas[name] for write in writes if write.answered_at < sent_at)
            deltas = [write.deltas[name] for write in writes if write.answered_at >= sent_at and write.sent_at < answered_at]
            low, high = base + sum(min(delta, 0) for delta in deltas), base + sum(max(delta, 0) for delta in deltas)
            if not low <= quantity <= high:
                self.violations.append(f"{name} was {quantity} at {sent_at - START_TIME:.1f} s, expected {low} to {high}")
        print_progress(f"checked {len(self.reads)} reads and {len(self.writes)} writes")
        self.reads = []
        for sku in PATCHED_SKUS if has_patches else ():
            self.check_limit(sku, *self.cluster.retry_request("GET", get_row_path(sku)))


def choose_offsets(path):
    return [offset for offset in range(40, os.path.getsize(path) // 2, 1000) if random.random() < 0.6] if IS_SCATTERED else [40]


def damage_rows(cluster, nodes):
    """Returns each node's damaged bytes as paths and offsets."""
    damage = {node: [(path, offset) for table, path, count in list_files(cluster, node) if table in (ROWS, CUSTOMER_HOLDS) and not count
                     for offset in choose_offsets(path)] for node in nodes}
    for path, offset in itertools.chain(*damage.values()):
        invert_byte(path, offset)
    return damage


def choose_members(cluster, excluded=()):
    return [random.choice([node for node in nodes if node not in excluded]) for nodes in (cluster.order_nodes, cluster.payment_nodes)]


def count_deferred_rows(cluster):
    return {node: sum(count for *_, count in list_files(cluster, node)) for node in cluster.nodes[:10]}


def inject_fault(cluster, kind, mended_nodes):
    if kind in ("kill", "reboot", "erase"):
        for _ in range(1 if kind == "erase" else 3):
            nodes = choose_members(cluster, mended_nodes)
            (cluster.kill_nodes if kind == "kill" else cluster.power_off_nodes)(nodes)
            if kind == "erase":
                cluster.erase_disks(nodes)
            cluster.start_nodes(nodes)
            time.sleep(3)
        if kind == "erase" and not wait_until(lambda: all(cluster.send_request(node, "GET", "/readyz?voting=true")[0] == 200 for node in nodes), 40, 1):
            return f"{nodes} do not rejoin: {cluster.run_command('status')[1]}"
    elif kind == "pause":
        for _ in range(2):
            nodes = list(set(cluster.get_leaders().values()))[:2]
            cluster.signal_nodes(nodes, signal.SIGSTOP)
            time.sleep(3)
            cluster.signal_nodes(nodes, signal.SIGCONT)
            time.sleep(1)
    return None


def run_round(load, kind, is_control):
    cluster, command = load.cluster, None
    mended_nodes, members = choose_members(cluster), cluster.nodes[:10]
    load.start_workers()
    if kind == "lagging":
        cluster.kill_nodes(mended_nodes, signal.SIGTERM)
        members = [node for node in members if node not in mended_nodes]
    other_nodes = choose_members(cluster, mended_nodes)
    if kind == "outdated":
        cluster.kill_nodes(other_nodes)
        time.sleep(33)
    time.sleep(random.uniform(3, 6))
    if kind != "live":
        cluster.kill_nodes(members)
    if kind == "empty":
        cluster.erase_disks(other_nodes)
    damage = damage_rows(cluster, [] if is_control else [node for node in members if kind != "outdated" or node not in other_nodes])
    for nodes in zip(random.sample(cluster.order_nodes, 5), random.sample(cluster.payment_nodes, 5)) if kind == "live" else [members]:
        time.sleep(random.uniform(0, 2))
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
    print_progress(kind, "restarted; the other members are", other_nodes)
    if kind == "frozen":
        time.sleep(1.5)
        cluster.signal_nodes(other_nodes, signal.SIGSTOP)
    intact_cart = {"lines": [{"sku": SKUS[-201], "quantity": 1, "unit_price": PRICE}]}
    result = cluster.retry_request("POST", f"/v1/customers/{CUSTOMERS[-201]}/checkouts", intact_cart, f"intact-{next(load.keys)}", retry_timeout=45)
    if result[0] != 201:
        return f"a checkout of intact rows got {result}: {cluster.run_command('status')[1]}"
    if kind == "frozen":
        cluster.signal_nodes(other_nodes, signal.SIGCONT)
    print_progress(kind, "a checkout of intact rows has committed")
    time.sleep(4)
    print_progress(kind, "deferred rows:", count_deferred_rows(cluster), "; mending", mended_nodes)
    if violation := inject_fault(cluster, kind, mended_nodes):
        return violation
    if kind == "salvage":
        return salvage_cluster(load)
    if kind in ("backup", "resize"):
        arguments = ("--out", load.backup_directory) if kind == "backup" else ("--order-nodes", "10", "--payment-nodes", "10")
        command = concurrent.futures.ThreadPoolExecutor(1).submit(cluster.run_command, kind, *arguments, timeout=100)
        concurrent.futures.wait([command], 15)
    if kind == "lagging":
        time.sleep(18)
        for node in members:  # A restart drops the log's entries before the checkpoint.
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
            time.sleep(1)
        cluster.start_nodes(mended_nodes)
    else:
        cluster.kill_nodes(mended_nodes)
        for path, offset in itertools.chain(*(damage.get(node, ()) for node in mended_nodes)):
            if os.path.exists(path):
                invert_byte(path, offset)
        cluster.start_nodes(mended_nodes)

    def is_repaired():
        statuses = [cluster.send_request(node, "GET", "/v1/status")[1] for node in cluster.nodes]
        is_voting = all(cluster.send_request(node, "GET", "/readyz?voting=true")[0] == 200 for node in cluster.nodes[:10])
        return is_voting and not any(count_deferred_rows(cluster).values()) and "refused until" not in str(statuses) and "repairing it" not in str(statuses)
    if not wait_until(is_repaired, 60, 1):
        return f"no repair within 60 s: {count_deferred_rows(cluster)} {cluster.run_command('status')[1]}"
    print_progress("repaired", glob.glob(os.path.join(cluster.directory, "data", "*", "*.replaced-*")))
    if command:
        print_progress(kind, command.result())
    time.sleep(2)
    load.stop_workers()
    load.check_history()
    return "\n".join(load.violations[:10])


def salvage_cluster(load):
    cluster, environment = load.cluster, load.cluster.environment
    load.stop_workers()
    cluster.kill_nodes(cluster.nodes)
    output_directory = environment.create_path("salvaged")
    print_progress(environment.require_tool("salvage", "--from", *cluster.dump_nodes(cluster.nodes), load.backup_directory, "--out", output_directory)[-3000:])
    load.cluster = Cluster(environment)
    load.cluster.require_command("restore", "--from", output_directory)
    load.check_history(has_patches=False)
    return "\n".join(load.violations[:10])


def find_violation(environment, is_control):
    faults = os.environ.get("FAULTS", "none kill erase pause").split()
    cluster = Cluster(environment, "order_groups = 2\npayment_groups = 2").bootstrap()
    skus = [{"sku": sku, "price": PRICE, "stock": INITIAL_QUANTITY, **({"purchase_limit": FIRST_LIMIT} if sku in PATCHED_SKUS else {})} for sku in SKUS]
    cluster.require_request("POST", "/v1/skus", {"skus": skus})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": INITIAL_QUANTITY} for customer in CUSTOMERS]})
    load = Load(cluster)
    load.backup_directory = environment.create_path("backup")
    cluster.require_command("backup", "--out", load.backup_directory)
    if "resize" in faults:
        cluster.add_spares([f"{prefix}{number}" for prefix in "op" for number in range(6, 11)])
    require_condition(wait_until(lambda: all(any(table == ROWS for table, *_ in list_files(cluster, node)) for node in cluster.nodes[:10]), 40), "no checkpoint")
    for kind in faults:
        if violation := run_round(load, kind, is_control):
            return violation
    cluster = load.cluster
    if not wait_until(lambda: get_quantity(cluster.require_request("GET", get_row_path(HELD_SKU))) == INITIAL_QUANTITY, 30, 1):
        return f"the holds do not expire: {cluster.require_request('GET', get_row_path(HELD_SKU))}"
    if "backup" in faults:
        cluster.kill_nodes(cluster.nodes)
        cluster = Cluster(environment)
        cluster.require_command("restore", "--from", load.backup_directory)
    exit_status, output = cluster.run_command("audit")
    return f"audit failed: {output}" if exit_status != 0 else None


if __name__ == "__main__":
    run_case(find_violation)
