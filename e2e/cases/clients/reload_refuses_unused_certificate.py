"""Nodes that lack the root refuse a renewed api.pem with an unused intermediate (EXTRA=intermediate) or a repeated leaf (EXTRA=leaf), which clients accept.

The control's chain has no extra certificate.
"""
import os
import subprocess
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program, wait_until

EXTRA = os.environ.get("EXTRA", "intermediate")
AUTHORITY, HOSTS = "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign", "subjectAltName=DNS:*.shop.example"


def issue_certificate(directory: Path, name: str, issuer: str, extensions: str) -> str:
    key_path = directory / f"{name}.key"
    run_program("openssl", "req", "-new", "-newkey", "rsa:2048", "-nodes", "-keyout", key_path, "-subj", f"/CN={name}", "-out", directory / "request.csr")
    (directory / "extensions").write_text(extensions)
    signer = ["-key", key_path] if issuer == name else ["-CA", directory / f"{issuer}.pem", "-CAkey", directory / f"{issuer}.key"]
    run_program("openssl", "x509", "-req", "-in", directory / "request.csr", *signer, "-days", "90", "-extfile", directory / "extensions", "-out", directory / f"{name}.pem")
    return (directory / f"{name}.pem").read_text()


def check_reload(environment: Environment) -> tuple[bool, str]:
    cluster, directory = Cluster(environment, domain=".shop.example"), environment.directory
    root_path, root = cluster.config / "api-ca.pem", issue_certificate(directory, "root", "root", AUTHORITY)
    issuer, unused = (issue_certificate(directory, name, "root", AUTHORITY) for name in ("issuer", "unused"))

    def install_chain(has_extra: bool) -> None:
        leaf = issue_certificate(directory, "leaf", "issuer", HOSTS)
        (cluster.config / "api.pem").write_text(leaf + issuer if not has_extra else leaf + leaf + issuer if EXTRA == "leaf" else leaf + issuer + unused)
        (cluster.config / "api.key").write_text((directory / "leaf.key").read_text())

    root_path.write_text(root)
    install_chain(False)
    cluster.start_cluster()
    cluster.require_command("export-node", "--name", "order-1", "--out", directory / "export")
    print("export-node includes api-ca.pem:", any((directory / "export").rglob("api-ca.pem")))
    root_path.unlink()
    install_chain(not IS_CONTROL)
    results = [subprocess.run([environment.binary, "reload", "--pid", str(process.pid)], capture_output=True, text=True) for process in cluster.processes.values()]
    failures = [result.stderr.strip() for result in results if result.returncode != 0]
    cluster.processes["order-5"].terminate()
    cluster.processes["order-5"].wait()
    cluster.start_nodes(["order-5"])  # A start accepts any chain.
    root_path.write_text(root)
    wait_until("a checkout with the renewed chain", lambda: cluster.send_checkout(cluster.get_url("order-5"), "ann") == 201)
    cluster.require_command("status", "--wait", "30s")
    return bool(failures), f"Python's client and status accept the chain, and the reload failed at {len(failures)} of 10 nodes: {failures[:1]}"


run_case(check_reload)
