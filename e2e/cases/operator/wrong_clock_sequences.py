"""Runs the steps of operator_sequences.py while up to two wall clocks of each replica set are wrong, and change.

SEED, STEP_COUNT and STEPS are as there. With ALL_CLOCKS=1, all clocks of a cluster also share an error of minutes, which changes between steps.
It uses 150 ports.
"""
import datetime
import os
import random
import threading
import time

from clock_library import ClockOffsets
from cluster_library import run_case
from operator_sequences import Sequence

OFFSETS = (-400 * 86400, -7200, -20, -2, 0, 2, 20, 7200, 400 * 86400)
STEPS = ("backup", "restore", "move", "salvage", "resize", "resize", "recovery", "majority_recovery", "replacement", "dump")


class WrongClockSequence(Sequence):
    def __init__(self, environment, seed):
        self.clocks, self.common_offsets, self.faulty_numbers = ClockOffsets(environment), {}, random.sample(range(5), 2)
        super().__init__(environment, seed)
        threading.Thread(target=self.change_clocks, daemon=True).start()

    def change_clocks(self):
        while True:
            for cluster in self.environment.clusters[-2:]:
                for node in cluster.nodes:
                    is_faulty = (int(node[1:]) - 1) % 5 in self.faulty_numbers and int(node[1:]) < 11
                    if not is_faulty or random.random() < 0.4:
                        self.clocks.offsets[cluster, node] = self.common_offsets.get(cluster, 0) + is_faulty * random.choice(OFFSETS)
            time.sleep(2)


def check_timestamps(load):
    offset, violations = time.time() - time.monotonic(), []
    for write in (write for client in load.clients for write in client.writes if write.kind != "release" and "created_at" in (write.response or {})):
        created_at = datetime.datetime.fromisoformat(write.response["created_at"]).timestamp() - offset
        if not write.sent_at - 3 <= created_at <= write.answered_at + 3 and not hasattr(write, "is_reported"):
            write.is_reported = True
            violations.append(f"created_at is {created_at - write.sent_at:.2f} s after the start of a {write.kind}")
    return violations


def find_violation(environment, is_control):
    sequence = WrongClockSequence(environment, int(os.environ.get("SEED", "1")))
    load = sequence.load
    for name in os.environ["STEPS"].split(",") if "STEPS" in os.environ else [None] * int(os.environ.get("STEP_COUNT", "8")):
        name, started_at = "load" if is_control else name or sequence.random.choice(STEPS), time.monotonic()
        if "ALL_CLOCKS" in os.environ:
            load.pause_clients()
            load.read_snapshot(sequence.cluster)  # A short hold keeps its expires_at when the clocks are set back.
            sequence.common_offsets[sequence.cluster] = sequence.random.choice((-1800, -600, -60, 0))
            time.sleep(5)
        print("starting", name, sequence.faulty_numbers, sequence.common_offsets.get(sequence.cluster), flush=True)
        load.is_running.set()
        time.sleep(2)
        getattr(sequence, "run_" + name)()
        if not load.violations:
            sequence.cluster.require_health()
            load.pause_clients()
        if not load.violations:
            load.check_state(sequence.cluster)
            if "ALL_CLOCKS" not in os.environ and (violations := check_timestamps(load)):
                print(f"  {len(violations)} wrong timestamps: {violations[:4]}")
        waits = [write.answered_at - write.sent_at for client in load.clients for write in client.writes if write.sent_at > started_at]
        print(f"step {name}: {time.monotonic() - started_at:.0f} s, {len(waits)} writes, longest {max(waits, default=0):.1f} s", flush=True)
        if load.violations:
            return f"{len(load.violations)} violations after {name}:\n" + "\n".join(load.violations[:12])
    return None


if __name__ == "__main__":
    run_case(find_violation)
