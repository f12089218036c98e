"""api.pem moves from a private authority to one of the system's roots, and api-ca.pem stays. Commands trust both, but the new HAProxy file trusts only api-ca.pem.

The control deletes api-ca.pem before it writes the file. The system's roots are replaced only within the case's mount namespace.
"""
import shutil
import signal
import time
from collections import Counter

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster, roots = Cluster(environment), environment.directory / "roots"
    authority_path, authority_key = cluster.config / "api-ca.pem", cluster.directory / "api-ca.key"
    roots.mkdir()
    run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=Public authority", "-keyout", environment.directory / "public.key",
                "-out", roots / "ca-certificates.crt")
    shutil.copy(roots / "ca-certificates.crt", roots / "public.pem")
    run_program("mount", "--bind", roots, "/etc/ssl/certs")
    cluster.install_api_certificate()
    cluster.start_cluster()

    private_root = authority_path.read_text()
    shutil.copy(environment.directory / "public.key", authority_key)
    shutil.copy(roots / "public.pem", authority_path)
    cluster.install_api_certificate()
    authority_path.write_text(private_root)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    time.sleep(2)
    if IS_CONTROL:
        authority_path.unlink()
    cluster.require_command("status", "--wait", "30s")
    port = environment.base_port + 90
    cluster.start_proxy(port)
    statuses = Counter(cluster.send_checkout(f"http://127.0.0.1:{port}", f"key-{index}") for index in range(5))
    return statuses[201] == 0, f"status passes; statuses of checkouts through the proxy: {dict(statuses)}"


run_case(check_proxy)
