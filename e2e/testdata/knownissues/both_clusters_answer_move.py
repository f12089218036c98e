"""A client reaches a new cluster before its restore, and the old one after the move. --control follows the documented procedure."""
import os

from cluster_library import Cluster, require, run_script, wait_until


def send_until_answered(send):
    response = wait_until(lambda: (result := send())[0] not in (0, 429, 503) and result, 60)
    require(response, "a request got no answer")
    return response


def switch_clusters(old, new):
    """Reads of both clusters must succeed and agree for as long as a client can reach either."""
    require(new.run_command("stop-writes")[0] == 0, "stop-writes failed")
    require(wait_until(lambda: new.send_checkout("o1", "ann", "cart-1")[1].get("code") == "writes_stopped", 60), "the new cluster accepts writes")
    for path in ("/v1/skus/tent", "/v1/customers/ann/account"):
        responses = [send_until_answered(lambda: cluster.send_request("o1", "GET", path)) for cluster in (old, new)]
        require(responses[0] == responses[1] and responses[0][0] == 200, f"{path} got {responses}")
    old.stop_nodes(old.nodes)
    require(new.run_command("resume-writes")[0] == 0, "resume-writes failed")


def run_test(binary, is_control):
    with Cluster(binary) as old:
        backup = os.path.join(old.directory, "backup")
        old.start_cluster()
        old.create_rows(["tent"], ["ann"])
        require(old.run_command("stop-writes")[0] == 0 and old.run_command("backup", "--out", backup)[0] == 0, "the backup failed")
        with Cluster(binary) as early:
            early.base_port += 20
            early.start_cluster()
            if not is_control:
                send_until_answered(lambda: early.send_checkout("o1", "ann", "cart-1"))
            is_refused = "has data" in early.run_command("restore", "--from", backup)[1]
        with Cluster(binary) as new:
            new.base_port += 40
            new.start_cluster()
            require(new.run_command("restore", "--from", backup)[0] == 0, "the restore failed")
            if is_control:
                switch_clusters(old, new)
            path = "/v1/orders/" + send_until_answered(lambda: new.send_checkout("o1", "ann", "cart-1"))[1]["order_id"]
            status_code = send_until_answered(lambda: (new if is_control else old).send_request("o1", "GET", path))[0]
        return is_refused or status_code != 200, f"restore refused the new cluster: {is_refused}; the new order got {status_code}"


run_script(run_test)
