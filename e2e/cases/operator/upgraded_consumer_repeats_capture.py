"""After a restore, examples/capture captures an authorization again if its predecessor of 67b5aa4f made the first capture.

The consumer is upgraded between a capture and the restore that loses its order. The script builds both from this repository.
--control runs the current consumer both times.
"""
import os
import re
import subprocess

from cluster_library import Cluster, run_case

ROOT = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "..")
CART = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}], "payment": {"authorization": "auth_81", "amount": 100}}


def build_consumer(environment, revision):
    directory = environment.create_path("source")
    os.mkdir(directory)
    archive = subprocess.run(["git", "-C", ROOT, "archive", revision], check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run(["go", "build", "-o", "capture", "./examples/capture"], cwd=directory, check=True)
    return os.path.join(directory, "capture")


def buy_and_capture(cluster, consumer, cursor_path):
    """Returns the idempotency keys of the consumer's captures."""
    cluster.require_request("POST", "/v1/customers/ann/checkouts", CART, "cart")
    output = subprocess.run([consumer, "-endpoints", f"http://127.0.0.1:{cluster.get_api_port('o1')}", "-cursor-file", cursor_path, "-exit-when-idle"],
                            env={**os.environ, "CHECKOUTDB_TOKEN": cluster.admin_token}, stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout
    print(output, end="")
    return set(re.findall(r"^capture 100 on auth_81 .*\(key (.*)\)$", output, re.MULTILINE))


def find_violation(environment, is_control):
    consumer, cursor_path, backup_directory = build_consumer(environment, "HEAD"), environment.create_path("cursor"), environment.create_path("backup")
    first_consumer = consumer if is_control else build_consumer(environment, "67b5aa4f")
    cluster = Cluster(environment).bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 10}]})
    cluster.require_command("backup", "--out", backup_directory)
    keys = buy_and_capture(cluster, first_consumer, cursor_path)
    cluster.kill_nodes(cluster.nodes)
    restored = Cluster(environment)
    restored.require_command("restore", "--from", backup_directory)
    keys |= buy_and_capture(restored, consumer, cursor_path)
    return None if len(keys) == 1 else f"one authorization was captured with the keys {sorted(keys)}"


if __name__ == "__main__":
    run_case(find_violation)
