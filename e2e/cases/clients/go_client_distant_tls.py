"""With TLS and a round trip of 350 ms, the Go client never connects, so `import` fails. The control has 300 ms."""
import time

from clients_library import DELAYED_ADDRESS, IS_CONTROL, Cluster, DelayedLink, Environment, run_case


def check_import(environment: Environment) -> tuple[bool, str]:
    link = DelayedLink(environment)
    cluster = Cluster(environment, api_ips=(DELAYED_ADDRESS,))
    cluster.start_cluster()
    link.round_trip_seconds = 0.3 if IS_CONTROL else 0.35
    if (status := cluster.send_checkout(cluster.get_url("order-1"), "stock-client")) != 201:
        raise RuntimeError(f"a checkout with http.client got {status}; expected 201")
    start_time = time.monotonic()
    result = cluster.run_command("import", "skus", cluster.write_catalog("STOVE"))
    return result.returncode != 0, f"http.client got 201; import exited with {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.stderr.strip()}"


run_case(check_import)
