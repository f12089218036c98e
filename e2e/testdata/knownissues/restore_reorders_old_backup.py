"""Restores version1_backup, which the second release wrote of a feed in which a refund preceded the order that it allowed under a purchase_limit of 1."""
import os
import shutil

from cluster_library import Cluster, require, run_script, wait_until

ORIGINAL_TYPES = ["order.committed", "order.refunded", "order.committed"]


def list_event_types(cluster):
    return [event["type"] for event in cluster.send_request("o1", "GET", "/v1/events")[1].get("data", [])]


def run_test(binary, _):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        backup = shutil.copytree(os.path.join(os.path.dirname(__file__), "version1_backup"), os.path.join(cluster.directory, "backup"))
        exit_status, output = cluster.run_command("restore", "--from", backup)
        require(exit_status == 0, f"the restore failed: {output}")
        event_types = wait_until(lambda: len(found := list_event_types(cluster)) == len(ORIGINAL_TYPES) and found, 60)
        require(event_types, f"the feed does not have {len(ORIGINAL_TYPES)} events")
        return event_types != ORIGINAL_TYPES, "the feed has " + ", ".join(event_types)


run_script(run_test)
