"""Lookups of accounts and large pages of charges run beside checkouts and creations, while decisions are withheld and sets are paused.

Each read must include every write that was acknowledged or read before it started, and none that had not been sent when it ended.
--control injects no fault.
"""
import random
import threading
import time
from collections import Counter

from case_library import PRICE, Cluster, build_cart, generate_key, run_case

INITIAL_BALANCE, DURATION = 10**9, 45


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "1", "--payment-groups", "1")
    order_groups, nodes = cluster.list_groups("order"), list(cluster.addresses)
    customer_sets = [cluster.select_names(group, "customer", 5) for group in order_groups]
    customers = sum(customer_sets, [])
    cluster.create_skus("tent")
    cluster.send_request("POST", "/v1/accounts", {"accounts": [{"customer_id": name, "balance": INITIAL_BALANCE} for name in customers]}).require_status(200)
    sent_counts, known_counts, created_names = dict.fromkeys(customers, 0), dict.fromkeys(customers, 0), []
    is_finished, lock, violations, statuses = threading.Event(), threading.Lock(), [], Counter()

    def check_count(source: str, customer: str, min_count: int, count: int) -> None:
        with lock:
            if not min_count <= count <= sent_counts[customer]:
                violations.append(f"{source} of {customer} shows {count} checkouts, expected {min_count} to {sent_counts[customer]}")
            known_counts[customer] = max(known_counts[customer], count)

    def send_checkouts(customer: str) -> None:
        while not is_finished.wait(0.05):
            sent_counts[customer] += 1
            cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", build_cart("tent"), generate_key(), node=random.choice(nodes)).require_status(201)
            check_count("the acknowledgment", customer, 0, sent_counts[customer])

    def create_accounts() -> None:
        while not is_finished.wait(0.05):
            name = generate_key()
            if cluster.send_once("POST", "/v1/accounts", {"accounts": [{"customer_id": name, "balance": 1}]}, node=random.choice(nodes), timeout=1).status == 200:
                created_names.append(name)

    def look_up_accounts() -> None:
        while not is_finished.wait(0.01):
            names, min_counts = random.choices(random.choice([*customer_sets, customers]), k=random.randint(1, 4)), dict(known_counts)
            new_names = created_names[-2:] if random.random() < 0.5 else []
            response = cluster.send_once("POST", "/v1/lookups/accounts", {"names": names + new_names}, node=random.choice(nodes), timeout=random.choice([0.3, 0.3, 6]))
            statuses[f"lookup {response.status}"] += 1
            if response.status == 200:
                balances = {row["customer_id"]: row["balance"] for row in response.body["data"]}
                violations.extend(f"the lookup lacks {name}" for name in names + new_names if name not in balances)
                for name in names:
                    check_count("the lookup", name, min_counts[name], (INITIAL_BALANCE - balances[name]) // PRICE)

    def list_charges() -> None:
        while not is_finished.wait(0.05):
            customer = random.choice(customers)
            min_count = known_counts[customer]
            response = cluster.send_once("GET", f"/v1/customers/{customer}/charges?limit=2000", node=random.choice(nodes), timeout=random.choice([0.3, 6]))
            statuses[f"charges {response.status}"] += 1
            if response.status == 200:
                check_count("the list of charges", customer, min_count, len(response.body["data"]))

    clients = [cluster.executor.submit(send_checkouts, name) for name in customers]
    clients += [cluster.executor.submit(client) for client in [create_accounts] * 2 + [look_up_accounts] * 12 + [list_charges] * 4]
    cluster.exit_stack.callback(is_finished.set)
    deadline, payment_nodes = time.monotonic() + DURATION, cluster.list_members(cluster.list_groups("payment")[0])
    while time.monotonic() < deadline:
        members = cluster.list_members(random.choice(order_groups))
        if not is_control:
            cluster.set_faults(members, **{random.choice(["hold_delivery", "hold_delivery", "hold_decisions"]): True})
            time.sleep(0.7)
            cluster.pause_nodes(random.choice([[], members, random.sample(payment_nodes, 2), random.sample(payment_nodes + members, 2)]))
        time.sleep(random.choice([0.5, 1, 3]))
        cluster.resume_nodes()
        cluster.set_faults(members)
        time.sleep(1)
    is_finished.set()
    for client in clients:
        client.result()
    print(dict(statuses), sum(sent_counts.values()), "checkouts,", len(created_names), "creations")
    return violations[:10]


if __name__ == "__main__":
    run_case(find_violations)
