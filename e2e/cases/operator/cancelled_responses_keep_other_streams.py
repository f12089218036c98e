"""A Node.js client with the default windows cancels a long first response, beside a slowly read response and checkouts on the same connection.

The node may send GOAWAY, but every other request must finish. With an enlarged window, as in the project's clients, it must send none. --control cancels nothing.
"""
import json
import subprocess
from collections import Counter

from cluster_library import Cluster, run_case

SKUS = [f"TENT-{index:04}" for index in range(500)]
CLIENT_SCRIPT = """
const http2 = require("http2"), {url, token, skus, isControl} = JSON.parse(require("fs").readFileSync(0));
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
async function runConnection(index) {
  const session = http2.connect(url), isEnlarged = index % 2 == 1;
  let hasGoAway = false;
  session.on("goaway", () => (hasGoAway = true)).on("error", () => {});
  await new Promise((resolve) => session.on("connect", resolve));
  if (isEnlarged) session.setLocalWindowSize(16 << 20);
  const sendRequest = (path, body) => session.request({":method": "POST", ":path": path, authorization: "Bearer " + token, "idempotency-key": "key"})
    .on("error", () => {}).end(JSON.stringify(body));
  const readResponse = async (stream, delayMs) => {
    let status, text = "";
    stream.on("response", (headers) => (status = headers[":status"]));
    await sleep(delayMs);
    for await (const chunk of stream) text += chunk;
    JSON.parse(text);
    return status;
  };
  const [cancelled, slow] = [0, 1].map(() => sendRequest("/v1/lookups/availability", {names: skus}));
  const cart = {lines: [{sku: skus[0], quantity: 1, unit_price: 90}], payment: {authorization: "card-" + index, amount: 90}};
  const results = Promise.all([readResponse(slow, 1500), readResponse(sendRequest(`/v1/customers/customer-${index}/checkouts`, cart), 0)]).catch(String);
  if (isControl) cancelled.resume();
  else if (index % 4 < 2) cancelled.on("response", () => cancelled.close(http2.constants.NGHTTP2_CANCEL));
  else setTimeout(() => cancelled.close(http2.constants.NGHTTP2_CANCEL), index / 4);
  const statuses = String(await Promise.race([results, sleep(10000).then(() => "timeout")]));
  console.log(JSON.stringify([isEnlarged, hasGoAway, statuses]));
  session.destroy();
}
Promise.all(Array.from({length: 80}, (_, index) => sleep(50 * index).then(() => runConnection(index)))).then(() => process.exit());
"""


def find_violation(environment, is_control):
    cluster = Cluster(environment).bootstrap()
    cluster.require_health()
    sale = {"price": 90, "starts_at": "2020-01-01T00:00:00Z", "ends_at": "2090-01-01T00:00:00Z"}
    cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": 100, "stock": 100, "sale": sale} for sku in SKUS]})
    options = {"url": f"http://127.0.0.1:{cluster.get_api_port('o1')}", "token": cluster.admin_token, "skus": SKUS, "isControl": is_control}
    output = subprocess.check_output(["node", "-e", CLIENT_SCRIPT], input=json.dumps(options), text=True, timeout=60)
    results = Counter(tuple(json.loads(line)) for line in output.splitlines())
    print("connections by (has an enlarged window, got GOAWAY, statuses):", dict(results))
    failures = [result for result in results if result[2] != "200,201" or result[1] and (result[0] or is_control)]
    return f"unexpected results: {failures}" if failures else None


if __name__ == "__main__":
    run_case(find_violation)
