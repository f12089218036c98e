"""Go and TypeScript clients behind a TCP load balancer that checks /readyz stay at a cut-off node while it answers any call by itself.

Each storefront sends RATE checkouts/s (10), and one EXTRA call per second: `order` (a mistyped order ID), `replay` or `none`. The control has no extra call.
"""
import os
import time
from pathlib import Path

from clients_library import IS_CONTROL, Environment, SharedPortCluster, build_go_package, build_typescript_client, run_case, wait_until


def build_clients(directory: Path) -> None:
    build_typescript_client(directory)
    build_go_package(directory, "e2e/cases/clients/mixedstorefront")


def check_storefronts(environment: Environment) -> tuple[bool, str]:
    cluster = SharedPortCluster(environment)
    cluster.start_cluster()
    address, path = f"127.0.0.1:{environment.base_port + 90}", environment.directory / "balancer.cfg"
    path.write_text(f"listen store\n mode tcp\n bind {address}\n timeout connect 1s\n timeout client 60s\n timeout server 60s\n balance first\n option httpchk GET /readyz\n"
                    + "".join(f" server order-{number} {cluster.get_address(f'order-{number}')} check inter 1s fall 2\n" for number in (5, 1, 2, 3, 4)))
    environment.start_process("balancer", "haproxy", "-f", path)
    wait_until("a commit through the balancer", lambda: cluster.send_checkout(f"http://{address}", "before") == 201)
    programs: dict[str, list[str | Path]] = {
        "go": [environment.directory / "mixedstorefront"],
        "typescript": ["node", Path(__file__).with_name("mixed_storefront.mjs"), environment.directory / "typescript/dist/src/index.js"],
    }
    extras = ["none"] if IS_CONTROL else os.environ.get("EXTRA", "order").split(",")
    names = [f"{language}-{extra}" for language in programs for extra in extras]
    for name in names:
        language, extra = name.split("-")
        environment.start_process(name, *programs[language], cluster.read_token("storefront"), f"http://{address}", os.environ.get("RATE", "10"), extra)
    wait_until("40 commits of each storefront", lambda: all(environment.read_log(name).count("checkout ok") >= 40 for name in names))
    if "DOWN" in environment.read_log("balancer"):
        raise RuntimeError("a health check has failed before the partition")
    cluster.require_command("fault", "partition", "order-5")
    wait_until("a failed health check", lambda: "order-5 is DOWN" in environment.read_log("balancer"))
    offsets = {name: len(environment.read_log(name)) for name in names}
    time.sleep(30)
    if (status := cluster.send_checkout(f"http://{address}", "new-connection")) != 201:
        raise RuntimeError(f"a checkout on a new connection to the load balancer got {status}; expected 201")
    logs = {name: environment.read_log(name)[offset:] for name, offset in offsets.items()}
    for name, log in logs.items():
        print(f"{name}: {log.count('checkout ok')} of {log.count('checkout ')} checkouts committed", *sorted({line[:100] for line in log.splitlines()})[:6], sep="\n  ")
    stuck = [name for name, log in logs.items() if log.count("checkout ok") < log.count("checkout failed")]
    return bool(stuck), f"most checkouts failed for 30 s at {stuck or 'no storefront'}, and a new connection got 201"


run_case(check_storefronts, build_clients)
