"""The endpoint is one name with five nodes' addresses. While the first is cut off from its peers, every availability lookup fails.

The control cuts off the same node, and lists the five nodes as separate endpoints.
"""
import os
import time

from clients_library import IS_CONTROL, Environment, SharedPortCluster, build_go_package, run_case, wait_until


def check_lookups(environment: Environment) -> tuple[bool, str]:
    cluster = SharedPortCluster(environment)
    cluster.start_cluster()
    names = [f"order-{number}" for number in (5, 1, 2, 3, 4)]
    environment.set_host_addresses({"store.example": [cluster.get_ip(name) for name in names]})
    urls = [cluster.get_url(name) for name in names] if IS_CONTROL else [f"http://store.example:{environment.base_port + 99}"]
    environment.start_process("storefront", environment.directory / "storefront", *urls, env={**os.environ, "CHECKOUTDB_TOKEN": cluster.read_token("storefront")})
    wait_until("10 lookups", lambda: environment.read_log("storefront").count("lookup ok") >= 10)
    cluster.require_command("fault", "partition", names[0])
    time.sleep(1)
    offset = len(environment.read_log("storefront"))
    time.sleep(40)
    log = environment.read_log("storefront")[offset:]
    counts = {result: log.count(result) for result in ("lookup ok", "lookup failed", "checkout ok", "checkout failed")}
    print(*[line for line in log.splitlines() if "failed" in line][-1:])
    return counts["lookup failed"] > counts["lookup ok"], f"in 40 s with one follower cut off: {counts}"


run_case(check_lookups, lambda directory: build_go_package(directory, "e2e/cases/clients/storefront"))
