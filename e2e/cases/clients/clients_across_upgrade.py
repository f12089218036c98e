"""Runs clients through a rolling upgrade from 67b5aa4f, `finalize-upgrade`, a growth and a shrink, with TLS, host names, proxy reloads and faults.

It needs BINARY_67B5AA4F and SOURCE_67B5AA4F, a checkout of that commit. CHECKER is `go`, `previous-go`, `typescript` (both releases) or `feed`.
SEED selects the faults. --api-certificate uses api.pem. --resize-first also grows the cluster before the upgrade. The control has no faults.
"""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, build_typescript_client, run_case, run_program

CHECKER = os.environ.get("CHECKER", "go")


def build_checker(directory: Path) -> None:
    if CHECKER == "feed":
        return
    previous_source, package = Path(os.environ["SOURCE_67B5AA4F"]), "e2e/cases/clients/clientcheck"
    if CHECKER == "go":
        build_go_package(directory, package)
        return
    shutil.copytree(previous_source, directory / "previous", ignore=shutil.ignore_patterns(".git", "node_modules", "dist", "cases"))
    if CHECKER == "previous-go":
        shutil.copytree(Path(__file__).with_name("clientcheck"), directory / "previous" / package)
        run_program("go", "build", "-trimpath", "-buildvcs=false", "-o", directory, f"./{package}", cwd=directory / "previous")
    else:
        build_typescript_client(directory)
        run_program("npm", "ci", "--prefer-offline", "--no-audit", "--no-fund", cwd=directory / "previous" / "clients" / "typescript")


def print_step(*words: str) -> None:
    print(time.strftime("%T"), *words, flush=True)


def inject_faults(cluster: Cluster, generator: random.Random, fault_count: int) -> None:
    for _ in range(0 if IS_CONTROL else fault_count):
        kind, numbers = generator.choice(["kill", "pause", "partition"]), generator.choice([(1, 2), (3, 4), (0,), (1,)])
        names = [name for name in cluster.processes if int(name.partition("-")[2]) % 5 in numbers]
        print_step(kind, *names)
        if kind == "partition":
            cluster.run_command("fault", "partition", *names)
        else:
            for name in names:
                cluster.processes[name].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        time.sleep(generator.uniform(2, 8))
        if kind == "partition":
            cluster.run_command("fault", "heal")
        for name in names:
            if kind == "pause":
                cluster.processes[name].send_signal(signal.SIGCONT)
            elif kind == "kill":
                cluster.processes[name].wait()
                cluster.start_nodes([name])
        cluster.require_command("status", "--wait", "60s")


class Proxy:
    """HAProxy, which serves TLS with api.pem if the cluster has one."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.port = cluster, cluster.environment.base_port + 90
        self.process: subprocess.Popen[bytes] | None = None
        self.flags, self.url = ["--bind", f"127.0.0.1:{self.port}"], f"http://127.0.0.1:{self.port}"
        if (cluster.config / "api.pem").exists():
            (cluster.directory / "proxy.pem").write_text((cluster.config / "api.pem").read_text() + (cluster.config / "api.key").read_text())
            self.flags, self.url = ["--bind", f":{self.port}", "--certificate", str(cluster.directory / "proxy.pem")], f"https://order-1.example:{self.port}"
        self.reload_file()

    def reload_file(self) -> None:
        path = self.cluster.directory / "haproxy.cfg"
        path.write_text(self.cluster.require_command("haproxy", *self.flags))
        self.process = self.cluster.environment.start_process("haproxy", "haproxy", "-f", path, *(["-sf", str(self.process.pid)] if self.process else []))
        time.sleep(3)


def start_checker(environment: Environment, cluster: Cluster, proxy: Proxy) -> subprocess.Popen[bytes]:
    urls = [cluster.get_url(f"order-{number}") for number in (1, 3, 5)]
    if CHECKER == "feed":
        return environment.start_process("checker", sys.executable, Path(__file__).with_name("feed_check.py"), cluster.read_token(), cluster.get_trust_file(),
                                         *map(cluster.get_url, cluster.ports), stdin=subprocess.PIPE)
    if CHECKER != "typescript":
        return environment.start_process("checker", environment.directory / "clientcheck", "-endpoints", ",".join(urls), "-proxy", proxy.url, "-trust", cluster.get_trust_file(),
                                         stdin=subprocess.PIPE, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token()})
    modules = {"new": "typescript", "previous": "previous/clients/typescript"}
    clients = {f"{release}-{route}": [str(environment.directory / module / "dist/src/index.js"), *endpoints]
               for release, module in modules.items() for route, endpoints in (("nodes", urls), ("proxy", [proxy.url]))}
    rows = [{"sku": f"{name}-{index}", "price": 100, "stock": 1_000_000} for name in clients for index in range(2)]
    (cluster.directory / "skus.csv").write_text("sku,price,stock\n" + "".join(f"{row['sku']},{row['price']},{row['stock']}\n" for row in rows))
    cluster.require_command("import", "skus", cluster.directory / "skus.csv")
    return environment.start_process("checker", "node", Path(__file__).with_name("typescript_check.mjs"), cluster.read_token(), cluster.get_trust_file(), json.dumps(clients),
                                     stdin=subprocess.PIPE)


def check_upgrade(environment: Environment) -> tuple[bool, str]:
    new_binary, environment.binary = environment.binary, Path(os.environ["BINARY_67B5AA4F"])
    generator, cluster = random.Random(os.environ.get("SEED", "1")), Cluster(environment)
    if "--api-certificate" in sys.argv:
        cluster.install_api_certificate()
    cluster.start_cluster()
    cluster.require_command("add-nodes", "--topology", cluster.write_topology(6))
    cluster.start_nodes([name for name in cluster.ports if name not in cluster.processes])
    cluster.require_command("status", "--wait", "60s")
    proxy = Proxy(cluster)
    checker = start_checker(environment, cluster, proxy)

    def resize_cluster(node_count: str) -> None:
        print_step("resize to", node_count)
        cluster.require_command("resize", "--order-nodes", node_count, "--payment-nodes", node_count)
        inject_faults(cluster, generator, 2)
        proxy.reload_file()

    try:
        inject_faults(cluster, generator, 2)
        if "--resize-first" in sys.argv:
            resize_cluster("10")
        environment.binary = new_binary
        for numbers in ((1, 2), (3, 4), (0,)):
            names = [name for name in cluster.processes if int(name.partition("-")[2]) % 5 in numbers]
            print_step("upgrade", *names)
            for name in names:
                cluster.processes[name].terminate()
            for name in names:
                cluster.processes[name].wait()
            cluster.start_nodes(names)
            cluster.require_command("status", "--wait", "60s")
            time.sleep(4)
        print_step("finalize")
        cluster.require_command("finalize-upgrade")
        inject_faults(cluster, generator, 2)
        proxy.reload_file()
        for node_count in ("5", "10") if "--resize-first" in sys.argv else ("10", "5"):
            resize_cluster(node_count)
        cluster.require_command("settings", "retired_group_retention=10s")
        time.sleep(25)
        inject_faults(cluster, generator, 2)
        checker.communicate(timeout=90)
    finally:
        print(environment.read_log("checker")[-12000:], environment.read_log("haproxy")[-300:])
    if checker.returncode != 0:
        raise RuntimeError(f"the checker exited with {checker.returncode}")
    cluster.require_command("audit")
    log = environment.read_log("checker")
    return "VIOLATION" in log, f"{log.count('VIOLATION')} violations, {log.count('FAILURE')} failed calls; {log.splitlines()[-1]}"


run_case(check_upgrade, build_checker)
