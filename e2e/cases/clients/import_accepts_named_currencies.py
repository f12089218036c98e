"""`import` stores 5000 JPY beside 25.00 EUR as a balance of 500000 if the currencies' heading is `Currency ID`, or if its cells are names or ISO numbers.

The control has the heading `Currency` and ISO codes.
"""
from clients_library import IS_CONTROL, Cluster, Environment, run_case

COLUMNS = [("Currency", "EUR", "JPY")] if IS_CONTROL else [("Currency ID", "EUR", "JPY"), ("Currency", "Euro", "Japanese Yen"), ("currency_code", "978", "392")]


def check_imports(environment: Environment) -> tuple[bool, str]:
    cluster, accepted = Cluster(environment), []
    cluster.start_cluster()
    for index, (heading, euro, yen) in enumerate(COLUMNS):
        path = environment.directory / "balances.csv"
        path.write_text(f"customer_id,balance,{heading}\nanna-{index},25.00,{euro}\nkenji-{index},5000,{yen}\n")
        if cluster.run_command("import", "accounts", path, "--decimals", "2").returncode == 0:
            accepted.append(f"{heading} with {yen}: {cluster.send_request(cluster.get_url('order-1'), 'GET', f'/v1/customers/kenji-{index}/account')[1]}")
    return bool(accepted), f"accepted {accepted}"


run_case(check_imports)
