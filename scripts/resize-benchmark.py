#!/usr/bin/env python3
"""Grows a dev cluster and shrinks it again under load, and reports the latency and what has survived."""
import argparse
import json
import shutil
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

Event = tuple[str, str]
WARMUP_SECONDS, IDLE_SECONDS = 4, 10
PARTITION = "/v1/events?partition=0/256&limit=10000"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--earlier-binary", help="an earlier release, which writes the stored orders")
    parser.add_argument("--restore", action="store_true", help="resize a cluster that was restored from a backup of the stored orders")
    parser.add_argument("--output-directory", type=Path, help="a new directory for the nodes' logs and the result of bench")
    for name, default in dict(orders=30_000_000, accounts=1_000_000, load_rate=300_000, rate=15_000, duration=600, order_nodes=20, payment_nodes=20, base_port=7100).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    return parser.parse_args()


def run_command(*arguments: object) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments[1]} exited with {result.returncode}: {result.stderr[-600:]} {result.stdout[-300:]}")
    return result.stdout


@contextmanager
def start_cluster(binary: str, directory: Path, *flags: object) -> Iterator[Path]:
    """Yields the configuration directory."""
    dev = subprocess.Popen([binary, "dev", "--dir", directory, "--zone-rtt", "2ms", *map(str, flags)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not (directory / "config" / "cluster.toml").exists() and dev.poll() is None:
            time.sleep(0.2)
        if "--no-bootstrap" not in flags:
            run_command(binary, "status", "--config", directory / "config", "--wait", "5m")
        yield directory / "config"
    finally:
        dev.terminate()
        dev.wait()


def add_spares(options: argparse.Namespace, config: Path) -> None:
    """Registers the spares and a gateway, which dev starts with its next run."""
    nodes = [("order", i) for i in range(options.order_nodes - 5)] + [("payment", i) for i in range(options.payment_nodes - 5)] + [("gateway", 0)]
    path = config.parent / "spares.toml"
    path.write_text("".join(
        f'[[nodes]]\nname = "added-{role}-{i + 1}"\nrole = "{role}"\nzone = "{"ababc"[i % 5]}"\n'
        f'peer_address = "127.0.0.1:{options.base_port + 20 + 2 * index}"\napi_address = "127.0.0.1:{options.base_port + 21 + 2 * index}"\n'
        for index, (role, i) in enumerate(nodes)))
    run_command(options.binary, "add-nodes", "--config", config, "--topology", path)


class Probe:
    """Sends each request once, to the gateway, and records every unexpected answer."""

    def __init__(self, config: Path) -> None:
        self.url = "http://" + tomllib.loads((config / "cluster.toml").read_text())["nodes"][-1]["api_address"]
        self.token = (config / "admin.token").read_text().split()[0]
        self.request_count, self.is_stopped, self.cursor = 0, False, ""
        self.failures: list[str] = []
        self.cutover_times: list[float] = []
        self.events: list[Event] = []
        self.earlier_writes: list[tuple[str, dict[str, Any], Any, Any]] = []

    def send_request(self, path: str, body: object = None, key: str = "", expected_status: int = 200) -> Any:
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})}
        self.request_count += 1
        try:
            response = urllib.request.urlopen(urllib.request.Request(self.url + path, json.dumps(body).encode() if body else None, headers))
        except urllib.error.HTTPError as error:
            response = error
        if response.status != expected_status:
            self.failures.append(f"{path[:40]}: {response.status}")
            return None
        return json.load(response)

    def require_equal(self, subject: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.failures.append(f"{subject} differs")

    def read_feed(self, events: list[Event], cursor: str) -> str:
        while (page := self.send_request(PARTITION + (cursor and "&cursor=" + cursor))) is not None:
            events += [(event["order"]["customer_id"], event["event_id"]) for event in page["data"]]
            cursor = page["next_cursor"]
            if len(page["data"]) == 0 and not page.get("has_more"):
                break
        return cursor

    def send_bulk_requests(self) -> None:
        names = [f"bulk-{self.request_count}-{i}" for i in range(100)]
        if created := self.send_request("/v1/accounts", {"accounts": [{"customer_id": name, "balance": 1} for name in names]}):
            self.require_equal("the count of created accounts", created["created"], len(names))
        self.send_request("/v1/orders?limit=10")
        self.cursor = self.read_feed(self.events, self.cursor)

    def follow_topology(self) -> None:
        step = max(group.get("step", 0) for group in self.send_request("/v1/topology")["groups"] if group["state"] == "active")
        self.cutover_times += [time.time()] * (step - len(self.cutover_times))

    def repeat_call(self, call: Callable[[], None]) -> threading.Thread:
        def run_loop() -> None:
            while not self.is_stopped:
                call()
                time.sleep(0.1)
        thread = threading.Thread(target=run_loop, daemon=True)
        thread.start()
        return thread

    def store_writes(self, prefix: str) -> None:
        """Gives each of 32 customers a card order that reaches a purchase limit, and a hold."""
        self.send_request("/v1/skus", {"skus": [{"sku": prefix, "price": 1, "stock": 99, "purchase_limit": 1}, {"sku": prefix + "-held", "price": 1, "stock": 99}]})
        for i in range(32):
            path, lines = f"/v1/customers/{prefix}-{i}", [{"sku": prefix + "-held", "quantity": 1, "unit_price": 1}]
            cart = {"lines": [{"sku": prefix, "quantity": 1, "unit_price": 1}], "payment": {"authorization": "first", "amount": 1}}
            order = self.send_request(path + "/checkouts", cart, "order", 201)
            self.earlier_writes.append((path, cart, order, self.send_request(path + "/holds", {"lines": lines, "ttl_seconds": 86400}, "hold", 201)))

    def check_writes(self, key: str) -> None:
        for path, cart, order, hold in self.earlier_writes:
            self.require_equal("a replay", self.send_request(path + "/checkouts", cart, "order", 201), order)
            self.require_equal("a hold", self.send_request("/v1/holds/" + hold["hold_id"]), hold)
            self.send_request("/v1/charges/" + order["order_id"])
            self.send_request(path + "/checkouts", {**cart, "lines": hold["lines"]}, key + "-authorization", 402)
            self.send_request(path + "/checkouts", {**cart, "payment": {"authorization": key, "amount": 1}}, key + "-limit", 409)

    def check_feed(self) -> None:
        self.read_feed(self.events, self.cursor)
        fresh_events: list[Event] = []
        self.read_feed(fresh_events, "")
        self.require_equal("the resumed feed", *(sorted(events, key=lambda event: event[0]) for events in (self.events, fresh_events)))
        self.require_equal("the count of distinct events", len(set(self.events)), len(self.events))


def report_phase(name: str, timeline: list[dict[str, Any]], start: float, end: float, cutover_offsets: list[float]) -> None:
    intervals = [interval for interval in timeline if start - 1 < interval["start_s"] < end]
    others = [i["latency"]["p99_ms"] for i in intervals if not any(offset - 1.5 < i["start_s"] < offset + 0.2 for offset in cutover_offsets)]
    print(f"{name}: {end - start:.0f} s, {sum(start <= offset <= end for offset in cutover_offsets)} cutovers, "
          f"longest wait {max(i['latency']['max_ms'] for i in intervals):.0f} ms; other seconds' p99: median {sorted(others)[len(others) // 2]:.0f} ms, "
          f"worst {max(others):.0f} ms, {sum(p99 > 50 for p99 in others)} of {len(others)} over 50 ms")


def read_host_ticks() -> tuple[int, int]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def measure_resizes(options: argparse.Namespace, config: Path, data_flags: list[str]) -> bool:
    probe = Probe(config)
    probe.store_writes("small")
    probe.cursor = probe.read_feed(probe.events, "")
    start_time, start_ticks = time.time() + 3, read_host_ticks()
    with tempfile.TemporaryFile() as output:
        bench = subprocess.Popen([options.binary, "bench", "--config", config, *data_flags, "--skip-load", "--json", "--rate", str(options.rate), "--ramp-up",
                                  "--warmup", f"{WARMUP_SECONDS}s", "--duration", f"{options.duration}s",
                                  "--start-at", datetime.fromtimestamp(start_time, timezone.utc).isoformat()], stdout=output)
        threads, phases = [probe.repeat_call(probe.send_bulk_requests), probe.repeat_call(probe.follow_topology)], []
        try:
            time.sleep(3 + WARMUP_SECONDS)
            for name, order_nodes, payment_nodes in (("grow", options.order_nodes, options.payment_nodes), ("shrink", 5, 5)):
                time.sleep(IDLE_SECONDS)
                start = time.time() - start_time
                run_command(options.binary, "resize", "--config", config, "--order-nodes", order_nodes, "--payment-nodes", payment_nodes)
                phases.append((name, start, time.time() - start_time))
                probe.check_writes(name)
                probe.store_writes(name)
            time.sleep(max(start_time + WARMUP_SECONDS + options.duration - time.time(), 0))
            probe.is_stopped = True
            steal_ticks, total_ticks = (end - start for start, end in zip(start_ticks, read_host_ticks()))
            bench.wait()
        finally:
            bench.kill()
        output.seek(0)
        result = json.load(output)
    if options.output_directory:
        shutil.copytree(config.parent / "logs", options.output_directory)
        (options.output_directory / "bench.json").write_text(json.dumps({"start_time": start_time, **result}))
    for thread in threads:
        thread.join()
    probe.check_feed()
    offsets = [cutover_time - start_time for cutover_time in probe.cutover_times]
    for name, start, end in [("before", WARMUP_SECONDS, phases[0][1] - 1), *phases]:
        report_phase(name, result["timeline"], start, end, offsets)
    latency, is_covered = result["latency"], phases[-1][2] < WARMUP_SECONDS + options.duration
    print(f"whole run: {result['errors']} errors, p50/p99/max {latency['p50_ms']:.0f}/{latency['p99_ms']:.0f}/{latency['max_ms']:.0f} ms, bench exit status {bench.returncode}, "
          f"{(result['audit'] or {}).get('orders', 0)} orders audited, steal {100 * steal_ticks / total_ticks:.1f}%" + ("" if is_covered else "; --duration was too short"))
    print("seconds over 50 ms:", [(round(i["start_s"]), round(i["latency"]["p99_ms"])) for i in result["timeline"] if i["latency"]["p99_ms"] > 50][:40])
    print("phases:", [(round(start), round(end)) for _, start, end in phases], "cutovers:", [round(offset, 1) for offset in offsets])
    print(f"probes: {probe.request_count} requests, {len(probe.events)} events, {len(probe.failures)} failures {probe.failures[:5]}")
    return is_covered and bench.returncode == 0 and not probe.failures and latency["max_ms"] < 1000


def main() -> int:
    options = parse_arguments()
    data_flags, loader = ["--prefix", "resize", "--accounts", str(options.accounts)], options.earlier_binary or options.binary
    with tempfile.TemporaryDirectory() as root:
        directory, backup = Path(root, "first"), Path(root, "backup")
        with start_cluster(loader, directory, "--base-port", options.base_port) as config:
            run_command(loader, "bench", "--config", config, *data_flags, "--skip-audit", "--batch", 200, "--rate", options.load_rate,
                        "--duration", f"{options.orders / options.load_rate}s", "--timeout", "5m", "--max-in-flight", 20_000_000, "--reads", 0)
            if options.restore:
                run_command(loader, "backup", "--config", config, "--out", backup)
        if options.restore:
            shutil.rmtree(directory)
            with start_cluster(options.binary, directory, "--base-port", options.base_port, "--no-bootstrap") as config:
                run_command(options.binary, "restore", "--config", config, "--from", backup)
        with start_cluster(options.binary, directory) as config:
            add_spares(options, config)
        with start_cluster(options.binary, directory) as config:
            is_passed = measure_resizes(options, config, data_flags)
            print("disk:", run_command("du", "-sh", directory).split()[0])
    return 0 if is_passed else 1


if __name__ == "__main__":
    raise SystemExit(main())
