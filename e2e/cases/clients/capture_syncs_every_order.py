"""`examples/capture` needs two syncs and a file for each card order, so it settles under 2,000 events/s. The control pays from balances."""
import subprocess
import time

from clients_library import CART_LINES, IS_CONTROL, Cluster, Environment, build_go_package, run_case

ORDER_COUNT = 5000


def check_rate(environment: Environment) -> tuple[bool, str]:
    cluster, path = Cluster(environment), environment.directory / "accounts.csv"
    cluster.start_cluster()
    customers, url = [f"customer-{index}" for index in range(ORDER_COUNT)], cluster.get_url("order-1")
    path.write_text("customer_id,balance\n" + "".join(f"{customer},100\n" for customer in customers))
    cluster.require_command("import", "accounts", path)
    for start in range(0, ORDER_COUNT, 1000):
        checkouts = [{"customer_id": customer, "idempotency_key": "key", "lines": CART_LINES, **({} if IS_CONTROL else {"payment": {"authorization": customer, "amount": 100}})}
                     for customer in customers[start:start + 1000]]
        if (response := cluster.send_request(url, "POST", "/v1/checkouts/batch", {"checkouts": checkouts}))[1].count('"order_id"') < len(checkouts):
            raise RuntimeError(f"a batch got {response[0]}: {response[1][:200]}")
    start_time = time.monotonic()
    subprocess.run([environment.directory / "capture", "-endpoints", url, "-cursor-file", environment.directory / "cursor", "-exit-when-idle"], check=True, timeout=300,
                   stdout=subprocess.DEVNULL, env={"CHECKOUTDB_TOKEN": cluster.read_token("events"), "SSL_CERT_FILE": str(cluster.get_trust_file())})
    event_rate = ORDER_COUNT / (time.monotonic() - start_time)
    return event_rate < 2000, f"{event_rate:.0f} events/s, and {len(list(environment.directory.glob('cursor.refunds/*')))} files"


run_case(check_rate, lambda directory: build_go_package(directory, "examples/capture"))
