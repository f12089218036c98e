"""Runs burstcheck with the race detector: HTTP/1.1 and HTTP/2, directly, through HAProxy and through a TCP load balancer that checks /readyz.

The faults include dropped packets between the clients and a zone. SEED selects them. The control has none.
"""
import json
import os
import random
import signal
import subprocess
import time

from clients_library import IS_CONTROL, LOCAL_ADDRESS, SOURCE_DIRECTORY, Cluster, Environment, run_case, run_program, wait_until


def start_balancer(cluster: Cluster, port: int) -> None:
    servers = "".join(f"  server {name} {LOCAL_ADDRESS}:{api_port} check check-ssl verify none inter 500ms fall 2 rise 1\n" for name, api_port in cluster.ports.items())
    (cluster.directory / "balancer.cfg").write_text("global\n  maxconn 2000\nlisten nodes\n  mode tcp\n  timeout connect 1s\n  timeout client 60s\n  timeout server 60s\n"
                                                    f"  bind {LOCAL_ADDRESS}:{port}\n  balance roundrobin\n  option httpchk GET /readyz\n{servers}")
    cluster.environment.start_process("balancer", "haproxy", "-f", cluster.directory / "balancer.cfg")
    wait_until("a response of the balancer", lambda: cluster.send_request(f"https://order-1.example:{port}", "GET", "/healthz")[0] == 200)


def inject_fault(cluster: Cluster, kind: str, names: list[str]) -> None:
    processes = [cluster.processes[name] for name in names]
    if kind == "partition":
        cluster.run_command("fault", "partition", *names)
    elif kind in ("drop", "loss"):
        ports, share = ",".join(str(cluster.ports[name]) for name in names), "numgen random mod 100 < 15" if kind == "loss" else ""
        rules = "; ".join(f"tcp {field} {{ {ports} }} {share} drop" for field in ("dport", "sport"))
        run_program("nft", f"table ip fault {{ chain input {{ type filter hook input priority 0; {rules}; }}; }}")
    else:
        for process in processes:
            process.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    time.sleep(8)
    if kind == "partition":
        cluster.run_command("fault", "heal")
    elif kind in ("drop", "loss"):
        run_program("nft", "delete table ip fault")
    for name, process in zip(names, processes):
        if kind == "pause":
            process.send_signal(signal.SIGCONT)
        elif kind == "kill":
            process.wait()
            cluster.start_nodes([name])


def check_load(environment: Environment) -> tuple[bool, str]:
    generator, cluster = random.Random(os.environ.get("SEED", "1")), Cluster(environment)
    cluster.install_api_certificate()
    cluster.start_cluster()
    cluster.start_proxy(environment.base_port + 90)
    start_balancer(cluster, environment.base_port + 91)
    nodes = [cluster.get_url(f"order-{number}") for number in (1, 3, 5)]
    routes = {
        "nodes": {"Endpoints": nodes}, "few": {"Endpoints": nodes, "MaxConnections": 12}, "unrouted": {"Endpoints": nodes, "DisableRouting": True},
        "proxy": {"Endpoints": [f"http://127.0.0.1:{environment.base_port + 90}"], "DisableRouting": True},
        "balancer": {"Endpoints": [f"https://order-1.example:{environment.base_port + 91}"], "DisableRouting": True},
    }
    configs = {f"{name}-http{version}": {**route, "Token": cluster.read_token(), "DisableHTTP2": version == 1} for name, route in routes.items() for version in (1, 2)}
    configs["few-http2"]["BatchSize"] = 10
    checker = environment.start_process("checker", environment.directory / "burstcheck", cluster.get_trust_file(), json.dumps(configs), stdin=subprocess.PIPE)
    steps = []
    try:
        time.sleep(4)
        for kind in [] if IS_CONTROL else generator.sample(["kill", "pause", "partition", "drop", "loss"] * 2, 10):
            numbers = generator.choice([(1, 2), (1, 2), (3, 4), (5,)])
            steps.append(f"{time.strftime('%T')} FAULT {kind} {numbers}")
            inject_fault(cluster, kind, [f"{role}-{number}" for role in ("order", "payment") for number in numbers])
            steps.append(f"{time.strftime('%T')} END")
            cluster.require_command("status", "--wait", "60s")
            time.sleep(4)
        checker.communicate(timeout=90)
    finally:
        log = environment.read_log("checker")
        print("\n".join(sorted(steps + log.splitlines(), key=lambda line: line[:8]))[-30000:])
    cluster.require_command("audit")
    return "VIOLATION" in log or checker.returncode != 0, f"{log.count('VIOLATION')} violations, {log.count('DATA RACE')} races; {log.splitlines()[-1]}"


run_case(check_load, lambda directory: run_program("go", "build", "-race", "-buildvcs=false", "-o", directory, "./e2e/cases/clients/burstcheck", cwd=SOURCE_DIRECTORY))
