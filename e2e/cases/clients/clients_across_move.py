"""Moves a cluster with api.pem under Go and TypeScript clients, which follow a name, a reloaded HAProxy, or a TCP load balancer that lists both clusters.

The old nodes keep running. The control does not move.
"""
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, build_typescript_client, run_case, run_program

BALANCER_IP = "10.9.3.1"


class SiteCluster(Cluster):
    """All its nodes have one IP address, and names below label.example."""

    def __init__(self, environment: Environment, label: str, ip: str) -> None:
        run_program("ip", "address", "add", f"{ip}/32", "dev", "lo")
        super().__init__(environment, label, f".{label}.example", (ip,))
        for name in ("api.pem", "api.key", "api-ca.pem"):
            shutil.copy(environment.directory / ("api.key" if name == "api.key" else "api.pem"), self.config / name)

    def get_peer_address(self, name: str) -> str:
        return f"{self.api_ips[0]}:{self.ports[name] - 1}"

    def start_nodes(self, names: object) -> None:
        for name, port in self.ports.items():
            self.processes[name] = self.environment.start_process(
                f"{self.label}-{name}", self.environment.binary, "node", "--config", self.config, "--name", name, "--data", self.directory / name,
                "--api-listen-address", f"{self.api_ips[0]}:{port}")


def build_checkers(directory: Path) -> None:
    build_typescript_client(directory)
    build_go_package(directory, "e2e/cases/clients/burstcheck")


def check_move(environment: Environment) -> tuple[bool, str]:
    directory, proxy_port, balancer_port = environment.directory, environment.base_port + 90, environment.base_port + 91
    run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=API", "-keyout", directory / "api.key", "-out", directory / "api.pem",
                "-addext", "subjectAltName=DNS:*.old.example,DNS:*.new.example,DNS:store.example,DNS:balancer.example")
    old, new = SiteCluster(environment, "old", "10.9.1.1"), SiteCluster(environment, "new", "10.9.2.1")
    for path in old.config.glob("*.token"):
        shutil.copy(path, new.config)
    old.start_cluster()
    new.start_nodes(new.ports)
    run_program("ip", "address", "add", f"{BALANCER_IP}/32", "dev", "lo")
    environment.set_host_addresses({"store.example": ["10.9.1.1"], "balancer.example": [BALANCER_IP]})
    servers = "".join(f" server {cluster.label}-{name} {cluster.get_address(name)} check check-ssl verify none inter 1s fall 2 rise 1\n"
                      for cluster in (old, new) for name in cluster.ports)
    (directory / "balancer.cfg").write_text(f"listen store\n mode tcp\n bind {BALANCER_IP}:{balancer_port}\n timeout connect 1s\n timeout client 60s\n timeout server 60s\n"
                                            f" option httpchk GET /readyz\n{servers}")
    environment.start_process("balancer", "haproxy", "-f", directory / "balancer.cfg")
    proxy = old.start_proxy(proxy_port)
    time.sleep(4)
    urls = {"name": f"https://store.example:{old.ports['order-5']}", "proxy": f"http://127.0.0.1:{proxy_port}", "balancer": f"https://balancer.example:{balancer_port}"}
    (directory / "skus.csv").write_text("sku,price,stock\n" + "".join(f"typescript-{name}-{index},100,1000000\n" for name in urls for index in range(2)))
    old.require_command("import", "skus", directory / "skus.csv")
    options = {"routed": {}, "unrouted": {"DisableRouting": True}, "http1-batch": {"DisableHTTP2": True, "BatchSize": 10}}
    configs = {f"{name}-{variant}": {"Endpoints": [url], "Token": old.read_token(), **option} for name, url in urls.items() for variant, option in options.items()}
    clients = {f"typescript-{name}": [str(directory / "typescript/dist/src/index.js"), url] for name, url in urls.items()}
    # Each checker expects only its own orders in the feed, unless it is burstcheck.
    checker = (environment.start_process("checker", directory / "burstcheck", old.get_trust_file(), json.dumps(configs), stdin=subprocess.PIPE)
               if os.environ.get("CHECKER", "go") == "go" else
               environment.start_process("checker", "node", Path(__file__).with_name("typescript_check.mjs"), old.read_token(), old.get_trust_file(), json.dumps(clients),
                                         stdin=subprocess.PIPE, env={**os.environ, "IS_MOVE": "1"}))
    steps = []
    try:
        time.sleep(6)
        if not IS_CONTROL:
            for cluster, *arguments in ((old, "backup", "--out", directory / "backup"), (old, "stop-writes"), (old, "backup", "--out", directory / "backup"),
                                        (new, "restore", "--from", directory / "backup", "--retire", old.config)):
                cluster.require_command(*arguments)
                steps.append(f"{time.strftime('%T')} DONE {arguments[0]}")
            environment.set_host_addresses({"store.example": ["10.9.2.1"]})
            (directory / "next.cfg").write_text(new.require_command("haproxy", "--bind", f"127.0.0.1:{proxy_port}"))
            environment.start_process("next-haproxy", "haproxy", "-f", directory / "next.cfg", "-sf", str(proxy.pid))
            steps.append(f"{time.strftime('%T')} DONE switch")
        time.sleep(20)
        checker.communicate(timeout=90)
    finally:
        log = environment.read_log("checker")
        print("\n".join(line[:220] for line in sorted(steps + log.splitlines(), key=lambda line: line[:8]))[:20000])
    (old if IS_CONTROL else new).require_command("audit")
    return "VIOLATION" in log or checker.returncode != 0, f"{log.count('VIOLATION')} violations, {log.count('FAILURE')} failed calls"


run_case(check_move, build_checkers)
