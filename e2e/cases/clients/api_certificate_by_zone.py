"""Follows deployment.md's installation of a first api.pem, one zone at a time, under load through HAProxy. Each node runs from its export.

The proxy is reloaded WINDOW_SECONDS (default 5) after a zone's distribution. The control distributes and reloads without a new certificate.
--renew then puts a renewed api.pem in the top directory, and reports which certificate the nodes serve.
"""
import os
import ssl
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program

WINDOW_SECONDS = float(os.environ.get("WINDOW_SECONDS", "5"))
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", "6"))
ZONES = {"a": "12", "b": "34", "c": "5"}


class ExportedCluster(Cluster):
    def export_node(self, name: str) -> None:
        self.require_command("export-node", "--name", name, "--out", self.directory / f"export-{name}")

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            self.export_node(name)
            self.processes[name] = self.environment.start_process(
                name, self.environment.binary, "node", "--config", self.directory / f"export-{name}", "--name", name, "--data", self.directory / name)

    def distribute_files(self, names: Iterable[str]) -> None:
        for name in names:
            self.export_node(name)
            run_program(self.environment.binary, "reload", "--pid", str(self.processes[name].pid))

    def get_served_certificate(self, name: str) -> str:
        return ssl.get_server_certificate((name + self.domain, self.ports[name]))


def check_installation(environment: Environment) -> tuple[bool, str]:
    cluster, port = ExportedCluster(environment), environment.base_port + 90
    url, proxy_path = f"http://127.0.0.1:{port}", cluster.directory / f"haproxy-{port}.cfg"
    cluster.start_cluster()
    proxy = cluster.start_proxy(port)
    cluster.require_command("import", "skus", cluster.write_catalog("STOVE"))
    with urllib.request.urlopen(urllib.request.Request(url + "/v1/skus/STOVE", headers={"Authorization": "Bearer " + cluster.read_token()})) as response:
        version_tag = response.headers["ETag"]
    requests: dict[str, Callable[[str], int]] = {
        "checkout": lambda key: cluster.send_checkout(url, key),
        "read": lambda key: cluster.send_request(url, "GET", "/v1/skus/TENT")[0],
        "list": lambda key: cluster.send_request(url, "GET", f"/v1/customers/{key}/orders")[0],
        "feed": lambda key: cluster.send_request(url, "GET", "/v1/events?limit=1")[0],
        "patch": lambda key: cluster.send_request(url, "PATCH", "/v1/skus/STOVE", {"price": 100}, {"If-Match": version_tag})[0],
    }
    phase, stopped = "before", threading.Event()
    statuses: dict[tuple[str, str], Counter[int]] = defaultdict(Counter)

    def send_load(kind: str, worker_index: int) -> None:
        request_count = 0
        while not stopped.wait(0.05):
            request_count += 1
            status = requests[kind](f"{kind}-{worker_index}-{request_count}")
            statuses[phase, kind][status] += 1

    workers = [threading.Thread(target=send_load, args=(kind, index), daemon=True) for kind in requests for index in range(WORKER_COUNT)]
    for worker in workers:
        worker.start()
    time.sleep(3)
    if not IS_CONTROL:
        cluster.install_api_certificate()
        files = {name: (cluster.config / name).read_text() for name in ("api.pem", "api.key")}
        for file_name in files:
            (cluster.config / file_name).unlink()
    for zone, numbers in ZONES.items():
        names, phase = [name for name in cluster.ports if name[-1] in numbers], f"zone {zone} distributed"
        for name in [] if IS_CONTROL else names:
            for file_name, content in files.items():
                (cluster.config / "nodes" / name / file_name).write_text(content)
        cluster.distribute_files(names)
        time.sleep(WINDOW_SECONDS)
        proxy_path.write_text(cluster.require_command("haproxy", "--bind", f"127.0.0.1:{port}"))
        proxy = environment.start_process("haproxy", "haproxy", "-f", proxy_path, "-sf", str(proxy.pid))
        time.sleep(1)
        phase = f"zone {zone} reloaded"
        time.sleep(2)
    stopped.set()
    for worker in workers:
        worker.join()
    for phase_name in dict.fromkeys(phase_name for phase_name, _ in statuses):
        print(phase_name, {kind: dict(statuses[phase_name, kind]) for kind in requests})
    if "--renew" in sys.argv:
        cluster.install_api_certificate()
        cluster.distribute_files(cluster.ports)
        renewed_count = sum(cluster.get_served_certificate(name) == (cluster.config / "api.pem").read_text() for name in cluster.ports)
        print(f"after a renewal in the top directory, all reloads succeed, status exits with {cluster.run_command('status').returncode}, and {renewed_count} of 10 nodes serve it")
    totals = sum(statuses.values(), Counter[int]())
    failure_count = sum(count for status, count in totals.items() if status not in (200, 201, 412))  # Only the first patch has the current version_tag.
    return failure_count > 0, f"{failure_count} of {totals.total()} requests failed"


run_case(check_installation)
