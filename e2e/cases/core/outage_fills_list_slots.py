"""One of two order sets is down, and a node gets 300 requests/s for the order lists of its customers. The other set's customers then get 429.

--control reads one order key instead of each list of the failed set.
"""
import asyncio
import time
from collections import Counter

from case_library import Cluster, build_card_cart, generate_key, run_case

RATE, DURATION = 300, 15


async def get_status(cluster: Cluster, node: str, path: str) -> int:
    host, port = cluster.addresses[node].split(":")
    reader, writer = await asyncio.open_connection(host, int(port))
    writer.write(cluster.encode_request("GET", path))
    status = int((await reader.readline()).split()[1])
    writer.close()
    return status


async def count_statuses(cluster: Cluster, node: str, paths: list[str], rate: int) -> Counter[int]:
    tasks, start = [], time.monotonic()
    for index in range(rate * DURATION):
        await asyncio.sleep(start + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(get_status(cluster, node, paths[index % len(paths)])))
    return Counter(await asyncio.gather(*tasks))


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "1", "--payment-groups", "1")
    inventory_nodes = cluster.list_members(cluster.list_groups("inventory")[0])
    healthy_group, failed_group = sorted(cluster.list_groups("order"), key=lambda group: cluster.list_members(group) != inventory_nodes)
    node, customer = inventory_nodes[0], cluster.select_names(healthy_group, "customer")[0]
    cluster.create_skus("tent")
    order = cluster.send_request("POST", f"/v1/customers/{customer}/checkouts", build_card_cart("tent"), generate_key()).require_status(201)
    failed_paths = [f"/v1/customers/{name}/{'checkouts/key' if is_control else 'orders'}" for name in cluster.select_names(failed_group, "customer", 1000)]
    healthy_paths = [f"/v1/customers/{customer}/orders", f"/v1/customers/{customer}/charges", f"/v1/orders/{order['order_id']}"]
    cluster.pause_nodes(cluster.list_members(failed_group))

    async def run_clients() -> list[Counter[int]]:
        return await asyncio.gather(count_statuses(cluster, node, failed_paths, RATE), *(count_statuses(cluster, node, [path], 10) for path in healthy_paths))

    failed_counts, *healthy_counts = asyncio.run(run_clients())
    print("failed set:", dict(failed_counts))
    return [f"{path} got {dict(counts)}" for path, counts in zip(healthy_paths, healthy_counts) if set(counts) != {200}]


if __name__ == "__main__":
    run_case(find_violations)
