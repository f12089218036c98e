"""Sends writes at the API's limits, and compares all lists, reads and replays before and after each operation.

PREVIOUS_BINARY is a build of 67b5aa4f. SEED selects the writes, and STEPS the operations. It uses 150 ports.
"""
import concurrent.futures
import json
import os
import random
import re
import time
import urllib.parse

from cluster_library import require_condition, run_case, run_tool
from mixed_release_sequences import MixedCluster, group_events

MAX_AMOUNT, WRITE_COUNT, THREAD_COUNT = 2**53 - 1, 60, 6
STEPS = "roll,resize,finalization,salvage,finalization,resize,restore,finalization,empty_disks,resize,salvage"


def quote(name):
    return urllib.parse.quote(name, safe="")


class Writer:
    def __init__(self, seed):
        self.random, self.writes, self.orders, self.holds, self.prices = random.Random(seed), [], [], [], {}
        self.customers = [self.create_name(128) for _ in range(8)]
        self.skus = [self.create_name(128) for _ in range(120)]

    def create_name(self, max_size):
        size = self.random.choice((1, 3, 17, max_size - 1, max_size))
        text = "".join(self.random.choices("abcXYZ09/%?#+;,'\\\"<&é世😀", k=size)).encode()[:size].decode(errors="ignore")
        return text or "x"

    def create_key(self):
        return (f"{self.random.getrandbits(64):x}" + "/%?#+~" * 50)[:self.random.choice((16, 17, 254, 255))]

    def select_amount(self):
        return self.random.choice((1, 1, 7, 127, 128, 2**31, 2**32, 2**52, MAX_AMOUNT - 1, MAX_AMOUNT))

    def create_rows(self, cluster):
        rows = []
        for sku in dict.fromkeys(self.skus):
            row = {"sku": sku, "price": self.random.choice((0, 0, 0, 1, 200)), "stock": self.random.choice((10**6, 2**52, MAX_AMOUNT))}
            if self.random.random() < 0.2:
                row["sale"] = {"price": 0, "starts_at": "1970-01-01T00:00:01Z", "ends_at": "9999-01-01T00:00:00Z", "purchase_limit": MAX_AMOUNT}
            if self.random.random() < 0.2:
                row["purchase_limit"] = self.random.choice((MAX_AMOUNT, 2**52 + 5))
            self.prices[sku] = row.get("sale", row)["price"]
            rows.append(row)
        cluster.require_request("POST", "/v1/skus", {"skus": rows})
        cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": name, "balance": self.select_amount()} for name in self.customers[:6]]})

    def create_lines(self):
        count = self.random.choice((1, 1, 2, 3, 100))
        skus = self.random.choices(self.skus[:4] if count < 100 or self.random.random() < 0.3 else self.skus[4:], k=count)
        return [{"sku": sku, "quantity": self.select_amount() if count < 3 and not self.prices[sku] else 1, "unit_price": self.prices[sku]} for sku in skus]

    def build_write(self):
        choose, customer = self.random.choice, self.random.choice(self.customers)
        kind = choose(("checkouts", "checkouts", "holds", "holds", "deposits", "withdrawals", "adjustment", "adjustment", "refund", "refund", "refund", "use", "release"))
        extras = {"tax": choose((0, 0, self.select_amount())), "metadata": choose(({}, {"k": "é" * 1023}, {f"{i:03}": "" for i in range(600)}, {"a": "\u0000\n"}))}
        extras.update(choose(({}, {"payment": {"authorization": self.create_key(), "amount": MAX_AMOUNT}})))
        if kind == "refund" and self.orders:
            order = choose(self.orders[-6:])
            lines = [{"sku": line["sku"], "quantity": choose((1, line["quantity"]))} for line in order["lines"][:choose((1, 100))]]
            body = choose(({}, {"amount": 0, "lines": lines}, {"amount": max(order["total"] // 3, 1)}, {"amount": order["total"], "lines": lines}))
            return f"/v1/orders/{order['order_id']}/refunds", {"restock": choose((True, False)), **body}
        if kind in ("use", "release") and self.holds:
            hold = choose(self.holds[-6:])
            if kind == "release":
                return f"/v1/holds/{hold['hold_id']}/release", None
            return f"/v1/customers/{quote(hold['customer_id'])}/checkouts", {"lines": hold["lines"][::-1], "hold_id": hold["hold_id"], **extras}
        if kind in ("deposits", "withdrawals"):
            return f"/v1/customers/{quote(customer)}/{kind}", {"amount": self.select_amount()}
        if kind == "holds":
            return f"/v1/customers/{quote(customer)}/holds", {"lines": self.create_lines(), "ttl_seconds": choose((1, 86400))}
        if kind == "checkouts":
            return f"/v1/customers/{quote(customer)}/checkouts", {"lines": self.create_lines(), **extras}
        return f"/v1/skus/{quote(choose(self.skus[:4]))}/adjustments", {"delta": choose((1, 1, -1)) * self.select_amount()}

    def send_writes(self, cluster):
        for _ in range(WRITE_COUNT):
            path, body = self.build_write()
            key = body and self.create_key()
            status_code, response = cluster.retry_request("POST", path, body, key)
            require_condition(status_code in (200, 201, 400, 402, 409, 413), f"{path} {body}: {status_code} {response}"[:2000])
            if key and status_code in (201, 402, 409):
                self.writes.append((path, body, key, status_code, response))
            if status_code == 201 and path.endswith(("checkouts", "holds")):
                (self.holds if path.endswith("holds") else self.orders).append(response)

    def list_wrong_replays(self, cluster):
        writes = self.random.sample(self.writes, min(len(self.writes), 80))
        return [f"the replay of {path} is {actual}, expected {expected}"[:1500] for path, body, key, *expected in writes
                if (actual := list(cluster.retry_request("POST", path, body, key))) != expected]


def read_snapshot(cluster):
    snapshot = {table: {json.dumps(row, sort_keys=True) for row in cluster.list_rows("/v1/" + table)} for table in ("accounts", "skus", "orders", "charges", "holds")}
    return {**snapshot, "events": {json.dumps(item, sort_keys=True) for item in group_events(cluster.list_rows("/v1/events")).items()}}


def start_cluster(environment, generator):
    header = f"order_groups = {generator.randint(1, 3)}\npayment_groups = 1\ninventory_groups = {generator.randint(1, 2)}"
    return MixedCluster(environment, header, generator)


def run_step(name, cluster, environment, generator):
    """Returns the cluster that has the data afterwards."""
    if name in ("roll", "finalization"):
        cluster.is_finalized = cluster.is_finalized or name == "finalization"
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.require_health()
        if name == "finalization":
            cluster.require_command("finalize-upgrade")
    elif name == "empty_disks":
        time.sleep(17)
        cluster.power_off_nodes(["o1", "o2", "p1", "p2"])
        cluster.erase_disks(["o1", "o2", "p1", "p2"])
        cluster.start_nodes(["o1", "o2", "p1", "p2"])
    elif name == "resize":
        cluster.add_spares([f"{role}{number}" for role in "op" for number in range(6, 11)])
        cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "10")
    else:
        path = environment.create_path(name)
        cluster.require_command("backup", "--out", path)
        cluster.kill_nodes(cluster.nodes)
        if name == "salvage":
            sources = cluster.dump_nodes([node for node in cluster.nodes if node[0] != "g"]) + [path] * generator.randint(0, 1)
            path = environment.create_path(name)
            exit_status, output = run_tool(environment.binary, "salvage", "--from", *sources, "--out", path)
            require_condition(exit_status == 0, output)
            print(" ", re.sub(r"\s+", " ", output)[:600])
        cluster = start_cluster(environment, generator)
        cluster.require_command("restore", "--from", path)
    cluster.require_health()
    return cluster


def find_violation(environment, is_control):
    seed = int(os.environ.get("SEED", "1"))
    generator, writers = random.Random(seed), [Writer(seed * 100 + index) for index in range(THREAD_COUNT)]
    cluster = start_cluster(environment, generator).bootstrap()
    for writer in writers:
        writer.create_rows(cluster)
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        for name in os.environ.get("STEPS", STEPS).split(","):
            list(pool.map(lambda writer: writer.send_writes(cluster), writers))
            time.sleep(2.5)
            expected = read_snapshot(cluster)
            cluster = cluster if is_control else run_step(name, cluster, environment, generator)
            actual = read_snapshot(cluster)
            violations = [f"{table}: lost {list(expected[table] - actual[table])[:1]}"[:900] + f", gained {list(actual[table] - expected[table])[:1]}"[:900]
                          for table in expected if expected[table] != actual[table]]
            violations += [violation for listed in pool.map(lambda writer: writer.list_wrong_replays(cluster), writers) for violation in listed]
            exit_status, output = cluster.run_command("audit")
            print(f"step {name}: { {table: len(rows) for table, rows in actual.items()} }", flush=True)
            if violations or exit_status != 0:
                return f"after {name}: " + "\n".join(violations[:8]) + output[-2000:]
    return None


if __name__ == "__main__":
    run_case(find_violation)
