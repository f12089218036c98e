"""The ledger of examples/capture belongs to a cursor file. After a restore, going from one consumer to two captures a repeated order again.

The control keeps one consumer, and reads the feed again from its start.
"""
import os
import re

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case, run_program


def run_consumer(cluster: Cluster, cursor_name: str, *flags: str) -> str:
    directory = cluster.environment.directory
    return run_program(directory / "capture", "-endpoints", cluster.get_url("order-1"), "-cursor-file", directory / cursor_name, "-exit-when-idle", *flags,
                       env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token("events")})


def check_captures(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment, has_tls=False)
    cluster.start_cluster()
    cluster.require_command("backup", "--out", environment.directory / "backup")
    assert cluster.send_checkout(cluster.get_url("order-1"), "ann") == 201
    calls = run_consumer(cluster, "cursor")
    for process in cluster.processes.values():
        process.kill()
        process.wait()

    restored = Cluster(environment, "restored", has_tls=False)
    restored.start_nodes(restored.ports)
    restored.require_command("restore", "--from", environment.directory / "backup")
    assert restored.send_checkout(restored.get_url("order-1"), "ann") == 201
    calls += run_consumer(restored, "cursor")
    if IS_CONTROL:
        (environment.directory / "cursor").unlink()
        calls += run_consumer(restored, "cursor")
    else:
        calls += "".join(run_consumer(restored, f"cursor-{index}", "-partitions", "2", "-partition", str(index)) for index in range(2))
    amounts = {key: int(amount) for amount, key in re.findall(r"^capture (\d+) .*\(key (.*)\)$", calls, re.MULTILINE)}
    return sum(amounts.values()) > 100, f"{sum(amounts.values())} was captured on an authorization of 100, under {len(amounts)} keys"


run_case(check_captures, lambda directory: build_go_package(directory, "examples/capture"))
