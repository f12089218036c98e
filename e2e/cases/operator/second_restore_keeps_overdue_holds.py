"""Overdue holds of a backup never expire in a cluster that has earlier restored an empty backup, if a leader changes before their expiry.

1. A cluster is backed up while it is empty, and again with an active hold of all units of a SKU. The hold becomes overdue.
2. A new cluster restores the empty point, as in a drill. It has no data, so it then accepts the second point.
3. The order leader crashes at the end of that restore. `fault hold-decisions` only keeps it from deciding the expiry first.
Expected: the hold expires, and a checkout gets its units. --control leaves out the restore of the empty point. It uses 100 ports.
"""
import time

from cluster_library import Cluster, run_case, wait_until

HEADER = "order_groups = 1\npayment_groups = 1\ninventory_groups = 1"
LINES = [{"sku": "tent", "quantity": 1, "unit_price": 5}]


def find_violation(environment, is_control):
    source, empty_backup, backup = Cluster(environment, HEADER).bootstrap(), environment.create_path("backup"), environment.create_path("backup")
    source.require_command("backup", "--out", empty_backup)
    source.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 5, "stock": 1}]})
    hold = source.require_request("POST", "/v1/customers/alice/holds", {"lines": LINES, "ttl_seconds": 5}, "hold")
    source.require_command("backup", "--out", backup)
    source.kill_nodes(source.nodes)
    time.sleep(6)
    cluster = Cluster(environment, HEADER)
    cluster.bootstrap() if is_control else cluster.require_command("restore", "--from", empty_backup)
    cluster.require_health()
    cluster.require_command("fault", "hold-decisions")
    cluster.require_command("restore", "--from", backup)
    leader = cluster.get_leaders()["order-0"]
    cluster.kill_nodes([leader])
    cluster.start_nodes([leader])
    cluster.require_health()
    cluster.require_command("fault", "release-decisions")
    if wait_until(lambda: cluster.require_request("GET", "/v1/holds/" + hold["hold_id"])["status"] == "expired", 30):
        return None
    status_code, body = cluster.retry_request("POST", "/v1/customers/bob/checkouts", {"lines": LINES, "payment": {"authorization": "a", "amount": 5}}, "cart")
    return (f"the hold is active over 30 s after {hold['expires_at']}, and a checkout gets {status_code} {body.get('code')}; "
            f"status exits with {cluster.run_command('status')[0]}, and audit with {cluster.run_command('audit')[0]}")


run_case(find_violation)
