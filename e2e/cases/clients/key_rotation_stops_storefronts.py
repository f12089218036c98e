"""After the documented rotation of the order nodes' keys, running Go and TypeScript storefronts fail, although they have the new api-bundle.pem.

A third storefront uses HAProxy with its first file. The control restarts the same nodes without new keys.
"""
import os
import time
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, build_typescript_client, run_case, start_typescript_storefront, wait_until


def build_storefronts(directory: Path) -> None:
    build_go_package(directory, "e2e/cases/clients/storefront")
    build_typescript_client(directory)


def check_rotation(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.start_cluster()
    urls, port = [cluster.get_url(f"order-{number}") for number in (1, 3, 5)], environment.base_port + 90
    cluster.start_proxy(port)
    start_typescript_storefront(environment, cluster, urls, "typescript")
    start_typescript_storefront(environment, cluster, [f"http://127.0.0.1:{port}"], "proxied")
    environment.start_process("go", environment.directory / "storefront", *urls,
                              env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token("storefront"), "SSL_CERT_FILE": str(cluster.get_trust_file())})
    markers = {"typescript": "committed", "proxied": "committed", "go": "checkout ok"}
    wait_until("commits of all storefronts", lambda: all(marker in environment.read_log(name) for name, marker in markers.items()))
    for name in (f"order-{number}" for number in range(1, 6)):
        if IS_CONTROL:
            cluster.processes[name].terminate()
        else:  # The storefronts and the nodes read the directory that replace-node changes.
            cluster.require_command("replace-node", "--name", name, "--peer-address", cluster.get_peer_address(name), "--api-address", cluster.get_address(name))
            for node_name, process in cluster.processes.items():
                if process.poll() is None:
                    environment.start_process(f"reload-{node_name}", environment.binary, "reload", "--pid", str(process.pid)).wait()
        cluster.processes[name].wait(30)
        cluster.start_nodes([name])
        cluster.require_command("status", "--wait", "2m")
    offsets = {name: len(environment.read_log(name)) for name in markers}
    time.sleep(10)
    commit_counts = {name: environment.read_log(name)[offsets[name]:].count(marker) for name, marker in markers.items()}
    return 0 in commit_counts.values(), f"commits in the 10 s after the rotation: {commit_counts}; failures through HAProxy: {environment.read_log('proxied').count('failed')}"


run_case(check_rotation, build_storefronts)
