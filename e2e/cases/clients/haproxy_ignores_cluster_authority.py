"""If ca.key has signed api.pem, commands trust it, but the HAProxy file names the system's roots. The control copies ca.pem to api-ca.pem."""
import shutil
from collections import Counter

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    shutil.copy(cluster.config / "ca.key", cluster.directory / "api-ca.key")
    shutil.copy(cluster.config / "ca.pem", cluster.config / "api-ca.pem")
    cluster.install_api_certificate()
    if not IS_CONTROL:
        (cluster.config / "api-ca.pem").unlink()
    cluster.start_cluster()
    port = environment.base_port + 90
    cluster.start_proxy(port)
    statuses = Counter(cluster.send_checkout(f"http://127.0.0.1:{port}", f"key-{index}") for index in range(10))
    return statuses[201] == 0, f"status and import pass; statuses of checkouts through the proxy: {dict(statuses)}"


run_case(check_proxy)
