"""A reload judges api.pem only by the dates of all its certificates. CHAIN selects the renewal, and the control's is complete.

`incomplete` lacks the intermediate, and `other-name` the nodes' hosts: clients refuse both. `cross-signed` ends with an expired copy of the root, which clients ignore.
"""
import os
import subprocess
import time
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program

CHAIN = "complete" if IS_CONTROL else os.environ.get("CHAIN", "incomplete")


def issue_certificate(directory: Path, name: str, key_name: str, issuer: str, extensions: str, days: int = 90) -> str:
    key_path = directory / f"{key_name}.key"
    if not key_path.exists():
        run_program("openssl", "genrsa", "-out", key_path, "2048")
    run_program("openssl", "req", "-new", "-key", key_path, "-subj", f"/CN={key_name}", "-out", directory / "request.csr")
    (directory / "extensions").write_text(extensions)
    signer = ["-key", key_path] if issuer == name else ["-CA", directory / f"{issuer}.pem", "-CAkey", directory / f"{issuer}.key"]
    run_program("openssl", "x509", "-req", "-in", directory / "request.csr", *signer, "-days", str(days), "-extfile", directory / "extensions", "-out", directory / f"{name}.pem")
    return (directory / f"{name}.pem").read_text()


def check_reload(environment: Environment) -> tuple[bool, str]:
    cluster, directory = Cluster(environment, domain=".shop.example"), environment.directory
    authority, hosts = "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign", "subjectAltName=DNS:*.shop.example"
    (cluster.config / "api-ca.pem").write_text(issue_certificate(directory, "root", "root", "root", authority))
    issue_certificate(directory, "former", "former", "former", authority)
    cross_signed = issue_certificate(directory, "cross", "root", "former", authority, days=0)
    intermediate = issue_certificate(directory, "intermediate", "intermediate", "root", authority)
    (cluster.config / "api.pem").write_text(issue_certificate(directory, "leaf", "leaf", "intermediate", hosts) + intermediate)
    (cluster.config / "api.key").write_text((directory / "leaf.key").read_text())
    cluster.start_cluster()

    time.sleep(1)
    leaf = issue_certificate(directory, "leaf", "leaf", "intermediate", "subjectAltName=DNS:shop.example" if CHAIN == "other-name" else hosts)
    (cluster.config / "api.pem").write_text(leaf + {"incomplete": "", "cross-signed": intermediate + cross_signed}.get(CHAIN, intermediate))
    cluster.require_command("export-node", "--name", "order-1", "--out", directory / "export")
    reload_count = sum(subprocess.run([environment.binary, "reload", "--pid", str(process.pid)], capture_output=True).returncode == 0 for process in cluster.processes.values())
    if CHAIN == "cross-signed":  # A node starts with any chain.
        cluster.processes["order-5"].terminate()
        cluster.processes["order-5"].wait()
        cluster.start_nodes(["order-5"])
        time.sleep(5)
    commit_count = sum(cluster.send_checkout(cluster.get_url(name), name) == 201 for name in cluster.ports)
    has_bug = commit_count < 10 or CHAIN in ("complete", "cross-signed") and reload_count < 10
    return has_bug, f"{CHAIN}: the reload succeeded at {reload_count} of 10 nodes, and a new connection's checkout at {commit_count}"


run_case(check_reload)
