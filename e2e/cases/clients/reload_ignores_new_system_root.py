"""A company's root is added to the system's roots while the nodes run, and then signs api.pem. The reload refuses it, although commands accept it.

The control adds the root before the nodes start. The system's roots are replaced only within the case's mount namespace.
"""
import shutil
import subprocess

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program


def check_reload(environment: Environment) -> tuple[bool, str]:
    cluster, roots, staging = Cluster(environment), environment.directory / "roots", environment.directory / "staging"
    roots.mkdir()
    staging.mkdir()
    run_program("mount", "--bind", roots, "/etc/ssl/certs")
    cluster.install_api_certificate()
    for name in ("api.pem", "api.key", "api-ca.pem"):
        shutil.move(cluster.config / name, staging)
    if IS_CONTROL:
        shutil.copy(staging / "api-ca.pem", roots / "ca-certificates.crt")
    cluster.start_cluster()
    shutil.copy(staging / "api-ca.pem", roots / "ca-certificates.crt")
    for name in ("api.pem", "api.key"):
        shutil.copy(staging / name, cluster.config)
    results = [subprocess.run([environment.binary, "reload", "--pid", str(process.pid)], capture_output=True, text=True) for process in cluster.processes.values()]
    failures = [result.stderr.strip() for result in results if result.returncode != 0]
    return bool(failures), f"the reload failed at {len(failures)} of 10 nodes: {failures[:1]}"


run_case(check_reload)
