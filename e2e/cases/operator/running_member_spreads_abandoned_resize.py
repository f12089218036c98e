"""All machines but MEMBER (o5) return to a copy from before a resize. That member keeps running, and returns to the copy 16 s later.

Expected: the resize stays undone, and the copy serves. --control returns the member together with the others.
"""
import os
import shutil
import signal
import time

from cluster_library import Cluster, run_case
from metadata_library import list_groups


def find_violation(environment, is_control):
    member, copy_directory = os.environ.get("MEMBER", "o5"), environment.create_path("copy")
    cluster = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap()
    cluster.require_request("POST", "/v1/accounts", {"accounts": [{"customer_id": "ann", "balance": 1000}]})
    cluster.add_spares([f"p{number}" for number in range(6, 11)])
    cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
    for node in cluster.nodes:
        shutil.copytree(cluster.get_data_directory(node), os.path.join(copy_directory, node))

    def return_to_copy(nodes):
        cluster.power_off_nodes(nodes)
        cluster.erase_disks(nodes)
        for node in nodes:
            os.rename(os.path.join(copy_directory, node), cluster.get_data_directory(node))
        time.sleep(5)  # The member stops being corroborated.
        cluster.start_nodes(nodes)

    cluster.start_nodes(cluster.nodes)
    cluster.require_health()
    cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "10")
    cluster.require_health()
    time.sleep(4)
    return_to_copy([node for node in cluster.nodes if node != member or is_control])
    time.sleep(16)
    print("retired groups at o2:", list_groups(cluster, "o2", "retired"))
    return_to_copy([] if is_control else [member])
    exit_status, output = cluster.run_command("status", "--wait", "15s")
    retired = list_groups(cluster, "o2", "retired")
    status_code = cluster.retry_request("GET", "/v1/customers/ann/account", retry_timeout=5)[0]
    if retired or exit_status != 0:
        return f"o2 has the retired groups {retired}, and a read gets {status_code}:\n{output[output.find('GROUP'):][:1500]}"
    return None


run_case(find_violation)
