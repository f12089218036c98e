"""Creates 60,000 SKUs and updates the sales of 6,000, three times, while nodes are killed, paused and cut off. Each command is repeated until it succeeds.

A success with a wrong row is a violation. SEED selects the faults. The control has none.
"""
import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from clients_library import IS_CONTROL, Cluster, Environment, run_case

INTERVAL = "2080-01-01T00:00:00Z,2090-01-01T00:00:00Z"


def inject_fault(cluster: Cluster, generator: random.Random) -> None:
    kind, names = generator.choice(["kill", "pause", "partition"]), [f"order-{number}" for number in generator.choice([(1, 2), (1, 2), (3, 4), (5,)])]
    if kind == "partition":
        cluster.run_command("fault", "partition", *names)
    for name in names if kind != "partition" else []:
        cluster.processes[name].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    time.sleep(generator.uniform(1, 3))
    for name in names:
        cluster.processes[name].send_signal(signal.SIGCONT)
        if kind == "kill":
            cluster.processes[name].wait()
            cluster.start_nodes([name])
    cluster.run_command("fault", "heal")
    cluster.require_command("status", "--wait", "60s")


def list_skus(cluster: Cluster) -> dict[str, tuple[int, int, int]]:
    rows, query = {}, ""
    while True:
        page = json.loads(cluster.send_request(cluster.get_url("order-1"), "GET", f"/v1/skus?limit=10000{query}")[1])
        rows.update({row["sku"]: (row["stock"], row["sale"]["price"], row["sale"]["purchase_limit"]) for row in page["data"] if row["sale"]})
        if page["next_cursor"] is None:
            return rows
        query = f"&cursor={page['next_cursor']}"


def check_imports(environment: Environment) -> tuple[bool, str]:
    generator, cluster, path = random.Random(os.environ.get("SEED", "1")), Cluster(environment), environment.directory / "skus.csv"
    cluster.start_cluster()
    expected: dict[str, tuple[int, int, int]] = {}
    errors, wrong_count = [], 0

    def run_import(*flags: str) -> None:
        while (result := cluster.run_command("import", "skus", path, *flags)).returncode != 0 and len(errors) < 20:
            errors.append(result.stderr.strip()[-300:])

    for round_index in range(3):
        names = [f"SKU-{round_index}-{index}" for index in range(60_000)]
        creation = "sku,price,stock,sale_price,sale_starts_at,sale_ends_at,sale_purchase_limit\n" + "".join(f"{name},100,7,90,{INTERVAL},2\n" for name in names)
        update = "sku,sale_price,sale_starts_at,sale_ends_at\n" + "".join(f"{name},80,{INTERVAL}\n" for name in names[:6000])
        for text, flags, rows in ((creation, [], dict.fromkeys(names, (7, 90, 2))), (update, ["--update"], dict.fromkeys(names[:6000], (7, 80, 2)))):
            path.write_text(text)
            with ThreadPoolExecutor() as executor:
                result = executor.submit(run_import, *flags)
                while not result.done() and not IS_CONTROL:
                    time.sleep(generator.uniform(0.2, 1))
                    inject_fault(cluster, generator)
                result.result()
            expected.update(rows)
            wrong_count += len(expected.items() ^ list_skus(cluster).items())
    print(*errors, sep="\n")
    return wrong_count > 0, f"{wrong_count} wrong rows, and {len(errors)} failed runs"


run_case(check_imports)
