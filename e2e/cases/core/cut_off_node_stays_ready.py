"""A payment node loses the links to the other four, and still reaches the order nodes. It stays ready, but no read of a charge works there.

--control cuts no link.
"""
import time

from case_library import Cluster, build_card_cart, generate_key, run_case

NODE = "payment-3"


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    cluster.create_skus("tent")
    order = cluster.send_request("POST", "/v1/customers/ann/checkouts", build_card_cart("tent"), generate_key()).require_status(201)
    peers = [] if is_control else [node for node in cluster.addresses if node.startswith("payment") and node != NODE]
    cluster.set_faults([NODE], drop_to=peers, drop_from=peers)
    time.sleep(2)
    start = time.monotonic()
    charge_status = cluster.send_once("GET", f"/v1/charges/{order['order_id']}", node=NODE).status
    latency, readiness_status = time.monotonic() - start, cluster.send_once("GET", "/readyz", node=NODE).status
    if charge_status != 200 and (latency > 1 or readiness_status == 200):
        return [f"the charge got {charge_status} after {latency:.1f} s, and /readyz got {readiness_status}"]
    return []


if __name__ == "__main__":
    run_case(find_violations)
