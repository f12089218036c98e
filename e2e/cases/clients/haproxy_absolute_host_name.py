"""With api.pem and API hosts that end with a dot, HAProxy refuses every node's certificate. The control omits the dot."""
from collections import Counter

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment, domain=".example" if IS_CONTROL else ".example.")
    cluster.install_api_certificate()
    cluster.start_cluster()
    port = environment.base_port + 90
    cluster.start_proxy(port)
    statuses = Counter(cluster.send_checkout(f"http://127.0.0.1:{port}", f"key-{index}") for index in range(10))
    return statuses[201] == 0, f"status and import pass; statuses of checkouts through the proxy: {dict(statuses)}"


run_case(check_proxy)
