"""Runs `restore` beside its source, with API TLS, at each stage of a storefront token's rotation. It must refuse exactly while both clusters accept one token.

PREVIOUS_BINARY is a build of 67b5aa4f. With --previous the source runs it, and the restore with the cluster's own token must succeed.
"""
import os
import sys
from pathlib import Path

from clients_library import Cluster, Environment, run_case, run_program


def check_restores(environment: Environment) -> tuple[bool, str]:
    binary, backup, is_previous = environment.binary, environment.directory / "backup", "--previous" in sys.argv
    if is_previous:
        environment.binary = Path(os.environ["PREVIOUS_BINARY"])
    source = Cluster(environment)
    source.start_cluster()
    environment.binary = binary
    source.require_command("backup", "--out", backup)
    mismatches: list[str] = []

    def rotate_token(names: list[str], *flags: str) -> str:
        source.require_command("rotate-token", "storefront", *flags)
        for name in names:
            run_program(binary, "reload", "--pid", str(source.processes[name].pid))
        return source.read_token("storefront")

    def try_restore(stage: str, tokens: dict[str, str], expects_refusal: bool) -> None:
        environment.base_port += 20
        destination = Cluster(environment, f"destination-{environment.base_port}")
        for file_name, token in tokens.items():
            (destination.config / file_name).write_text(token + "\n")
        destination.start_nodes(destination.ports)
        result = destination.run_command("restore", "--from", backup)
        print(stage, result.returncode, result.stderr[-160:].strip() if result.returncode else "", flush=True)
        if ("still runs" in result.stderr) != expects_refusal or result.returncode != int(expects_refusal):
            mismatches.append(stage)
        for process in destination.processes.values():
            process.kill()

    try_restore("own token", {}, False)
    if not is_previous:
        second = rotate_token(["payment-5"])
        try_restore("one node has the new token", {"storefront.token": second}, True)
        rotate_token(list(source.ports), "--finish")
        third = rotate_token(list(source.ports))
        try_restore("the source's previous token", {"storefront.token": second}, True)
        try_restore("the destination's previous token", {"storefront.token.previous": third}, True)
        rotate_token(list(source.ports), "--finish")
        try_restore("a token that the source has revoked", {"storefront.token": second}, False)
        for name in list(source.ports)[1:]:
            source.processes[name].kill()
        try_restore("one node remains", {"storefront.token": third}, True)
    return bool(mismatches), f"stages with an unexpected result: {mismatches}"


run_case(check_restores)
