"""Pauses the payment database while batches and creations of accounts arrive, and prints the statuses and latencies of each second.

OUTAGE_SECONDS=2 is a stall, in which nothing may be shed. Every request must succeed from 5 s after the outage. --control pauses no node.
"""
import asyncio
import json
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable

from case_library import Cluster, build_card_cart, generate_key, run_case

OUTAGE_START, OUTAGE_SECONDS, RECOVERY_SECONDS = 3, float(os.environ.get("OUTAGE_SECONDS", 8)), 8
BATCH_RATE, CREATION_RATE, LIST_RATE = (int(os.environ.get(name, default)) for name, default in (("BATCH_RATE", 100), ("CREATION_RATE", 2), ("LIST_RATE", 100)))
DURATION = int(OUTAGE_START + OUTAGE_SECONDS + RECOVERY_SECONDS)


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1", "--inventory-groups", "1", "--payment-groups", "1")
    cluster.create_skus("tent")
    host, port = cluster.addresses["order-1"].split(":")
    results, start = defaultdict(lambda: defaultdict(list)), time.monotonic()
    batch = cluster.encode_request("POST", "/v1/checkouts/batch", {"checkouts": [
        {"customer_id": f"XXXXXXXX-{i}", "idempotency_key": f"XXXXXXXX-{i}", **build_card_cart("tent"), "payment": {"authorization": f"XXXXXXXX-{i}", "amount": 100}}
        for i in range(100)]})
    creation = cluster.encode_request("POST", "/v1/accounts", {"accounts": [{"customer_id": f"XXXXXXXX-{i}", "balance": 1} for i in range(10_000)]})

    def make_unique(template: bytes) -> bytes:
        return template.replace(b"XXXXXXXX", generate_key()[:8].encode())

    async def measure_request(name: str, request: bytes) -> None:
        sent_at, (reader, writer) = time.monotonic(), await asyncio.open_connection(host, int(port))
        writer.write(request)
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        status = head.split()[1]
        if name == "batches" and status == "200":
            body = json.loads(await reader.readexactly(int(head.split("content-length:")[1].split()[0])))
            status = "+".join(sorted({str(item["status_code"]) for item in next(iter(body.values()))}))
        writer.close()
        results[int(sent_at - start)][name].append((status, time.monotonic() - sent_at))

    async def send_requests(name: str, rate: int, encode_request: Callable[[], bytes]) -> None:
        tasks = []
        for index in range(rate * DURATION):
            await asyncio.sleep(start + index / rate - time.monotonic())
            tasks.append(asyncio.create_task(measure_request(name, encode_request())))
        await asyncio.gather(*tasks)

    async def pause_payment() -> None:
        await asyncio.sleep(OUTAGE_START)
        cluster.pause_nodes([node for node in cluster.addresses if node.startswith("payment") and not is_control])
        await asyncio.sleep(OUTAGE_SECONDS)
        cluster.resume_nodes()

    async def run_clients() -> None:
        await asyncio.gather(
            pause_payment(), send_requests("batches", BATCH_RATE, lambda: make_unique(batch)), send_requests("creations", CREATION_RATE, lambda: make_unique(creation)),
            send_requests("checkouts", 50, lambda: cluster.encode_request("POST", f"/v1/customers/{generate_key()}/checkouts", build_card_cart("tent"), generate_key())),
            send_requests("charges", LIST_RATE, lambda: cluster.encode_request("GET", f"/v1/customers/{generate_key()}/charges")),
            send_requests("feed", 5, lambda: cluster.encode_request("GET", "/v1/events")))

    asyncio.run(run_clients())
    violations = []
    for second, row in sorted(results.items()):
        counts = {name: Counter(status for status, _ in samples) for name, samples in sorted(row.items())}
        print(second, " | ".join(f"{name} {dict(counts[name])} {max(latency for _, latency in row[name]):.2f}" for name in counts).replace("'", ""))
        if OUTAGE_SECONDS <= 2 or second >= OUTAGE_START + OUTAGE_SECONDS + 5:
            violations += [f"{name} got {dict(counter)} in second {second}" for name, counter in counts.items() if set(counter) - {"200", "201"}]
    return violations


if __name__ == "__main__":
    run_case(find_violations)
