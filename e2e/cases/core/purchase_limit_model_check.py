"""Shows no known bug. Compares carts of up to 60 limited lines with a sequential model per customer, while order nodes are paused.

Half of the SKUs also have a sale's limit. Customers buy, hold, release, buy holds, refund parts, and send concurrent carts.
--control leaves out the pauses.
"""
import random
import time
from collections import Counter

from case_library import PRICE, Cluster, build_card_cart, build_cart, generate_key, require_true, run_case

SKU_COUNT, CUSTOMER_COUNT, DURATION_SECONDS = 80, 12, 30


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "3", "--payment-groups", "1")
    limits, rows = {}, []
    for index in range(SKU_COUNT):
        row = {"sku": f"sku-{index}", "price": PRICE, "stock": 10**9, "purchase_limit": random.randint(8, 40)}
        if index % 2:
            row["sale"] = {"price": PRICE, "starts_at": "2020-01-01T00:00:00Z", "ends_at": "2090-01-01T00:00:00Z", "purchase_limit": random.randint(8, 40)}
        limits[row["sku"]] = min(row["purchase_limit"], row.get("sale", row)["purchase_limit"])
        rows.append(row)
    cluster.send_request("POST", "/v1/skus", {"skus": rows}).require_status(200)
    deadline, violations, counts = time.monotonic() + DURATION_SECONDS, [], Counter()

    def run_customer(customer: str) -> None:
        units, orders, holds, path = Counter(), [], [], f"/v1/customers/{customer}"
        while time.monotonic() < deadline and not violations:
            choice = random.random()
            if choice < 0.25 and orders:
                order_id, skus = order = orders.pop(random.randrange(len(orders)))
                refunded = [skus.pop() for _ in range(random.randint(1, len(skus)))]
                body = {"amount": 0, "restock": True, "lines": [{"sku": sku, "quantity": 1} for sku in refunded]}
                cluster.send_request("POST", f"/v1/orders/{order_id}/refunds", body, generate_key()).require_status(201)
                units.subtract(refunded)
                orders += [order] if skus else []
            elif choice < 0.35 and holds:
                hold_id, skus = holds.pop()
                if random.random() < 0.5:
                    cluster.send_request("POST", f"/v1/holds/{hold_id}/release").require_status(200)
                    units.subtract(skus)
                else:
                    response = cluster.send_request("POST", f"{path}/checkouts", build_card_cart(*skus, hold_id=hold_id), generate_key())
                    orders.append((response.require_status(201)["order_id"], skus))
            else:
                pool = [sku for sku in limits if units[sku] < limits[sku] or random.random() < 0.05] or list(limits)
                skus, is_hold = random.sample(pool, min(len(pool), random.choice([1, 2, 5, 30, 60]))), random.random() < 0.2
                available_count, cart_count = min(limits[sku] - units[sku] for sku in skus), random.choice([1, 1, 3])
                futures = [cluster.executor.submit(cluster.send_request, "POST", f"{path}/holds" if is_hold else f"{path}/checkouts",
                                                   build_cart(*skus, ttl_seconds=600) if is_hold else build_card_cart(*skus), generate_key()) for _ in range(cart_count)]
                responses = [future.result() for future in futures]
                for response in responses:
                    counts[response.status] += 1
                    if response.status == 201:
                        units.update(skus)
                        (holds if is_hold else orders).append((response.body["hold_id" if is_hold else "order_id"], list(skus)))
                    else:
                        require_true(response.body.get("code") == "purchase_limit_exceeded", f"expected 201 or purchase_limit_exceeded, got {response.body}")
                violations.extend(f"{response.body} names a SKU below its limit" for response in responses
                                  if response.status != 201 and units[response.body["sku"]] < limits[response.body["sku"]])
                if (commit_count := sum(response.status == 201 for response in responses)) != min(available_count, cart_count):
                    violations.append(f"{customer}: {commit_count} of {cart_count} carts committed, expected {min(available_count, cart_count)}")

    customers = [cluster.executor.submit(run_customer, f"customer-{index}") for index in range(CUSTOMER_COUNT)]
    while time.monotonic() < deadline and not is_control:
        time.sleep(4)
        cluster.pause_nodes([f"order-{index}" for index in random.sample(range(2, 6), 2)])
        time.sleep(1.5)
        cluster.resume_nodes()
    for future in customers:
        future.result()
    print(f"carts by status: {dict(counts)}")
    return violations


run_case(find_violations)
