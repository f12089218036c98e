"""Kills all nodes while a cancelled resize's groups are stored as retired without a cutover, and then uses those disks.

The disks must give a salvage with every order, and must serve every order and event once on BINARY_67B5AA4F, which has initialized the cluster.
--control kills the nodes 10 s after the cancellation.
"""
import json
import os
import threading
import time

from cluster_library import Cluster, find_name, require_condition, run_case, run_tool, wait_until

CUSTOMERS = [find_name(index, 16) for index in range(16)]


def list_groups(cluster, node, state):
    groups = cluster.send_request(node, "GET", "/v1/topology", timeout=2)[1].get("groups", [])
    return [group["name"] for group in groups if group.get("state") == state]


def has_copying_replica(cluster, node):
    return any(replica.get("standby") and replica["commit_index"] for replica in cluster.send_request(node, "GET", "/v1/status", timeout=2)[1].get("groups") or [])


def count_rows(cluster):
    return [len(cluster.list_rows(path)) for path in ("/v1/orders", "/v1/charges", "/v1/events")]


def find_violation(environment, is_control):
    cluster = Cluster(environment, binary=os.environ["BINARY_67B5AA4F"]).bootstrap()
    cluster.binary = environment.binary
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 1000}]})
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 10000} for customer in CUSTOMERS]})
    for customer in CUSTOMERS:
        cluster.require_request("POST", f"/v1/customers/{customer}/checkouts", {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]}, "cart")
    cluster.add_spares([f"o{number}" for number in range(6, 11)])
    threading.Thread(target=cluster.run_command, args=("resize", "--order-nodes", "10", "--payment-nodes", "5"), daemon=True).start()
    require_condition(wait_until(lambda: list_groups(cluster, "o1", "importing"), 30), "the resize did not start")
    cluster.require_command("stop-writes")  # It holds the resize before its first cutover.
    require_condition(wait_until(lambda: all(has_copying_replica(cluster, node) for node in cluster.nodes if node[0] == "o"), 40), "a new group has no committed entry")
    threading.Thread(target=cluster.run_command, args=("resize", "--cancel"), daemon=True).start()
    violations = []
    if is_control:
        time.sleep(10)
    else:
        node = wait_until(lambda: next((node for node in cluster.nodes if node[0] == "o" and list_groups(cluster, node, "retired")), None), 15, 0.01)
        require_condition(node, "no node has served a cancelled group as retired")
        status_code, page, _ = cluster.send_request(node, "GET", "/v1/events?limit=1000")
        print(f"{node}: the feed answers {status_code} with {len(page.get('data', []))} events")
        time.sleep(0.05)
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes:
        with open(os.path.join(cluster.get_data_directory(node), "topology"), errors="replace") as file:
            print(node, [group["name"] for group in json.JSONDecoder().raw_decode(file.read())[0]["groups"] if group.get("state") == "retired"], end="; ")

    dumps, salvaged = [environment.create_path("dump-" + node) for node in cluster.nodes], environment.create_path("salvaged")
    for node, path in zip(cluster.nodes, dumps):
        flags = [] if os.path.exists(os.path.join(cluster.get_data_directory(node), "cluster.toml")) else ["--config", cluster.config_directory]
        exit_status, output = run_tool(environment.binary, "dump", "--data", cluster.get_data_directory(node), "--out", path, *flags)
        violations += [f"dump of {node}: {output}"] * (exit_status != 0)
    exit_status, output = run_tool(environment.binary, "salvage", "--from", *filter(os.path.exists, dumps), "--out", salvaged)
    if exit_status == 0:
        destination = Cluster(environment)
        destination.require_command("restore", "--from", salvaged)
        violations += [f"the salvage has {counts} orders, charges and events" for counts in [count_rows(destination)] if counts != [len(CUSTOMERS)] * 3]
        destination.kill_nodes(destination.nodes)
    else:
        violations.append(f"salvage: {output}")

    cluster.binary = os.environ["BINARY_67B5AA4F"]
    cluster.start_nodes(cluster.nodes)
    time.sleep(5)
    cluster.run_command("resume-writes", timeout=30)
    exit_status, output = cluster.run_command("status", "--wait", "40s")
    if exit_status != 0:
        violations.append(f"status on 67b5aa4f: {output}")
    else:
        violations += [f"67b5aa4f has {counts} orders, charges and events" for counts in [count_rows(cluster)] if counts != [len(CUSTOMERS)] * 3]
    return "\n".join(violations)


run_case(find_violation)
