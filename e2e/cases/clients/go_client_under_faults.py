"""Runs clientcheck with TLS and host names through a growth, a shrink and faults of single nodes and zones. The control has no faults.

SEED selects the faults. --api-certificate uses api.pem, and renews it under load.
"""
import os
import random
import signal
import subprocess
import sys
import time

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case, run_program


def inject_faults(cluster: Cluster, generator: random.Random, fault_count: int) -> None:
    for _ in range(0 if IS_CONTROL else fault_count):
        kind, numbers = generator.choice(["kill", "stop", "pause", "partition"]), generator.choice([(1, 2), (1, 2), (3, 4), (0,), (1,), (2,)])
        names = [name for name in cluster.processes if int(name.partition("-")[2]) % 5 in numbers]
        print(time.strftime("%T"), kind, *names, flush=True)
        if kind == "partition":
            cluster.run_command("fault", "partition", *names)
        else:
            for name in names:
                cluster.processes[name].send_signal({"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[kind])
        time.sleep(generator.uniform(2, 8))
        if kind == "partition":
            cluster.run_command("fault", "heal")
        elif kind == "pause":
            for name in names:
                cluster.processes[name].send_signal(signal.SIGCONT)
        else:
            for name in names:
                cluster.processes[name].wait()
            cluster.start_nodes(names)
        cluster.require_command("status", "--wait", "60s")


def check_load(environment: Environment) -> tuple[bool, str]:
    generator, cluster = random.Random(os.environ.get("SEED", "1")), Cluster(environment)
    if "--api-certificate" in sys.argv:
        cluster.install_api_certificate(extra_name_count=500)
    cluster.start_cluster()
    cluster.require_command("add-nodes", "--topology", cluster.write_topology(6))
    spares = [name for name in cluster.ports if name not in cluster.processes]
    cluster.start_nodes(spares)
    cluster.require_command("status", "--wait", "60s")
    port = environment.base_port + 90
    cluster.start_proxy(port)
    checker = environment.start_process(
        "checker", environment.directory / "clientcheck", "-endpoints", ",".join(cluster.get_url(f"order-{number}") for number in (1, 3, 5)),
        "-proxy", f"http://127.0.0.1:{port}", "-trust", cluster.get_trust_file(), stdin=subprocess.PIPE, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token()})
    try:
        time.sleep(2)
        inject_faults(cluster, generator, 4)
        if "--api-certificate" in sys.argv:
            cluster.install_api_certificate()
            for process in cluster.processes.values():
                run_program(environment.binary, "reload", "--pid", str(process.pid))
        for node_count in ("10", "5"):
            print(time.strftime("%T"), "resize to", node_count, flush=True)
            cluster.require_command("resize", "--order-nodes", node_count, "--payment-nodes", node_count)
            inject_faults(cluster, generator, 4)
        cluster.require_command("settings", "retired_group_retention=10s")
        time.sleep(25)
        print(time.strftime("%T"), "remove the freed nodes", flush=True)
        cluster.require_command("remove-nodes", *spares)
        for name in spares:
            cluster.processes.pop(name).kill()
        inject_faults(cluster, generator, 4)
        checker.communicate(timeout=90)
    finally:
        print(environment.read_log("checker")[-12000:])
    if checker.returncode != 0:
        raise RuntimeError(f"clientcheck exited with {checker.returncode}")
    cluster.require_command("audit")
    log = environment.read_log("checker")
    return "VIOLATION" in log, f"{log.count('VIOLATION')} violations, {log.count('FAILURE')} failed calls; {log.splitlines()[-1]}"


run_case(check_load, lambda directory: build_go_package(directory, "e2e/cases/clients/clientcheck"))
