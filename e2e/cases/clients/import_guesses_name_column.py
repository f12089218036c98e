"""`import accounts` stores balances under the names in `Customer`, although the next column is `Customer ID (shop)`. The control heads it `Customer ID`."""
from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_import(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.start_cluster()
    path = environment.directory / "balances.csv"
    path.write_text(f"Customer,{'Customer ID' if IS_CONTROL else 'Customer ID (shop)'},Balance\nAnn Lee,1001,500\nBo Ek,1002,700\n")
    result = cluster.run_command("import", "accounts", path)
    statuses = {name: cluster.send_request(cluster.get_url("order-1"), "GET", f"/v1/customers/{name}/account")[0] for name in ("1001", "Ann%20Lee")}
    return statuses["Ann%20Lee"] == 200, f"import exited with {result.returncode}; statuses of the accounts: {statuses}"


run_case(check_import)
