"""Adds holds and carts without a sale to sale_boundaries_under_clock_faults.py, and reports early expiries and writes that do not resume.

Besides that script's scenarios, SCENARIO=one-way-members takes CLOCKS (such as "o2=-60 o3=-60"), and the node lists DOWN, ONE_WAY (send-only),
DELAYED (default: ONE_WAY) and RESTART (default: o1). --control leaves all clocks correct. It uses 50 ports.
"""
import collections
import datetime
import os
import random
import threading
import time
import uuid

import sale_boundaries_under_clock_faults as sales
from cluster_library import run_case

TTL_SECONDS, MAX_TIMESTAMP_ERROR_SECONDS = 2, 1


class HoldRun(sales.SaleRun):
    def __init__(self, cluster, is_control):
        cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "plain", "price": sales.PRICE, "stock": 10**6}]})
        super().__init__(cluster, is_control)
        self.hold_times, self.plain_times, self.holds, self.errors = [], [], collections.deque(), []
        self.threads = [threading.Thread(target=target, daemon=True) for target in (self.send_holds, self.send_holds, self.send_plain_carts, self.read_holds)]
        self.started_at, self.read_count = time.time(), 0
        for thread in self.threads:
            thread.start()
        RUNS.append(self)

    def send_write(self, collection, fields):
        key, lines = uuid.uuid4().hex, [{"sku": "plain", "quantity": 1, "unit_price": sales.PRICE}]
        return self.cluster.send_request(random.choice(("o1", "o2", "o3")), "POST", f"/v1/customers/{key}/{collection}", {"lines": lines, **fields}, key, timeout=2)[:2]

    def send_plain_carts(self):
        while not self.is_stopped.wait(0.05):
            if self.send_write("checkouts", {"payment": {"authorization": uuid.uuid4().hex, "amount": sales.PRICE}})[0] == 201:
                self.plain_times.append(time.time())

    def send_holds(self):
        while not self.is_stopped.wait(0.05):
            sent_at = time.time()
            status_code, body = self.send_write("holds", {"ttl_seconds": TTL_SECONDS})
            if status_code == 201:
                self.hold_times.append(time.time())
                expires_at = datetime.datetime.fromisoformat(body["expires_at"]).timestamp()
                self.errors.append(sent_at + TTL_SECONDS - expires_at)
                self.holds.append((body["hold_id"], expires_at))

    def read_holds(self):
        while not self.is_stopped.wait(0.01):
            if self.holds and time.time() > self.holds[0][1] - 0.2:
                hold_id, expires_at = self.holds.popleft()
                body = self.cluster.send_request("o2", "GET", f"/v1/holds/{hold_id}", timeout=1)[1]
                self.read_count += time.time() < expires_at and "hold_id" in body
                if body.get("status") == "expired" and time.time() < expires_at:
                    self.violations.append(("early expiry", 0, time.time() * 1000 - self.first_ms))

    def get_longest_gap(self, times):
        times = [self.started_at, *sorted(times), time.time()]
        return round(max(later - earlier for earlier, later in zip(times, times[1:])), 1)


def run_one_way_members(run):
    for setting in os.environ.get("CLOCKS", "").split():
        run.set_offset(setting.split("=")[0], int(setting.split("=")[1]))
    time.sleep(2)
    run.cluster.kill_nodes(os.environ.get("DOWN", "").split())
    if nodes := os.environ.get("DELAYED", os.environ.get("ONE_WAY", "")).split():
        run.set_delay(nodes)
    if nodes := os.environ.get("ONE_WAY", "").split():
        run.cluster.require_command("fault", "partition", *nodes, "--one-way", "in")
    for _ in range(int(os.environ.get("RESTART_COUNT", "2"))):
        run.restart_nodes(os.environ.get("RESTART", "o1").split())
        time.sleep(6)
    print("status has clocks_disagree:", "clocks have times" in run.cluster.run_command("status")[1])


def find_violation(environment, is_control):
    violation = sales.find_violation(environment, is_control)
    run = RUNS[0]
    early_count = sum(error > MAX_TIMESTAMP_ERROR_SECONDS for error in run.errors)
    print(f"{len(run.hold_times)} holds, {run.read_count} read just before expires_at; expires_at up to {max(run.errors, default=0):.3f} s early; longest gaps in seconds: "
          f"holds {run.get_longest_gap(run.hold_times)}, plain carts {run.get_longest_gap(run.plain_times)}, sale carts {run.get_longest_gap(run.commit_times)}")
    return "; ".join(filter(None, (violation, early_count and f"{early_count} holds with an early expires_at")))


RUNS = []
if __name__ == "__main__":
    sales.SaleRun, sales.SCENARIOS["one-way-members"] = HoldRun, run_one_way_members
    run_case(find_violation)
