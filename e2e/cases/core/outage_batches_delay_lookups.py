"""One of two order sets is down, and a node gets 4,000 batched checkouts/s of its customers. Availability lookups and the other set's batches then wait.

--control pauses no node. With FAILED_SET=payment, the payment database is down instead.
"""
import asyncio
import os
import time
from collections import Counter
from collections.abc import Callable

from case_library import Cluster, build_card_cart, generate_key, run_case

BATCH_SIZE, BATCH_RATE, DURATION, MAX_LATENCY = 100, int(os.environ.get("BATCH_RATE", 40)), 15, 1


async def measure_request(cluster: Cluster, node: str, request: bytes) -> tuple[int, str]:
    host, port = cluster.addresses[node].split(":")
    start, (reader, writer) = time.monotonic(), await asyncio.open_connection(host, int(port))
    writer.write(request)
    status = int((await reader.readline()).split()[1])
    writer.close()
    return status, "late" if time.monotonic() - start > MAX_LATENCY else "timely"


async def count_results(cluster: Cluster, node: str, encode_request: Callable[[], bytes], rate: int) -> Counter[tuple[int, str]]:
    tasks, start = [], time.monotonic()
    for index in range(rate * DURATION):
        await asyncio.sleep(start + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(measure_request(cluster, node, encode_request())))
    return Counter(await asyncio.gather(*tasks))


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "1", "--payment-groups", "1")
    inventory_nodes = cluster.list_members(cluster.list_groups("inventory")[0])
    healthy_group, failed_group = sorted(cluster.list_groups("order"), key=lambda group: cluster.list_members(group) != inventory_nodes)
    node, is_payment_outage = inventory_nodes[0], os.environ.get("FAILED_SET") == "payment"
    cluster.create_skus("tent")

    def encode_batch(customers: list[str]) -> bytes:
        items = [{"customer_id": customer, "idempotency_key": generate_key(), **build_card_cart("tent")} for customer in customers]
        return cluster.encode_request("POST", "/v1/checkouts/batch", {"checkouts": items})

    failed_customers, healthy_customers = cluster.select_names(failed_group, "customer", BATCH_SIZE), cluster.select_names(healthy_group, "customer", 10)
    probes = {"availability reads": lambda: cluster.encode_request("GET", "/v1/skus/tent/availability"),
              "availability lookups": lambda: cluster.encode_request("POST", "/v1/lookups/availability", {"names": ["tent"]})}
    if not is_payment_outage:
        probes["batches of the healthy set"] = lambda: encode_batch(healthy_customers)
    if not is_control:
        cluster.pause_nodes(cluster.list_members(cluster.list_groups("payment")[0] if is_payment_outage else failed_group))

    async def run_clients() -> list[Counter[tuple[int, str]]]:
        return await asyncio.gather(count_results(cluster, node, lambda: encode_batch(failed_customers), BATCH_RATE),
                                    *(count_results(cluster, node, probe, 10) for probe in probes.values()))

    load_counts, *probe_counts = asyncio.run(run_clients())
    print("load:", dict(load_counts))
    return [f"{name} got {dict(counts)}" for name, counts in zip(probes, probe_counts) if set(counts) != {(200, "timely")}]


if __name__ == "__main__":
    run_case(find_violations)
