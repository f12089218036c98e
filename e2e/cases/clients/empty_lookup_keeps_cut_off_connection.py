"""The TypeScript client behind a TCP load balancer that checks /readyz stays at a cut-off node while it looks up the availability of an empty cart.

The storefront sends 10 checkouts and one `getAvailability([])` per second. With --control, that lookup names one SKU.
"""
import time

from clients_library import IS_CONTROL, Environment, SharedPortCluster, build_typescript_client, run_case, wait_until

STOREFRONT = """
const [modulePath, token, url, ...skus] = process.argv.slice(1);
const client = new (await import(modulePath)).Client({ endpoints: [url], token, retryTimeoutMs: 5000 });
const checkOut = (key) => client.checkOut(key, key, { lines: [{ sku: "TENT", quantity: 1, unit_price: 100 }], payment: { authorization: key, amount: 100 } });
const printResult = (operation, call) => call.then(() => console.log(operation, "ok"), () => console.log(operation, "failed"));
setTimeout(() => process.exit(0), 120_000);
setInterval(() => printResult("checkout", checkOut(crypto.randomUUID())), 100);
setInterval(() => printResult("lookup", client.getAvailability(skus)), 1000);
"""


def check_storefront(environment: Environment) -> tuple[bool, str]:
    cluster = SharedPortCluster(environment)
    cluster.start_cluster()
    address, path = f"127.0.0.1:{environment.base_port + 90}", environment.directory / "balancer.cfg"
    path.write_text(f"listen store\n mode tcp\n bind {address}\n timeout connect 1s\n timeout client 60s\n timeout server 60s\n balance first\n option httpchk GET /readyz\n"
                    + "".join(f" server order-{number} {cluster.get_address(f'order-{number}')} check inter 1s fall 2\n" for number in (5, 1, 2, 3, 4)))
    environment.start_process("balancer", "haproxy", "-f", path)
    wait_until("a commit through the balancer", lambda: cluster.send_checkout(f"http://{address}", "before") == 201)
    environment.start_process("storefront", "node", "--input-type=module", "-e", STOREFRONT, "--", environment.directory / "typescript/dist/src/index.js",
                              cluster.read_token("storefront"), f"http://{address}", *(["TENT"] if IS_CONTROL else []))
    wait_until("40 commits", lambda: environment.read_log("storefront").count("checkout ok") >= 40)
    if "DOWN" in environment.read_log("balancer"):
        raise RuntimeError("a health check has failed before the partition")
    cluster.require_command("fault", "partition", "order-5")
    wait_until("a failed health check", lambda: "order-5 is DOWN" in environment.read_log("balancer"))
    offset = len(environment.read_log("storefront"))
    time.sleep(30)
    if (status := cluster.send_checkout(f"http://{address}", "new-connection")) != 201:
        raise RuntimeError(f"a checkout on a new connection to the load balancer got {status}; expected 201")
    log = environment.read_log("storefront")[offset:]
    commit_count, failure_count = log.count("checkout ok"), log.count("checkout failed")
    return commit_count < failure_count, f"{commit_count} checkouts committed and {failure_count} failed in 30 s, and a new connection got 201"


run_case(check_storefront, build_typescript_client)
