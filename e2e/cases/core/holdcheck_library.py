"""Builds and starts the Go program holdcheck."""
import os
import shlex
import subprocess
from pathlib import Path

from case_library import Cluster


def start_holdcheck(cluster: Cluster, flags: str) -> subprocess.Popen[bytes]:
    """The process ends with the case at the latest."""
    program = cluster.directory / "holdcheck"
    subprocess.run(["go", "build", "-o", program, "."], cwd=Path(__file__).parent / "holdcheck", check=True)
    process = subprocess.Popen([program, *shlex.split(flags), *cluster.addresses.values()], env={**os.environ, "CHECKOUTDB_TOKEN": cluster.token})
    cluster.exit_stack.callback(process.kill)
    return process
