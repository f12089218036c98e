"""`bootstrap` and `restore` are killed in each phase, between reboots and replaced disks, and must finish when repeated. This check shows no known bug.

SEED selects the faults. With PREVIOUS_BINARY, that release writes the configuration, and runs a random part of the nodes.
--control kills the commands without any other fault.
"""
import os
import random
import subprocess
import time

from cluster_library import Cluster, run_case, wait_until

CHECKOUT = ("POST", "/v1/customers/ann/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}, "cart")
TOPOLOGY = "order_groups = 2\npayment_groups = 2"


def read_record(cluster):
    with open(os.path.join(cluster.config_directory, "bootstrap.toml")) as file:
        return file.read()


def run_interrupted(cluster, generator, is_control, arguments):
    """Kills the command shortly after each change of its record. Returns the result of the last run."""
    replaceable = [*generator.sample(cluster.order_nodes, 2), *generator.sample(cluster.payment_nodes, 2)]
    for _ in range(3):
        record = read_record(cluster)
        with subprocess.Popen([cluster.environment.binary, *arguments, "--config", cluster.config_directory], stdout=subprocess.DEVNULL) as process:
            wait_until(lambda: read_record(cluster) != record or process.poll() is not None, 20, 0.001)
            time.sleep(generator.choice((0, 0.003, 0.01, 0.03, 0.2)))
            process.kill()
        rebooted = [] if is_control else generator.sample(cluster.nodes, generator.choice((0, 3, 10, 10)))
        erased = [node for node in rebooted if node in replaceable and generator.random() < 0.5]
        cluster.power_off_nodes(rebooted)
        cluster.erase_disks(erased)
        cluster.start_nodes(rebooted)
        print(" ", [line for line in read_record(cluster).splitlines() if line.startswith(("state", "before"))], len(rebooted), "rebooted, erased", erased, flush=True)
    return cluster.run_command(*arguments, timeout=30)


def find_violation(environment, is_control):
    generator, previous_binary = random.Random(int(os.environ.get("SEED", "1"))), os.environ.get("PREVIOUS_BINARY")
    backup_directory, order_id = None, None
    for index in range(int(os.environ.get("ROUND_COUNT", "8"))):
        cluster = Cluster(environment, TOPOLOGY, previous_binary)
        if previous_binary:
            upgraded, cluster.binary = generator.sample(cluster.nodes, 5), environment.binary
            cluster.kill_nodes(upgraded)
            cluster.start_nodes(upgraded)
        arguments = ["restore", "--from", backup_directory] if index % 2 else ["bootstrap"]
        print(arguments[0], flush=True)
        exit_status, output = run_interrupted(cluster, generator, is_control, arguments)
        if exit_status != 0 and "already finished" not in output:
            return f"{arguments[0]} exits with {exit_status}: {output}\n{cluster.run_command('status')[1][-2500:]}"
        if index % 2 == 0:
            cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 1}]})
            cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 100}]})
            order_id, backup_directory = cluster.require_request(*CHECKOUT)["order_id"], environment.create_path("backup")
            cluster.require_command("backup", "--out", backup_directory)
        elif (replay := cluster.require_request(*CHECKOUT))["order_id"] != order_id:
            return f"the restored cluster answers {replay}, expected order {order_id}"
        cluster.require_command("audit")
        cluster.kill_nodes(cluster.nodes)
    return None


run_case(find_violation)
