"""A reload accepts a renewed api.pem whose second intermediate is wrong (CHAIN=stale) or missing (CHAIN=short). The control's is complete."""
import os
import subprocess
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program

CHAIN = os.environ.get("CHAIN", "stale")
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
    (cluster.config / "api-ca.pem").write_text(issue_certificate(directory, "root", "root", AUTHORITY))
    uppers = {name: issue_certificate(directory, name, "root", AUTHORITY) for name in ("former", "current")}

    def install_chain(upper_name: str, upper: str) -> None:
        lower = issue_certificate(directory, "lower", upper_name, AUTHORITY)
        (cluster.config / "api.pem").write_text(issue_certificate(directory, "leaf", "lower", HOSTS) + lower + upper)
        (cluster.config / "api.key").write_text((directory / "leaf.key").read_text())

    install_chain("former", uppers["former"])
    cluster.start_cluster()
    install_chain("current", uppers["current"] if IS_CONTROL else uppers["former"] if CHAIN == "stale" else "")
    reload_count = sum(subprocess.run([environment.binary, "reload", "--pid", str(process.pid)], capture_output=True).returncode == 0 for process in cluster.processes.values())
    commit_count = sum(cluster.send_checkout(cluster.get_url(name), name) == 201 for name in cluster.ports)
    return commit_count < 10, f"{CHAIN}: the reload succeeded at {reload_count} of 10 nodes, and a new connection's checkout at {commit_count}"


run_case(check_reload)
