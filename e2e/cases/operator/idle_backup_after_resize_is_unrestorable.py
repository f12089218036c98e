"""After a resize, a backup that follows an idle period of one order group exits 0, but `restore` refuses it and every later point.

The cluster has the default groups, grows from 10 to 20 nodes, and has no fault. Between two backups, the order groups get no write.
--control sends one deposit to each order group between the two backups.
"""
from cluster_library import Cluster, find_name, run_case

CUSTOMERS = [find_name(index, 16) for index in range(16)]


def send_checkouts(cluster, key):
    for customer in CUSTOMERS:
        cluster.require_request("POST", f"/v1/customers/{customer}/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}, key)


def find_violation(environment, is_control):
    cluster, backup_directory = Cluster(environment).bootstrap(), environment.create_path("backup")
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 1000}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 10000} for customer in CUSTOMERS]})
    cluster.add_spares([f"{role}{number}" for role in "op" for number in range(6, 11)])
    cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "10")
    send_checkouts(cluster, "first")
    cluster.require_command("backup", "--out", backup_directory)
    if is_control:
        for customer in CUSTOMERS:
            cluster.require_request("POST", f"/v1/customers/{customer}/deposits", {"amount": 1}, "deposit")
    cluster.require_command("backup", "--out", backup_directory)
    send_checkouts(cluster, "second")
    print(cluster.require_command("backup", "--out", backup_directory), end="")
    print(environment.require_tool("list-backups", "--from", backup_directory), cluster.require_command("audit"), sep="")
    cluster.kill_nodes(cluster.nodes)

    destination = Cluster(environment)
    exit_status, output = destination.run_command("restore", "--from", backup_directory)
    if exit_status != 0:
        return f"three backups have succeeded, but the restore of the latest exits with {exit_status}: {output}"
    counts = [len(destination.list_rows(path)) for path in ("/v1/orders", "/v1/charges")]
    return None if counts == [2 * len(CUSTOMERS)] * 2 else f"the restored cluster has {counts} orders and charges, expected {2 * len(CUSTOMERS)}"


if __name__ == "__main__":
    run_case(find_violation)
