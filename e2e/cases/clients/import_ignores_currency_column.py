"""`import` accepts mixed currencies that a `Currency` column names. The control has them in the cells of the balance."""
from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_import(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.start_cluster()
    path = environment.directory / "balances.csv"
    path.write_text("customer_id,Balance\nann,25.00 EUR\nken,5000 JPY\n" if IS_CONTROL else "customer_id,Balance,Currency\nann,25.00,EUR\nken,5000,JPY\n")
    result = cluster.run_command("import", "accounts", path, "--decimals", "2")
    status, body = cluster.send_request(cluster.get_url("order-1"), "GET", "/v1/customers/ken/account")
    return status == 200, f"import exited with {result.returncode}; the account with 5000 JPY: {status} {body}"


run_case(check_import)
