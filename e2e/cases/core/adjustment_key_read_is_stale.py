"""The read of an adjustment's key, a read of its SKU and a PATCH have no linearization.

While the adjustment's commit is decided but not proposed (the fault hold_decisions), a read of the SKU starts, a PATCH is acknowledged,
and the key then reads 404. The SKU read returns the adjustment with the price from before the PATCH. So the adjustment precedes the
SKU read, which precedes the PATCH, which precedes the key read, which precedes the adjustment.
--control holds the decision's delivery instead, which delays the SKU read in the same way.
"""
import time

from case_library import PRICE, Cluster, generate_key, run_case

STOCK, DELTA = 10, 5


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes()
    order_nodes, key = cluster.list_members(cluster.list_groups("order")[0]), generate_key()
    cluster.create_skus("tent", stock=STOCK)
    etag = cluster.send_request("GET", "/v1/skus/tent").headers["ETag"]
    cluster.set_faults(order_nodes, hold_decisions=not is_control, hold_delivery=is_control)
    adjustment = cluster.start_request("POST", "/v1/skus/tent/adjustments", {"delta": DELTA}, key)
    time.sleep(0.3)
    sku_read = cluster.start_request("GET", "/v1/skus/tent")
    time.sleep(0.3)
    cluster.send_once("PATCH", "/v1/skus/tent", {"price": PRICE + 1}, headers={"If-Match": etag, "Prefer": "return=minimal"}).require_status(200)
    key_read = cluster.start_request("GET", f"/v1/skus/tent/keys/{key}")
    time.sleep(0.3)
    cluster.set_faults(order_nodes)
    adjustment.result().require_status(201)
    sku, key_status = sku_read.result().require_status(200), key_read.result().status
    print(f"the SKU read has price {sku['price']} and stock {sku['stock']}; the key read after the PATCH has status {key_status}")
    is_cycle = (sku["price"], sku["stock"], key_status) == (PRICE, STOCK + DELTA, 404)
    return ["the adjustment precedes the PATCH, but its key reads 404 after the PATCH"] if is_cycle else []


run_case(find_violations)
