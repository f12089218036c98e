"""While the payment database is down, no read may show a write from after its failure. This check shows no known bug.

A hold, a release, an expiry, a decline and an adjustment follow the failure at once, and then 80,000 cancellations. Every read must repeat its answer
from before the failure, or fail. That is checked again after two failovers, each followed by more cancellations.
--control sends only the cancellations, the decline and the adjustment, so the list of holds must stay readable.
"""
import time
from collections import Counter

from case_library import UNKNOWN_OUTCOME_STATUSES, Cluster, build_card_cart, build_cart, require_true, run_case, wait_until
from http2_client import Http2Connection

ROUND_SIZE, CLIENT_TIMEOUT = 2000, 0.4


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "1")
    cluster.create_skus("tent")
    running_nodes = cluster.list_members(cluster.list_groups("order")[0])
    holds = [cluster.create_hold(f"holder-{index}", "tent", ttl_seconds)["hold_id"] for index, ttl_seconds in enumerate((3600, 3600, 3600 if is_control else 4))]
    paths = ["/v1/holds", *(f"/v1/holds/{hold}" for hold in holds), "/v1/customers/ann/keys/held", "/v1/customers/ann/checkouts/declined",
             "/v1/skus/tent/keys/adjusted", "/v1/skus/tent"]
    expected = {path: cluster.send_request("GET", path).body for path in paths}
    time.sleep(1.5)
    cluster.pause_nodes(cluster.list_members(cluster.list_groups("payment")[0]))
    if not is_control:
        cluster.start_request("POST", "/v1/customers/ann/holds", build_cart("tent", ttl_seconds=3600), "held")
        cluster.start_request("POST", f"/v1/holds/{holds[1]}/release")
    cluster.start_request("POST", "/v1/customers/ann/checkouts", build_card_cart("absent"), "declined")
    cluster.start_request("POST", "/v1/skus/tent/adjustments", {"delta": 1}, "adjusted")

    def list_leaders() -> list[str]:
        return [node for node in running_nodes if cluster.send_once("GET", "/healthz?leader_of=order-0", node=node).status == 200]

    def read_paths() -> dict[str, object]:
        futures = {path: cluster.start_request("GET", path, node=running_nodes[0], timeout=2) for path in paths}
        responses = {path: future.result() for path, future in futures.items()}
        print(Counter(response.status for response in responses.values()), {path: responses[path].status for path in expected})
        return {path: response.body for path, response in responses.items()
                if response.status not in UNKNOWN_OUTCOME_STATUSES and response.status != 404 and response.body != expected.get(path)}

    violations = []
    for phase, round_count in enumerate((40, 4, 4)):
        if phase > 0:
            leaders = list_leaders()
            cluster.pause_nodes(leaders)
            running_nodes = [node for node in running_nodes if node not in leaders]
            wait_until("new leader", list_leaders)
        connection = Http2Connection(cluster, running_nodes[0])
        for round_index in range(round_count):
            keys = [f"/v1/customers/shopper-{phase}-{round_index}-{index}/checkouts/cart" for index in range(ROUND_SIZE)]
            stream_ids = connection.start_requests("POST", [key + "/cancel" for key in keys])
            time.sleep(CLIENT_TIMEOUT)
            connection.reset_streams(stream_ids)
            paths.append(keys[round_index])
        time.sleep(7)
        violations += [f"after {phase} failovers, {path} shows {body}" for path, body in read_paths().items()]
    cluster.resume_nodes()
    time.sleep(5)
    changed = read_paths()
    print(f"{len(changed)} of {len(paths)} reads show a write after the outage:", [path for path in changed if path in expected])
    require_true(len(changed) >= 40, "too few cancellations were logged to exceed the gate's limit")
    return violations


run_case(find_violations)
