"""Runs burst_storefront.mjs directly, through HAProxy and through HAProxy with --certificate, during faults and proxy reloads.

NODE_BINARY selects Node.js, and SEED the faults. The control has none.
"""
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, build_typescript_client, run_case, run_program


def inject_fault(cluster: Cluster, kind: str, names: list[str]) -> None:
    processes = [cluster.processes[name] for name in names]
    if kind == "partition":
        cluster.run_command("fault", "partition", *names)
    elif kind == "drop":
        ports = ",".join(str(cluster.ports[name]) for name in names)
        run_program("nft", f"table ip fault {{ chain input {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}; }}")
    else:
        for process in processes:
            process.send_signal({"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[kind])
    time.sleep(6)
    if kind == "partition":
        cluster.run_command("fault", "heal")
    elif kind == "drop":
        run_program("nft", "delete table ip fault")
    for name, process in zip(names, processes):
        if kind == "pause":
            process.send_signal(signal.SIGCONT)
        elif kind in ("kill", "stop"):
            process.wait()
            cluster.start_nodes([name])


def check_load(environment: Environment) -> tuple[bool, str]:
    generator, cluster, port = random.Random(os.environ.get("SEED", "1")), Cluster(environment), environment.base_port + 90
    cluster.install_api_certificate()
    cluster.start_cluster()
    certificate_path = cluster.directory / "proxy.pem"
    certificate_path.write_text((cluster.config / "api.pem").read_text() + (cluster.config / "api.key").read_text())
    environment.set_host_addresses({"order-10.example": ["127.0.0.1"]})
    proxies = {port: cluster.start_proxy(port)}
    (cluster.directory / f"haproxy-{port + 1}.cfg").write_text(cluster.require_command("haproxy", "--bind", f"127.0.0.1:{port + 1}", "--certificate", certificate_path))
    proxies[port + 1] = environment.start_process(f"haproxy-{port + 1}", "haproxy", "-f", cluster.directory / f"haproxy-{port + 1}.cfg")
    routes = {"nodes": [cluster.get_url(f"order-{number}") for number in (1, 3, 5)], "proxy": [f"http://127.0.0.1:{port}"], "tls-proxy": [f"https://order-10.example:{port + 1}"]}
    arguments = (os.environ.get("NODE_BINARY", "node"), Path(__file__).with_name("burst_storefront.mjs"), environment.directory / "typescript" / "dist" / "src" / "index.js")
    storefronts = {name: environment.start_process(name, *arguments, cluster.read_token(), cluster.get_trust_file(), *urls, stdin=subprocess.PIPE) for name, urls in routes.items()}
    lines = []
    time.sleep(4)
    for kind in generator.sample(["kill", "stop", "pause", "partition", "drop", "reload"], 6):
        numbers = generator.choice([(1, 2), (1, 2), (3, 4), (5,)])
        lines.append(f"{time.strftime('%T')} FAULT {kind} {numbers}")
        if IS_CONTROL:
            time.sleep(6)
        elif kind == "reload":
            for proxy_port, proxy in proxies.items():
                proxies[proxy_port] = environment.start_process(f"haproxy-{proxy_port}", "haproxy", "-f", cluster.directory / f"haproxy-{proxy_port}.cfg", "-sf", str(proxy.pid))
        else:
            inject_fault(cluster, kind, [f"{role}-{number}" for role in ("order", "payment") for number in numbers])
        cluster.require_command("status", "--wait", "60s")
        time.sleep(4)
    for process in storefronts.values():
        assert process.stdin
        process.stdin.close()
    for name, process in storefronts.items():
        try:
            exit_status = str(process.wait(50))
        except subprocess.TimeoutExpired:
            exit_status = "none"
        lines += [f"{line[:8]} {name}: {line[8:]}" for line in environment.read_log(name).splitlines()[:80]]
        lines += [f"{name}: VIOLATION exit status {exit_status}"] * (exit_status != "0")
    print("\n".join(sorted(lines, key=lambda line: line[:8])))
    print(*(environment.read_log(f"haproxy-{proxy_port}").count("ALERT") for proxy_port in proxies), "alerts;", [proxy.poll() for proxy in proxies.values()])
    violation_count = sum("VIOLATION" in line for line in lines) + sum(environment.read_log(name).count("VIOLATION") for name in storefronts)
    return violation_count > 0, f"{violation_count} lines with a violation"


run_case(check_load, build_typescript_client)
