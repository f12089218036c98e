"""Scrapes a cluster with Prometheus through an upgrade, two resizes, a deletion and outages, and compares the active alerts with the expected ones.

It shows no known bug. PREVIOUS_BINARY is a build of 67b5aa4f. An alert counts once its condition has held for 5 s. It uses 100 ports.
"""
import datetime
import json
import os
import random
import subprocess
import time
import urllib.request

from cluster_library import run_case
from mixed_release_sequences import MixedCluster

RULES = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../../deploy/alerts.yml"))
IGNORED_ALERTS = {"FrequentElections", "DiskFilling", "SparesUsedUp", "ProblemRepaired"}


def find_violation(environment, is_control):
    cluster, violations = MixedCluster(environment, "", random.Random(1)).bootstrap(), []
    address, path = f"127.0.0.1:{environment.base_port + 99}", environment.create_path("prometheus")
    cluster.add_spares([f"{role}{number}" for role in "op" for number in range(6, 11)])
    targets = [{"targets": [f"127.0.0.1:{cluster.get_api_port(node)}" for node in cluster.nodes]}]
    with open(path + ".yml", "w") as file:
        json.dump({"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [RULES],
                   "scrape_configs": [{"job_name": "checkoutdb", "authorization": {"credentials": cluster.admin_token}, "static_configs": targets}]}, file)

    def check_alerts(step, *expected):
        time.sleep(14)
        with urllib.request.urlopen(f"http://{address}/api/v1/alerts") as response:
            alerts = [alert for alert in json.load(response)["data"]["alerts"] if time.time() - datetime.datetime.fromisoformat(alert["activeAt"]).timestamp() > 5]
        actual = {alert["labels"]["alertname"].removeprefix("Checkoutdb"): alert["annotations"]["summary"] for alert in alerts}
        print(step, actual, flush=True)
        if set(actual) - IGNORED_ALERTS != set(expected):
            violations.append(f"{step}: {sorted(actual)}, expected {expected}")

    prometheus = subprocess.Popen(["prometheus", f"--config.file={path}.yml", f"--storage.tsdb.path={path}", f"--web.listen-address={address}"], stderr=subprocess.DEVNULL)
    try:
        cluster.is_finalized = True
        for node in cluster.nodes:
            cluster.kill_nodes([node])
            cluster.start_nodes([node])
            cluster.require_health()
        check_alerts("upgraded", "UpgradeNotFinalized")
        cluster.require_command("finalize-upgrade")
        cluster.require_command("resize", "--order-nodes", "10", "--payment-nodes", "10")
        check_alerts("grown")
        cluster.kill_nodes(["p6", "p7", "p8", "p9", "p10"])
        check_alerts("without the new payment set", "NodeDown", "GroupsDown", "NodeNotReady", "ClusterNotReady")
        cluster.start_nodes(["p6", "p7", "p8", "p9", "p10"])
        cluster.require_health()
        cluster.require_command("resize", "--order-nodes", "5", "--payment-nodes", "5")
        check_alerts("shrunk")
        cluster.require_command("settings", "retired_group_retention=0s")
        time.sleep(20)
        check_alerts("deleted")
        cluster.kill_nodes(["o1", "o2"])
        check_alerts("without two members", "NodeDown", "GroupHasNoSpareReplica")
        cluster.require_command("settings", "dead_node_timeout=10s")
        time.sleep(45)
        check_alerts("replaced", "NodeDown")
    finally:
        prometheus.terminate()
        prometheus.wait()
    return "\n".join(violations)


run_case(find_violation)
