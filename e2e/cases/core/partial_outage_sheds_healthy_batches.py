"""One of two order sets is down, with its inventory group. A node gets batches of that set's customers, and a few of other customers for its SKUs.

Batches that need no failed group then get 429. --control sends no batch for the failed set's SKUs.
"""
import asyncio
import json
import os
import time
from collections import Counter

from case_library import PRICE, Cluster, build_card_cart, generate_key, run_case

BATCH_SIZE, BATCH_RATE, DURATION, SETTLING_TIME = 100, int(os.environ.get("BATCH_RATE", 150)), 16, 6
NODE, PLACEHOLDER = "order-1", "XXXXXXXX"


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-nodes", "10", "--order-groups", "2", "--inventory-groups", "2", "--payment-groups", "1")
    (healthy_orders, failed_orders), (healthy_inventory, failed_inventory) = (
        sorted(cluster.list_groups(kind), key=lambda group: NODE not in cluster.list_members(group)) for kind in ("order", "inventory"))
    host, port = cluster.addresses[NODE].split(":")

    def build_template(order_group: object, inventory_group: object, size: int) -> bytes:
        sku = cluster.select_names(inventory_group, "sku")[0]
        cluster.create_skus(sku)
        items = [{"customer_id": name, "idempotency_key": PLACEHOLDER, **build_card_cart(sku), "payment": {"authorization": PLACEHOLDER + name, "amount": PRICE}}
                 for name in cluster.select_names(order_group, "customer", size)]
        return cluster.encode_request("POST", "/v1/checkouts/batch", {"checkouts": items})

    async def measure_batch(template: bytes) -> str:
        start, (reader, writer) = time.monotonic(), await asyncio.open_connection(host, int(port))
        writer.write(template.replace(PLACEHOLDER.encode(), generate_key()[:len(PLACEHOLDER)].encode()))
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        status = head.split()[1]
        if status == "200":
            body = json.loads(await reader.readexactly(int(head.split("content-length:")[1].split()[0])))
            status = "items " + "+".join(sorted({str(item["status_code"]) for item in body["results"]}))
        writer.close()
        return status + (" late" if time.monotonic() - start > 1 else "")

    async def count_results(template: bytes, rate: int) -> Counter[str]:
        tasks, start = [], time.monotonic()
        for index in range(rate * DURATION):
            await asyncio.sleep(start + index / rate - time.monotonic())
            tasks.append(asyncio.create_task(measure_batch(template)))
        return Counter((await asyncio.gather(*tasks))[rate * SETTLING_TIME:])

    loads = [(build_template(healthy_orders, healthy_inventory, 10), 10), (build_template(failed_orders, healthy_inventory, BATCH_SIZE), BATCH_RATE),
             (build_template(healthy_orders, failed_inventory, 2), 0 if is_control else 2)]
    cluster.pause_nodes(cluster.list_members(failed_orders))

    async def run_clients() -> list[Counter[str]]:
        return await asyncio.gather(*(count_results(*load) for load in loads))

    healthy_counts, customer_counts, sku_counts = asyncio.run(run_clients())
    print("failed customers:", dict(customer_counts), "failed SKU:", dict(sku_counts), "healthy:", dict(healthy_counts))
    return [f"healthy batches got {dict(healthy_counts)}"] if any(not result.startswith("items 201") for result in healthy_counts) else []


if __name__ == "__main__":
    run_case(find_violations)
