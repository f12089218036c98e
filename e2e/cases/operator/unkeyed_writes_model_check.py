"""Patches and bulk creations apply at most once, and as reported, while nodes get SIGTERM.

Each client owns its rows. A patch with the current ETag must not get 412, a reported ETag must be the one that is read next, and a creation must count
exactly its new rows. Half of the stops are of a zone, and half of the two leaders' nodes with a random gap.
--crash kills one node of each stop. --control stops nothing.
--require-success stops only zones, after `status --can-stop`, and also reports each 503 of a patch or of a creation of only new rows.
"""
import itertools
import random
import signal
import sys
import threading
import time
from collections import Counter

from cluster_library import UNKNOWN_OUTCOME_STATUSES, Cluster, require_condition, run_case

DURATION, ZONE_NUMBERS, REQUIRES_SUCCESS = 100, ("12", "34", "5"), "--require-success" in sys.argv


def send_once(cluster, *arguments, **options):
    return cluster.send_request(random.choice(list(cluster.processes)), *arguments, **options)


def check_patch(cluster, client_index, number, state):
    path, price = f"/v1/skus/sku-{client_index}", number + 2
    status_code, row, headers = send_once(cluster, "GET", path + "/availability")
    if status_code != 200:
        return "read", status_code, None
    etag = headers["ETag"]
    if state.get("etag", etag) != etag or state.get("price", row["price"]) != row["price"]:
        return "read", status_code, f"{path} has {etag} and {row}, expected {state.copy()}"
    is_current = bool(state)  # Otherwise an earlier patch can still apply.
    status_code, row, headers = send_once(cluster, "PATCH", path, {"price": price}, headers={"If-Match": etag, **({"Prefer": "return=minimal"} if number % 2 else {})})
    state.clear()
    if status_code == 200:
        state.update(etag=headers["ETag"], price=price)
    elif status_code not in UNKNOWN_OUTCOME_STATUSES and (is_current or cluster.require_request("GET", path)["price"] == price):
        return "patch", status_code, f"the patch of {path} to {price} got {status_code}"
    return "patch", status_code, None


def check_creation(cluster, client_index, number, state):
    names, existing = [f"row-{client_index}-{number}-{index}" for index in range(4)], state.get("names", [])[:number % 2]
    if client_index % 2:
        kind, rows = "skus", [{"sku": name, "price": 1, "stock": 7} for name in names + existing]
    else:
        kind, rows = "accounts", [{"customer_id": name, "balance": 7} for name in names + existing]
    status_code, body, _ = send_once(cluster, "POST", "/v1/" + kind, {kind: rows})
    if status_code in UNKNOWN_OUTCOME_STATUSES:
        return kind + " with an existing row" * len(existing), status_code, None
    state["names"] = names
    stored = cluster.require_request("POST", "/v1/lookups/" + kind, {"names": names})["data"]
    is_correct = body == {"created": len(names), "existing": len(existing)} and [row.get("stock", row.get("balance")) for row in stored] == [7] * len(names)
    return kind, status_code, None if is_correct else f"the creation of {names} beside {existing} got {status_code} {body}, and stored {stored}"


def find_violation(environment, is_control):
    cluster = Cluster(environment, "order_groups = 2\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": f"sku-{index}", "price": 1, "stock": 1} for index in range(4)]})
    deadline, results, finished_clients = time.monotonic() + DURATION, [], []

    def run_client(check_write, client_index):
        state = {}
        for number in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            results.append(check_write(cluster, client_index, number, state))
        finished_clients.append(client_index)

    threads = [threading.Thread(target=run_client, args=(check, index), daemon=True) for check in (check_patch, check_creation) for index in range(4)]
    for thread in threads:
        thread.start()
    stop_count, longest_exit = 0, 0
    while time.monotonic() < deadline and not is_control:
        cluster.require_health()
        leaders = cluster.get_leaders()
        leader = leaders.get("inventory-0", "o1")
        if stop_count % 2 or REQUIRES_SUCCESS:
            nodes = [node for node in cluster.nodes if any(node[1] in numbers and leader[1] in numbers for numbers in ZONE_NUMBERS)]
        else:
            nodes = list({leader, random.choice(cluster.order_nodes), leaders.get("payment-0", "p1")})
        if REQUIRES_SUCCESS:
            cluster.require_command("status", "--wait", "60s", "--can-stop", ",".join(nodes))
        start_time, processes = time.monotonic(), [cluster.processes.pop(node) for node in nodes]
        for process in processes:
            process.send_signal(signal.SIGKILL if "--crash" in sys.argv and process is processes[-1] else signal.SIGTERM)
            time.sleep(random.uniform(0, 0.04))
        for process in processes:
            process.wait()
        stop_count, longest_exit = stop_count + 1, max(longest_exit, time.monotonic() - start_time)
        cluster.start_nodes(nodes)
        time.sleep(1.5)
    for thread in threads:
        thread.join()
    require_condition(len(finished_clients) == len(threads), "a client has failed")
    print(f"{stop_count} stops, the longest of {longest_exit:.1f} s:", sorted(Counter(result[:2] for result in results).items()))
    violations = [result[2] for result in results if result[2]][:5]
    if REQUIRES_SUCCESS and (failure_count := sum(kind in ("patch", "skus", "accounts") and status_code == 503 for kind, status_code, _ in results)):
        violations.append(f"{failure_count} writes got 503 during planned stops")
    return "; ".join(violations)


run_case(find_violation)
