"""The TypeScript client completes no TLS handshake with an endpoint whose host ends with a dot. The control omits the dot."""
from clients_library import IS_CONTROL, Cluster, Environment, build_typescript_client, run_case, start_typescript_storefront, wait_until


def check_storefront(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment, domain=".example" if IS_CONTROL else ".example.")
    cluster.start_cluster()
    start_typescript_storefront(environment, cluster, [cluster.get_url(f"order-{number}") for number in (1, 3, 5)], "storefront")
    wait_until("20 results", lambda: len(environment.read_log("storefront").splitlines()) >= 20)
    lines = environment.read_log("storefront").splitlines()
    return "committed" not in lines, f"status and import pass; {lines.count('committed')} of {len(lines)} checkouts committed; last: {lines[-1][:300]}"


run_case(check_storefront, build_typescript_client)
