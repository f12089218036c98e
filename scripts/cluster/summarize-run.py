#!/usr/bin/env python3
"""Prints one run of host.sh: its totals, worst seconds, changes of leader, and each host's CPU time, steal time and packets.

Usage: summarize-run.py CLUSTER_DIRECTORY NAME OUTPUT_DIRECTORY...
Each OUTPUT_DIRECTORY has the files of one or more hosts. CHECKOUTDB is the binary (default: checkoutdb).
"""
import json
import math
import os
import re
import subprocess
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

Event = tuple[float, str, str, str]
WORST_SECOND_COUNT = 10
HOST_COLUMNS = ("busy", "steal", "node user", "node system", "segments", "resent", "dials", "connections")
LOG_LINE = re.compile(r'time=(\S+) level=\w+ msg="(elected leader|transferring leadership|node started|the process was paused[^"]*|a quorum finds[^"]*)"(.*)')


def print_timeline(result: dict[str, Any]) -> None:
    latency = result["latency"]
    print(f"committed {result['committed_per_s']:.0f}/s, {result['errors']} errors, {result['retries']} retries; "
          f"p50 {latency['p50_ms']:.0f}, p99 {latency['p99_ms']:.0f}, longest {latency['max_ms']:.0f} ms")
    print("p99 by second:", *(f"{interval['latency']['p99_ms']:.0f}" for interval in result["timeline"]))
    print("second committed/s    p50    p99 longest")
    worst = sorted(result["timeline"], key=lambda interval: -float(interval["latency"]["p99_ms"]))[:WORST_SECOND_COUNT]
    for interval in sorted(worst, key=lambda interval: float(interval["start_s"])):
        latency = interval["latency"]
        print(f"{interval['start_s']:6.0f} {interval['committed_per_s']:11.0f} {latency['p50_ms']:6.0f} {latency['p99_ms']:6.0f} {latency['max_ms']:7.0f}")


def read_events(log_paths: list[Path], start_time: float) -> list[Event]:
    """Returns (seconds since start_time, node, message, attributes), in order."""
    return sorted((datetime.fromisoformat(match[1]).timestamp() - start_time, path.stem, match[2], match[3])
                  for path in log_paths for match in map(LOG_LINE.match, path.read_text().splitlines()) if match)


def read_host_usage(path: Path) -> list[float]:
    """Returns the values of HOST_COLUMNS. A tick is 10 ms, and those of a node start again with its process."""
    samples = [[float(field) for field in (row[0], *row[2:])] for row in map(str.split, path.read_text().splitlines())]
    seconds = samples[-1][0] - samples[0][0]
    totals = [sum(max(b[column] - a[column], 0) for a, b in zip(samples, samples[1:])) for column in range(1, 8)]
    return [total / 100 / seconds for total in totals[:4]] + [total / seconds for total in totals[4:]] + [samples[-1][8]]


def print_hosts(cpu_paths: list[Path], nodes_path: Path, events: list[Event]) -> None:
    leaders = {attributes.split()[0].removeprefix("group="): node for _, node, message, attributes in events if message == "elected leader"}
    rows = [line.split() for line in nodes_path.read_text().splitlines()]
    usage_by_class = defaultdict(list)

    def print_row(title: str, usage: list[float], *notes: str) -> None:
        print(f"{title:32}", *(f"{value:11.{2 if index < 4 else 0}f}" for index, value in enumerate(usage)), *notes)

    print(f"{'host; cores, or count/s':32}", *(f"{column:>11}" for column in HOST_COLUMNS), "groups led at the end")
    for path in cpu_paths:
        lines = path.read_text().splitlines()
        if len(lines) < 2:
            continue
        host, usage = lines[0].split()[1], read_host_usage(path)
        names = [row[2] if row[1] != "load" else "load" for row in rows if row[0] == host]
        groups = [group for group, node in leaders.items() if node in names]
        kinds = "+".join(sorted({group.split("-")[0] for group in groups} - {"metadata"}))
        usage_by_class[f"{kinds} leader" if kinds else "load" if names[0] == "load" else "follower"].append(usage)
        print_row(f"{host} {names[0]}", usage, *groups)
    for host_class, usages in sorted(usage_by_class.items()):
        for title, share in (("p50", 0.5), ("p90", 0.9), ("max", 1)):
            print_row(f"{len(usages)} x {host_class}, {title}", [sorted(values)[math.ceil(share * len(values)) - 1] for values in zip(*usages)])


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    directory, name = Path(sys.argv[1]), sys.argv[2]

    def list_files(pattern: str) -> list[Path]:
        return [path for output_directory in sys.argv[3:] for path in sorted(Path(output_directory).glob(pattern))]

    merge = [os.environ.get("CHECKOUTDB", "checkoutdb"), "bench-merge", "--config", str(directory / "config"), "--skip-audit", "--json"]
    # bench-merge exits with 1 after a run with errors, and still prints the result.
    result = json.loads(subprocess.run([*merge, *list_files(f"{name}.*.json")], stdout=subprocess.PIPE).stdout)
    print_timeline(result)
    events = read_events(list_files("*.log"), datetime.fromisoformat(result["started_at"]).timestamp())
    events = [event for event in events if event[0] <= result["timeline"][-1]["start_s"] + 1]
    for seconds, node, message, attributes in events:
        if seconds >= 0:
            print(f"{seconds:8.2f} {node} {message}{attributes}")
    print_hosts(list_files(f"{name}.*.cpu"), directory / "nodes", events)


if __name__ == "__main__":
    main()
