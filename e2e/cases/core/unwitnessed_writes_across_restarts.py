"""While the payment database is down, no restart of the order nodes may reveal a write from after its failure. This check shows no known bug.

Each round sends one write of each kind that needs a witness, and then stops, kills or erases order nodes. Every read must repeat its answer from
before the failure, or fail. Reads of earlier holds, declines, adjustments and SKUs must succeed. --control restarts no node.
"""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))

from cluster_library import UNKNOWN_OUTCOME_STATUSES, Cluster, require_condition, run_case  # noqa: E402

FAULTS = ("stop", "kill", "erase", "stop", "erase", "stop")


def build_cart(sku, **fields):
    return {"lines": [{"sku": sku, "quantity": 1, "unit_price": 100}], **fields}


def find_violation(environment, is_control):
    cluster, executor = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), ThreadPoolExecutor(100)
    rounds = range(len(FAULTS))
    skus = ["stable", *(f"{prefix}-{index}" for prefix in ("patched", "adjusted", "held", "released") for index in rounds), "expiring"]
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": 100, "stock": 100} for sku in skus]})

    def create_hold(customer, sku, ttl_seconds=3600):
        return cluster.require_request("POST", f"/v1/customers/{customer}/holds", build_cart(sku, ttl_seconds=ttl_seconds), "hold")["hold_id"]

    declined = build_cart("absent", payment={"authorization": "card", "amount": 100})
    cluster.retry_request("POST", "/v1/customers/ann/checkouts", declined, "declined")
    cluster.require_request("POST", "/v1/skus/stable/adjustments", {"delta": 1}, "adjusted")
    stable_paths = ["/v1/skus/stable", "/v1/skus/stable/keys/adjusted", "/v1/customers/ann/checkouts/declined", "/v1/holds/" + create_hold("ann", "stable")]
    writes, paths = [], [*stable_paths, "/v1/holds", "/v1/skus", *(f"/v1/skus/{sku}" for sku in skus)]
    for index in rounds:
        hold_id, customer = create_hold(f"holder-{index}", f"released-{index}"), f"/v1/customers/shopper-{index}"
        etag = cluster.send_request("o1", "GET", f"/v1/skus/patched-{index}")[2]["ETag"]
        writes.append([("PATCH", f"/v1/skus/patched-{index}", {"price": 7}, None, 1.5, {"If-Match": etag}),
                       ("POST", "/v1/skus", {"skus": [{"sku": f"new-{index}", "price": 1, "stock": 1}]}),
                       ("POST", f"/v1/skus/adjusted-{index}/adjustments", {"delta": 1}, "key"), ("POST", f"/v1/holds/{hold_id}/release"),
                       ("POST", customer + "/holds", build_cart(f"held-{index}", ttl_seconds=3600), "held"), ("POST", customer + "/checkouts/cancelled/cancel"),
                       ("POST", customer + "/checkouts", build_cart("absent", payment={"authorization": f"card-{index}", "amount": 100}), "declined")])
        paths += [f"/v1/holds/{hold_id}", f"/v1/skus/new-{index}", f"/v1/skus/adjusted-{index}/keys/key", customer + "/keys/held",
                  customer + "/checkouts/cancelled", customer + "/checkouts/declined"]
    paths.append("/v1/holds/" + create_hold("bob", "expiring", 8))

    def read_paths():
        return dict(zip(paths, executor.map(lambda path: cluster.send_request("o1", "GET", path, timeout=2)[:2], paths)))

    time.sleep(1.5)
    expected, violations = read_paths(), []
    cluster.kill_nodes(cluster.payment_nodes)
    for index, fault in enumerate(FAULTS):
        write_responses = executor.map(lambda write: cluster.send_request("o1", *write, **({} if write[0] == "PATCH" else {"timeout": 1.5})), writes[index])
        for write, response in zip(writes[index], write_responses):
            if response[0] not in UNKNOWN_OUTCOME_STATUSES:
                violations.append(f"round {index}: {write} gets {response[:2]}")
        if not is_control:
            nodes = cluster.order_nodes if fault != "erase" else cluster.order_nodes[index // 2 * 2 - 2:][:2]
            cluster.kill_nodes(nodes, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            cluster.erase_disks(nodes if fault == "erase" else [])
            cluster.start_nodes(nodes)
        time.sleep(5)
        responses = read_paths()
        print(fault, sum(status_code in UNKNOWN_OUTCOME_STATUSES for status_code, _ in responses.values()), "of", len(paths), "reads fail", flush=True)
        for path, (status_code, body) in responses.items():
            if status_code in UNKNOWN_OUTCOME_STATUSES and path not in stable_paths or status_code == 404 == expected[path][0]:
                continue
            if (status_code, body) != expected[path]:
                violations.append(f"round {index} ({fault}): {path} gets {status_code} {body!s:.250}, expected {expected[path]!s:.250}")
    cluster.start_nodes(cluster.payment_nodes)
    cluster.require_health()
    time.sleep(2)
    changed = [path for path, response in read_paths().items() if response[0] == 200 and response != expected[path]]
    print("changed after the outage:", changed)
    require_condition(len(changed) >= len(FAULTS), "too few writes were logged during the outage")
    return "\n".join(violations) or None


run_case(find_violation)
