"""Sends carts just after a sale's start or end during the faults of SCENARIO. Reports false declines, wrong prices, and writes that do not resume.

Every 10 ms one SKU's sale starts and another's ends. SCENARIO is a key of SCENARIOS. --control leaves all clocks correct.
In stalled-starts, SLOW_CLOCKS names nodes that keep running with a slow clock. The scenario upgrade needs PREVIOUS_BINARY, a build of 67b5aa4f. It uses 50 ports.
"""
import datetime
import os
import random
import signal
import threading
import time
import uuid

from clock_library import ClockOffsets
from cluster_library import Cluster, require_condition, run_case

INTERVAL_MS, SALE_COUNT, BUYER_COUNT, PRICE = 10, 7000, 6, 100
SCENARIO, DELAY_MS = os.environ.get("SCENARIO", "restarts"), int(os.environ.get("DELAY_MS", "150"))


def format_time(milliseconds):
    return datetime.datetime.fromtimestamp(milliseconds / 1000, datetime.UTC).isoformat(timespec="milliseconds")


class SaleRun:
    def __init__(self, cluster, is_control):
        self.cluster, self.is_control, self.clocks = cluster, is_control, ClockOffsets(cluster.environment)
        self.first_ms, self.is_stopped = int(time.time() + 3) * 1000, threading.Event()
        self.commit_times, self.violations, self.waits, self.is_judged = [], [], [], True
        skus = []
        for index in range(SALE_COUNT):
            boundary = format_time(self.first_ms + index * INTERVAL_MS)
            skus.append({"sku": f"start-{index}", "price": 2 * PRICE, "stock": 10**6, "on_sale": False,
                         "sale": {"price": PRICE, "starts_at": boundary, "ends_at": format_time(self.first_ms + 10**7)}})
            skus.append({"sku": f"end-{index}", "price": 2 * PRICE, "stock": 10**6, "sale": {"price": PRICE, "starts_at": format_time(self.first_ms - 10**7), "ends_at": boundary}})
        for start in range(0, len(skus), 5000):
            cluster.require_request("POST", "/v1/skus", {"skus": skus[start:start + 5000]})
        time.sleep(max(self.first_ms / 1000 + 0.1 - time.time(), 0))

    def send_carts(self):
        while not self.is_stopped.wait(random.random() * 0.03):
            sent_ms, key, kind, is_judged = time.time() * 1000, uuid.uuid4().hex, random.choice(("start", "end")), self.is_judged
            index = min(int(sent_ms - self.first_ms - 1) // INTERVAL_MS, SALE_COUNT - 1)
            cart = {"lines": [{"sku": f"{kind}-{index}", "quantity": 1, "unit_price": PRICE}], "payment": {"authorization": key, "amount": PRICE}}
            status_code, body, _ = self.cluster.send_request(random.choice(("o1", "o2", "o3")), "POST", f"/v1/customers/{key}/checkouts", cart, key, timeout=2)
            if status_code == 201:
                self.commit_times.append(sent_ms / 1000)
            if is_judged and (kind, status_code) in (("start", 409), ("end", 201)):
                self.violations.append((body.get("code", "commit at the price of an ended sale"), sent_ms - self.first_ms - index * INTERVAL_MS, sent_ms - self.first_ms))

    def wait_for_commit(self):
        started_at = time.time()
        while max(self.commit_times[-20:], default=0) < started_at and time.time() < started_at + 20:
            time.sleep(0.02)
        self.waits.append(round(time.time() - started_at, 1))

    def set_offset(self, node, offset_seconds):
        self.clocks.offsets[self.cluster, node] = 0 if self.is_control else offset_seconds

    def restart_nodes(self, nodes, signal_number=signal.SIGKILL):
        self.cluster.kill_nodes(nodes, signal_number)
        self.cluster.start_nodes(nodes)
        self.wait_for_commit()

    def repeat_restarts(self, select_nodes):
        while time.time() * 1000 < self.first_ms + 40000:
            self.restart_nodes(select_nodes())
            time.sleep(1)

    def set_delay(self, nodes):
        self.cluster.require_command("fault", "slow", *nodes, "--delay", f"{DELAY_MS}ms")


def run_restarts(run):
    run.repeat_restarts(lambda: random.sample(run.cluster.order_nodes, random.choice((3, 4, 5))))


def run_stalled_starts(run):
    slow_nodes = os.environ.get("SLOW_CLOCKS", "").split()
    for node in slow_nodes:
        run.set_offset(node, -60)
    nodes = [node for node in run.cluster.order_nodes if node not in slow_nodes]
    while time.time() * 1000 < run.first_ms + 60000:
        run.cluster.kill_nodes(nodes)
        run.cluster.start_nodes(nodes)
        deadline = time.monotonic() + random.uniform(0.2, 0.6)
        while time.monotonic() < deadline:
            time.sleep(random.uniform(0.005, 0.03))
            run.cluster.signal_nodes(["o1"], signal.SIGSTOP)
            time.sleep(random.uniform(0.02, 0.06))
            run.cluster.signal_nodes(["o1"], signal.SIGCONT)
        run.wait_for_commit()
        time.sleep(0.3)


def run_two_down(run):
    run.cluster.kill_nodes(["o4", "o5"])
    run.set_delay(["o3"])
    run.repeat_restarts(lambda: random.choice((["o1"], ["o2"], ["o1", "o2"])))


def run_relayed(run):
    run.cluster.kill_nodes(["o2"])
    run.cluster.set_faults(["o3", "o4"], drop_from=["o1"])
    run.cluster.set_faults(["o5"], drop_to=["o3"])
    run.repeat_restarts(lambda: ["o1"])


def run_slow_links(run):
    run.set_delay(["o3", "o4", "o5"])
    run.repeat_restarts(lambda: ["o1", "o2"])


def run_stepped_clocks(run):
    def select_nodes():
        for node in ("o1", "o4"):
            run.set_offset(node, random.choice((-3600, -2, 0, 2, 3600)))
        return random.sample(run.cluster.order_nodes, random.choice((1, 2, 3)))
    run.repeat_restarts(select_nodes)


def run_slow_clock(run):
    run.set_offset("o3", -60)
    run.set_delay(["o4", "o5"])
    run.repeat_restarts(lambda: ["o1", "o2"])


def run_one_way(run):
    run.set_offset("o3", -60)
    run.set_delay(["o4", "o5"])
    run.cluster.require_command("fault", "partition", "o4", "o5", "--one-way", "in")
    run.repeat_restarts(lambda: ["o1", "o2"])


def run_upgrade(run):
    run.is_judged, run.cluster.binary = False, run.cluster.environment.binary  # Version 1 has no upper bound.
    for node in run.cluster.nodes:
        run.restart_nodes([node], signal.SIGTERM)
        run.cluster.require_health()
    run.cluster.require_command("finalize-upgrade")
    finalized_at = time.time()
    time.sleep(5)
    times = sorted(moment for moment in run.commit_times if moment > finalized_at - 2)
    print(f"longest gap between commits around finalize-upgrade: {max(later - earlier for earlier, later in zip(times, times[1:])):.2f} s")
    run.is_judged = True
    run.restart_nodes(run.cluster.order_nodes)
    time.sleep(2)


SCENARIOS = {"restarts": run_restarts, "stalled-starts": run_stalled_starts, "two-down": run_two_down, "relayed": run_relayed, "slow-links": run_slow_links,
             "stepped-clocks": run_stepped_clocks, "slow-clock": run_slow_clock, "one-way": run_one_way, "upgrade": run_upgrade}


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 3\npayment_groups = 1", os.environ["PREVIOUS_BINARY"] if SCENARIO == "upgrade" else None).bootstrap()
    cluster.require_health()
    run = SaleRun(cluster, is_control)
    buyers = [threading.Thread(target=run.send_carts) for _ in range(BUYER_COUNT)]
    for buyer in buyers:
        buyer.start()
    try:
        SCENARIOS[SCENARIO](run)
    finally:
        run.is_stopped.set()
        for buyer in buyers:
            buyer.join()
    print(f"{SCENARIO}: {len(run.commit_times)} commits; seconds from each restart to a commit: {run.waits}")
    if run.violations:
        counts = {code: sum(violation[0] == code for violation in run.violations) for code, _, _ in run.violations}
        return (f"{counts}, sent up to {max(violation[1] for violation in run.violations):.0f} ms after the boundary, "
                f"in the seconds {sorted({int(violation[2] / 1000) for violation in run.violations})}")
    require_condition(run.commit_times, "no cart has committed")
    return "no commit within 20 s of a restart" if max(run.waits) >= 20 else None


if __name__ == "__main__":
    run_case(find_violation)
