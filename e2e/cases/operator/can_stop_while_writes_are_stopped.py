"""After stop-writes, --can-stop must allow exactly the stops that leave a quorum, beside dead, paused, erased and stalled members.

Each allowed stop is executed, and reads must then succeed. --control leaves the writes running. It uses 50 ports.
"""
import signal
import time

from cluster_library import Cluster, run_case


def find_violation(environment, is_control):
    cluster, violations = Cluster(environment, "order_groups = 2\npayment_groups = 2").bootstrap(), []
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 1, "stock": 9}]})
    cart = {"lines": [{"sku": "tent", "quantity": 1, "unit_price": 1}], "payment": {"authorization": "card", "amount": 1}}
    cluster.require_request("POST", "/v1/customers/ann/checkouts", cart, "key")
    cluster.require_health()
    if not is_control:
        cluster.require_command("stop-writes")

    def check_stop(label, node, is_expected):
        """is_expected is None if both verdicts can be right."""
        start_time = time.monotonic()
        exit_status, output = cluster.run_command("status", "--wait", "20s" if is_expected else "2s", "--can-stop", node)
        print(f"{label}, {node}: {exit_status} after {time.monotonic() - start_time:.1f} s {output.partition('error:')[2].strip()[:200]}", flush=True)
        if is_expected is not None and (exit_status == 0) != is_expected:
            violations.append(f"{label}: --can-stop {node} exits with {exit_status}")
        if exit_status == 0:
            cluster.kill_nodes([node], signal.SIGTERM)
            for path in ("/v1/skus/tent", "/v1/customers/ann/checkouts/key", "/v1/charges"):
                if (status_code := cluster.retry_request("GET", path, retry_timeout=15)[0]) != 200:
                    violations.append(f"{label}: after the stop of {node}, {path} gets {status_code}")
            cluster.start_nodes([node])

    for prefix in "po":
        first, second, third = (f"{prefix}{number}" for number in (1, 2, 3))
        check_stop("healthy", first, True)
        cluster.kill_nodes([first])
        check_stop("one dead", second, True)
        cluster.kill_nodes([second])
        check_stop("two dead", third, False)
        cluster.erase_disks([second])
        cluster.start_nodes([second])
        check_stop("one dead, one erased", third, None)
        check_stop("one dead, after the erasure", third, True)
        check_stop("one dead, after a restart", second, True)
        cluster.require_command("status", "--wait", "20s", "--can-stop", third, "--require-up", second)
        cluster.signal_nodes([second], signal.SIGSTOP)
        check_stop("one dead, one paused", third, False)
        cluster.signal_nodes([second], signal.SIGCONT)
        cluster.set_faults([second], stall_disk=True)
        time.sleep(1)
        check_stop("one dead, one stalled disk", third, False)
        cluster.set_faults([second])
        cluster.start_nodes([first])
    return "; ".join(violations)


if __name__ == "__main__":
    run_case(find_violation)
