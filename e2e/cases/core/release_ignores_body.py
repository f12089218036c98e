"""A release and a cancellation take effect whatever their body has, although unknown fields must be refused.

A release that names one of two lines, in the form of a partial refund, ends the whole hold. --control sends an unknown field
to the endpoint that creates a hold instead.
"""
from case_library import Cluster, build_cart, generate_key, run_case


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    cluster.create_skus("tent", "stove")
    hold_path, cart = "/v1/customers/ann/holds", build_cart("tent", "stove", ttl_seconds=600)
    hold_id = cluster.send_request("POST", hold_path, cart, generate_key()).require_status(201)["hold_id"]
    if is_control:
        responses = [cluster.send_request("POST", hold_path, cart | {"dry_run": True}, generate_key())]
    else:
        responses = [cluster.send_request("POST", f"/v1/holds/{hold_id}/release", {"lines": [{"sku": "stove", "quantity": 1}]}),
                     cluster.send_request("POST", "/v1/customers/ann/checkouts/cart/cancel", {"dry_run": True})]
    return [f"{response.subject} gets {response.status} with status {response.body['status']}" for response in responses if response.status != 400]


run_case(find_violations)
