"""One of two order sets is down, and a node gets many kinds of requests for it. Every request that needs only the other sets must be timely.

With FAILED_SET=payment, one of two payment sets is down instead. LOADS selects kinds by name. --control pauses no node.
"""
import asyncio
import os
import random
from collections import Counter
from collections.abc import Callable

from case_library import Cluster, build_card_cart, build_cart, generate_key, run_case
from outage_batches_delay_lookups import count_results

LOAD_RATE, PROBE_RATE = int(os.environ.get("LOAD_RATE", 40)), 2


def build_encoders(cluster: Cluster, customers: list[str], skus: list[str]) -> dict[str, Callable[[], bytes]]:
    def encode(method: str, path: str, body: object = None, is_keyed: bool = False) -> bytes:
        return cluster.encode_request(method, path.format(customer=random.choice(customers), sku=random.choice(skus)), body, generate_key() if is_keyed else "")

    cluster.create_skus(*skus)
    cluster.send_request("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1} for customer in customers]}).require_status(200)
    orders = [cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", build_card_cart(*skus), generate_key()).require_status(201)["order_id"] for customer in customers]
    holds = [cluster.create_hold(customer, skus[0], 600)["hold_id"] for customer in customers]
    metadata = {"note": "x" * 2000}
    return {
        "checkout": lambda: encode("POST", "/v1/customers/{customer}/checkouts", build_card_cart(*skus, metadata=metadata), True),
        "hold": lambda: encode("POST", "/v1/customers/{customer}/holds", build_cart(skus[0], ttl_seconds=1), True),
        "release": lambda: encode("POST", f"/v1/holds/{random.choice(holds)}/release"),
        "refund": lambda: encode("POST", f"/v1/orders/{random.choice(orders)}/refunds", {"restock": True, "amount": 1}, True),
        "cancellation": lambda: encode("POST", f"/v1/customers/{{customer}}/checkouts/{generate_key()}/cancel"),
        "deposit": lambda: encode("POST", "/v1/customers/{customer}/deposits", {"amount": 1}, True),
        "account": lambda: encode("GET", "/v1/customers/{customer}/account"),
        "charge": lambda: encode("GET", f"/v1/charges/{random.choice(orders)}"),
        "order": lambda: encode("GET", f"/v1/orders/{random.choice(orders)}"),
        "orders": lambda: encode("GET", "/v1/customers/{customer}/orders"),
        "charges": lambda: encode("GET", "/v1/customers/{customer}/charges"),
        "availability": lambda: encode("POST", "/v1/lookups/availability", {"names": skus}),
        "account creation": lambda: encode("POST", "/v1/accounts", {"accounts": [{"customer_id": customer, "balance": 1} for customer in customers]}),
    }


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--payment-nodes", "10", "--order-groups", os.environ.get("ORDER_GROUPS", "2"), "--inventory-groups", "1", "--payment-groups", "2")
    inventory_group = cluster.list_groups("inventory")[0]
    inventory_nodes = cluster.list_members(inventory_group)
    healthy_group, failed_group = sorted(cluster.list_groups(os.environ.get("FAILED_SET", "order")), key=lambda group: cluster.list_members(group) != inventory_nodes)
    loads, probes = (build_encoders(cluster, cluster.select_names(group, "customer", 100), cluster.select_names(inventory_group, prefix, 20))
                     for group, prefix in ((failed_group, "loaded"), (healthy_group, "probed")))
    loads = {name: loads[name] for name in os.environ.get("LOADS", ",".join(loads)).split(",")}
    if not is_control:
        cluster.pause_nodes(cluster.list_members(failed_group))

    async def run_clients() -> list[Counter[tuple[int, str]]]:
        return await asyncio.gather(*(count_results(cluster, inventory_nodes[1], encode, PROBE_RATE) for encode in probes.values()),
                                    *(count_results(cluster, inventory_nodes[1], encode, LOAD_RATE) for encode in loads.values()))

    results = asyncio.run(run_clients())
    print("loads:", dict(zip(loads, map(dict, results[len(probes):]))))
    return [f"{name} got {dict(counts)}" for name, counts in zip(probes, results) if set(counts) - {(200, "timely"), (201, "timely")}]


if __name__ == "__main__":
    run_case(find_violations)
