"""With one api.pem per node, `haproxy` run on a node's export expects the other nodes' node.pem, and so refuses them. The control runs it on the complete directory."""
import shutil
from collections import Counter

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster, port = Cluster(environment), environment.base_port + 90
    cluster.install_api_certificate()
    for file_name in ("api.pem", "api.key"):
        for name in cluster.ports:
            shutil.copy(cluster.config / file_name, cluster.config / "nodes" / name)
        (cluster.config / file_name).unlink()
    cluster.start_cluster()
    cluster.require_command("export-node", "--name", "payment-5", "--out", cluster.directory / "export")
    if not IS_CONTROL:
        cluster.config = cluster.directory / "export"
    cluster.require_command("status")
    cluster.start_proxy(port)
    checkouts = Counter(cluster.send_checkout(f"http://127.0.0.1:{port}", f"key-{index}") for index in range(10))
    lists = Counter(cluster.send_request(f"http://127.0.0.1:{port}", "GET", f"/v1/customers/key-{index}/orders")[0] for index in range(10))
    return checkouts[201] + lists[200] < 20, f"status passes; statuses through the proxy: checkouts {dict(checkouts)}, lists {dict(lists)}"


run_case(check_proxy)
