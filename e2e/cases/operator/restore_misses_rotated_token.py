"""`restore` starts a second cluster with the storefront token of its running source, if that token was rotated after the last backup.

Expected (docs/operating/backup.md): `restore` refuses. --control leaves the token as it is, and then follows the refusal's advice (--retire).
"""
import os
import shutil

from cluster_library import Cluster, require_condition, run_case

CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}, "cart")


def rotate_token(cluster):
    for flags in ([], ["--finish"]):
        cluster.require_command("rotate-token", "storefront", *flags)
        for process in cluster.processes.values():
            cluster.environment.require_tool("reload", "--pid", str(process.pid))


def find_violation(environment, is_control):
    source, backup_directory = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), environment.create_path("backup")
    source.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 1}]})
    source.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 100}]})
    token_path = os.path.join(source.config_directory, "storefront.token")
    source.require_command("backup", "--out", backup_directory)
    if not is_control:
        rotate_token(source)
    destination = Cluster(environment, "order_groups = 1\npayment_groups = 1")
    destination.kill_nodes(destination.nodes)
    shutil.copy(token_path, destination.config_directory)
    destination.start_nodes(destination.nodes)
    exit_status, output = destination.run_command("restore", "--from", backup_directory)
    print(exit_status, output)
    if exit_status != 0:
        require_condition("still runs" in output, output)
        source.require_command("stop-writes")
        source.require_command("backup", "--out", backup_directory)
        exit_status, output = destination.run_command("restore", "--from", backup_directory, "--retire", source.config_directory)
        return f"--retire after the refusal fails: {output}" if exit_status != 0 else None
    with open(token_path) as file:
        headers = {"Authorization": "Bearer " + file.read().split()[0]}
    orders = [cluster.require_request(*CHECKOUT, headers=headers)["order_id"] for cluster in (source, destination)]
    return f"one storefront token and one key bought the only unit in both clusters: {orders}"


run_case(find_violation)
