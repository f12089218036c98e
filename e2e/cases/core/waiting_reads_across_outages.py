"""Three outages, each with a flood of reads that wait for it. Healthy reads must succeed throughout, and no capacity may stay in use afterwards.

By default one of two payment sets is paused, and the flood lists its charges with PAGE_LIMIT. With FLOOD=lookups a checkout is in doubt
at a paused order set, and the flood looks up its account. --control sends no flood.
"""
import asyncio
import os
import time
from collections import Counter

from case_library import Cluster, build_cart, generate_key, run_case

HAS_LOOKUPS, PAGE_LIMIT = os.environ.get("FLOOD") == "lookups", int(os.environ.get("PAGE_LIMIT", 100))
RATE, NAME_COUNT, DURATION, SETTLING_TIME = int(os.environ.get("RATE", 300)), int(os.environ.get("NAME_COUNT", 500)), 9, 4


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    order_count, payment_count = (2, 1) if HAS_LOOKUPS else (1, 2)
    cluster.start_nodes(f"--order-nodes={5 * order_count}", f"--payment-nodes={5 * payment_count}", f"--order-groups={order_count}", "--inventory-groups=1",
                        f"--payment-groups={payment_count}")
    inventory_nodes = cluster.list_members(cluster.list_groups("inventory")[0])
    groups = sorted(cluster.list_groups("order" if HAS_LOOKUPS else "payment"), key=lambda group: cluster.list_members(group) != inventory_nodes)
    healthy_customer, failed_customer = (cluster.select_names(group, "customer")[0] for group in groups)
    failed_nodes, (host, port) = cluster.list_members(groups[1]), cluster.addresses[inventory_nodes[0]].split(":")
    cluster.create_skus("tent")
    cluster.send_request("POST", "/v1/accounts", {"accounts": [{"customer_id": name, "balance": 10**9} for name in (healthy_customer, failed_customer)]}).require_status(200)

    def encode_read(customer: str, name_count: int = 0) -> bytes:
        if HAS_LOOKUPS:
            return cluster.encode_request("POST", "/v1/lookups/accounts", {"names": [customer, *(f"other-{index}" for index in range(name_count))]})
        return cluster.encode_request("GET", f"/v1/customers/{customer}/charges?limit={PAGE_LIMIT}")

    async def measure_request(request: bytes) -> tuple[int, str]:
        start, (reader, writer) = time.monotonic(), await asyncio.open_connection(host, int(port))
        writer.write(request)
        status = int((await reader.readline()).split()[1])
        writer.close()
        return status, "late" if time.monotonic() - start > 1 else "timely"

    async def count_results(request: bytes, rate: int, duration: int, skipped_seconds: int = 0) -> Counter[tuple[int, str]]:
        tasks, start = [], time.monotonic()
        for index in range(rate * duration):
            await asyncio.sleep(start + index / rate - time.monotonic())
            tasks.append(asyncio.create_task(measure_request(request)))
        return Counter((await asyncio.gather(*tasks))[rate * skipped_seconds:])

    async def run_clients(duration: int, skipped_seconds: int) -> list[Counter[tuple[int, str]]]:
        return await asyncio.gather(count_results(encode_read(failed_customer, NAME_COUNT), 0 if is_control else RATE, duration, skipped_seconds),
                                    count_results(encode_read(healthy_customer), 10, duration, skipped_seconds))

    violations = []
    for _ in range(3):
        if HAS_LOOKUPS:
            cluster.set_faults(failed_nodes, hold_decisions=True)
            cluster.start_request("POST", f"/v1/customers/{failed_customer}/checkouts", build_cart("tent"), generate_key())
            time.sleep(0.3)
        cluster.pause_nodes(failed_nodes)
        failed_counts, healthy_counts = asyncio.run(run_clients(DURATION, SETTLING_TIME))
        cluster.resume_nodes()
        cluster.set_faults(failed_nodes)
        recovered_counts = sum(asyncio.run(run_clients(3, 1)), Counter())
        print("flood:", dict(failed_counts), "healthy:", dict(healthy_counts), "afterwards:", dict(recovered_counts), flush=True)
        violations += [f"{name} got {dict(counts)}" for name, counts in (("healthy reads", healthy_counts), ("later reads", recovered_counts)) if set(counts) != {(200, "timely")}]
    return violations


if __name__ == "__main__":
    run_case(find_violations)
