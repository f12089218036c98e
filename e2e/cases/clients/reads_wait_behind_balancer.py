"""Sequential readers use a TCP load balancer, the generated HAProxy file, or the nodes, while one zone is cut off or paused.

The client must replace a connection that has yielded timeouts for 2 s. The control has no fault.
ROUTES selects the clients, such as nodes-http1 or proxy-http2, and FAULTS is a list of partition and pause. Both are separated by commas.
READERS lists further builds of sequentialreads, separated by colons, which run at the same time for comparison.
"""
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from clients_library import IS_CONTROL, LOCAL_ADDRESS, Cluster, Environment, build_go_package, run_case, wait_until

MAX_READ_SECONDS = 3.5


def start_balancer(cluster: Cluster, port: int) -> None:
    servers = "".join(f"  server {name} {LOCAL_ADDRESS}:{api_port} check check-ssl verify none inter 500ms fall 2 rise 1\n" for name, api_port in cluster.ports.items())
    (cluster.directory / "balancer.cfg").write_text("global\n  maxconn 2000\nlisten nodes\n  mode tcp\n  timeout connect 1s\n  timeout client 60s\n  timeout server 60s\n"
                                                    f"  bind {LOCAL_ADDRESS}:{port}\n  balance roundrobin\n  option httpchk GET /readyz\n{servers}")
    cluster.environment.start_process("balancer", "haproxy", "-f", cluster.directory / "balancer.cfg")
    wait_until("a response of the balancer", lambda: cluster.send_request(f"https://order-1.example:{port}", "GET", "/healthz")[0] == 200)


def inject_fault(cluster: Cluster, kind: str) -> None:
    names = [f"{role}-{number}" for role in ("order", "payment") for number in (3, 4)]
    if kind == "partition":
        cluster.require_command("fault", "partition", *names)
        time.sleep(9)
        cluster.require_command("fault", "heal")
        return
    for signal_number, seconds in ((signal.SIGSTOP, 9), (signal.SIGCONT, 0)):
        for name in names:
            cluster.processes[name].send_signal(signal_number)
        time.sleep(seconds)


def check_reads(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.install_api_certificate()
    cluster.start_cluster()
    cluster.start_proxy(environment.base_port + 90)
    start_balancer(cluster, environment.base_port + 91)
    endpoints = {"nodes": [cluster.get_url(name) for name in cluster.ports], "proxy": [f"http://127.0.0.1:{environment.base_port + 90}"],
                 "balancer": [f"https://order-1.example:{environment.base_port + 91}"]}
    configs = {f"{name}-http{version}": {"Endpoints": urls, "Token": cluster.read_token(), "DisableRouting": True, "DisableHTTP2": version == 1}
               for name, urls in endpoints.items() for version in (1, 2)}
    configs = {name: configs[name] for name in os.environ.get("ROUTES", "balancer-http2").split(",")}
    programs = [environment.directory / "sequentialreads", *(Path(path) for path in os.environ.get("READERS", "").split(":") if path)]
    longest_seconds = 0.0
    for index, kind in enumerate(os.environ.get("FAULTS", "partition").split(",")):
        readers = [environment.start_process(f"{index}-{program.name}", program, cluster.get_trust_file(), json.dumps(configs), stdin=subprocess.PIPE) for program in programs]
        time.sleep(6)
        if not IS_CONTROL:
            inject_fault(cluster, kind)
        time.sleep(3)
        for program, reader in zip(programs, readers):
            reader.communicate(timeout=10)
            rows = [line.split(" ", 2) for line in environment.read_log(f"{index}-{program.name}").splitlines()]
            for name in configs:
                durations = sorted(float(row[1]) for row in rows if row[0] == name)
                print(kind, program.name, name, durations, {row[2] for row in rows if row[0] == name and row[2] != "<nil>"} or "")
                if program == programs[0]:
                    longest_seconds = max([longest_seconds, *durations])
        cluster.require_command("status", "--wait", "60s")
    return longest_seconds > MAX_READ_SECONDS, f"the longest read took {longest_seconds} s; expected at most {MAX_READ_SECONDS}"


run_case(check_reads, lambda directory: build_go_package(directory, "e2e/cases/clients/sequentialreads"))
