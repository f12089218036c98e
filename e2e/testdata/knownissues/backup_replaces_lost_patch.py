"""A cluster loses only a patch, and its backup has the manifest of the second release. --control keeps the current format."""
import hashlib
import json
import os

from cluster_library import Cluster, require, run_script, wait_until


def downgrade_manifest(path):
    with open(path) as file:
        manifest = json.load(file)["manifest"]
    for part in manifest["parts"]:
        part.pop("history_point", None)
    checksum = hashlib.sha256(json.dumps(manifest, separators=(",", ":")).encode()).hexdigest()
    with open(path, "w") as file:
        json.dump({"version": 1, "sha256": checksum, "manifest": manifest}, file)


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        usual = os.path.join(cluster.directory, "usual")
        cluster.start_cluster()
        cluster.create_rows(["tent"], ["ann"])
        cluster.stop_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.copy_disk(node, "early")
        cluster.start_nodes(cluster.nodes)
        require(wait_until(lambda: cluster.send_request("o1", "PATCH", "/v1/skus/tent", {"price": 99})[0] == 200, 60), "the patch failed")
        require(cluster.run_command("backup", "--out", usual)[0] == 0, "the backup failed")
        cluster.power_off_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.restore_disk(node, "early")
        cluster.start_nodes(cluster.nodes)
        require(wait_until(lambda: cluster.send_request("o1", "GET", "/v1/skus/tent")[1].get("price") == 100, 60), "the patch was not lost")
        if not is_control:
            downgrade_manifest(os.path.join(usual, "manifest.json"))
        exit_status = cluster.run_command("backup", "--out", usual)[0]
        return exit_status == 0, f"the backup into the usual directory exits with {exit_status}"


run_script(run_test)
