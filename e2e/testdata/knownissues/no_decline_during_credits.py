"""With 300 ms between zones, a client retries a cart that its balance cannot pay, with a timeout of 250 ms.
Over half of the shortfall is repeatedly deposited and withdrawn. The cart gets no answer, although a payable one does.
--control omits the transfers."""
import itertools
import threading

from cluster_library import Cluster, require, run_script, wait_until


def send_transfers(cluster, stop_event):
    for index, collection in enumerate(itertools.cycle(["deposits", "withdrawals"])):
        if stop_event.wait(0.1):
            return
        arguments = ("o1", "POST", f"/v1/customers/ann/{collection}", {"amount": 2**19}, f"transfer-{index}")
        threading.Thread(target=cluster.send_request, args=arguments, daemon=True).start()


def run_test(binary, is_control):
    def wait_for_outcome(key, retry_seconds, **fields):
        return wait_until(lambda: cluster.send_checkout("o1", "ann", key, timeout=0.25, **fields)[0] in (201, 402), retry_seconds)

    with Cluster(binary) as cluster:
        cluster.node_flags = ["--enable-fault-injection", "--zone-rtt", "300ms"]
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"], balance=1000)
        require(wait_for_outcome("payable", 60), "the payable cart got no outcome")
        stop_event = threading.Event()
        if not is_control:
            threading.Thread(target=send_transfers, args=(cluster, stop_event), daemon=True).start()
        has_outcome = wait_for_outcome("unpayable", 10, tax=10**6)
        stop_event.set()
        return not has_outcome, "the unpayable cart got " + ("an outcome" if has_outcome else "no outcome in 10 s of retries")


run_script(run_test)
