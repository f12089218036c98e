"""HAProxy 3.0.11 does not reset the stream of a second attempt that times out, so a cause that arises after the client has left is stored as its decline.

Put the HAProxy to test first on PATH. Versions 2.6.12 and 3.2.26 are the controls. The last unit is reserved while the clients wait, and sold DELAY_SECONDS after they have left.
"""
import json
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from clients_library import Cluster, Environment, run_case, run_program

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", "2"))
# It resets its stream after the timeout, and keeps its connection.
RESETTING_CLIENT = """
const [url, token, key, body, timeoutMs] = process.argv.slice(1);
const session = require("node:http2").connect(url).on("connect", () => {
  const stream = session.request({ ":method": "POST", ":path": `/v1/customers/${key}/checkouts`, authorization: `Bearer ${token}`, "idempotency-key": key });
  stream.on("response", () => console.log("answered")).end(body);
  setTimeout(() => stream.close(8, () => console.log("left")), Number(timeoutMs));
});
"""


def build_cart(key: str) -> dict[str, object]:
    return {"lines": [{"sku": "LAST", "quantity": 1, "unit_price": 100}], "payment": {"authorization": key, "amount": 100}}


def abandon_checkout(cluster: Cluster, url: str, kind: str, key: str, timeout_ms: int) -> None:
    environment, body = cluster.environment, json.dumps(build_cart(key))
    if kind == "http2-reset":
        environment.start_process(key, "node", "-e", RESETTING_CLIENT, url, cluster.read_token(), key, body, str(timeout_ms))
        while not environment.read_log(key):
            time.sleep(0.05)
        assert environment.read_log(key) == "left\n", environment.read_log(key)
        return
    arguments = ["curl", "-s", "--noproxy", "*", "--http1.1" if kind == "http1-close" else "--http2-prior-knowledge", "-m", str(timeout_ms / 1000), "-d", body,
                 "-H", f"Authorization: Bearer {cluster.read_token()}", "-H", f"Idempotency-Key: {key}", f"{url}/v1/customers/{key}/checkouts"]
    assert subprocess.run(arguments).returncode == 28


def check_declines(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment, has_tls=False)
    cluster.start_cluster()
    node_url, port = cluster.get_url("order-3"), environment.base_port + 90
    cluster.start_proxy(port)
    cluster.send_request(node_url, "POST", "/v1/skus", {"skus": [{"sku": "LAST", "price": 100, "stock": 1}]})
    cluster.require_command("fault", "hold-decisions")
    requests = [(kind, f"{kind}-{timeout_ms}", timeout_ms) for kind in ("http1-close", "http2-close", "http2-reset") for timeout_ms in (150, 400, 500, 650, 1000, 1500)]
    with ThreadPoolExecutor(len(requests) + 1) as executor:
        executor.submit(cluster.send_request, node_url, "POST", "/v1/customers/first/checkouts", build_cart("first"), {"Idempotency-Key": "first"})
        time.sleep(0.3)
        list(executor.map(lambda request: abandon_checkout(cluster, f"http://127.0.0.1:{port}", *request), requests))
        time.sleep(DELAY_SECONDS)
        cluster.require_command("fault", "release-decisions")
    time.sleep(3)
    outcomes = {key: cluster.send_request(node_url, "GET", f"/v1/customers/{key}/checkouts/{key}") for _, key, _ in requests}
    stored = {key: json.loads(text).get("code", "committed") for key, (status, text) in outcomes.items() if status != 404}
    version = run_program("haproxy", "-v").split()[2]
    return bool(stored), f"HAProxy {version}: {len(stored)} of {len(requests)} abandoned keys have an outcome: {dict(Counter(stored.values()))} {list(stored)}"


run_case(check_declines)
