"""A node drops the SYNs of 400 closed-loop TLS clients without keep-alive, although it could serve each within 500 ms.

No node fails, and no client times out. The node has one core, and the clients have the others. The control has 20 clients.
"""
import json
import os

from clients_library import IS_CONTROL, Cluster, Environment, build_go_package, run_case, run_program

CLIENT_COUNT, CONTROL_CLIENT_COUNT = 400, 20


def check_latency(environment: Environment) -> tuple[bool, str]:
    cluster, (node_core, *other_cores) = Cluster(environment), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [node_core])
    cluster.start_nodes(["payment-5"])
    os.sched_setaffinity(0, other_cores)
    cluster.start_nodes([name for name in cluster.ports if name != "payment-5"])
    cluster.require_command("bootstrap")
    cluster.require_command("status", "--wait", "60s")
    counts = json.loads(run_program(environment.directory / "reconnect", "-url", cluster.get_url("payment-5") + "/healthz", "-trust", cluster.get_trust_file(),
                                    "-clients", str(CONTROL_CLIENT_COUNT if IS_CONTROL else CLIENT_COUNT)))
    if counts["errors"] > 0:
        raise RuntimeError(f"expected no errors, got {counts}")
    overflows = dict(zip(*(line.split() for line in run_program("grep", "^TcpExt", "/proc/net/netstat").splitlines())))["ListenOverflows"]
    return counts["over_1_s"] > 0 and overflows != "0", f"{counts}, {overflows} overflows of an accept queue"


run_case(check_latency, lambda directory: build_go_package(directory, "e2e/cases/clients/reconnect"))
