"""With TLS and concurrent calls, the TypeScript client drops response bodies: errors get the code invalid_response, and new checkouts are sent twice.

There is no fault. The control has no TLS.
"""
import json
from pathlib import Path

from clients_library import IS_CONTROL, Cluster, Environment, build_typescript_client, run_case, run_program

EXPECTED_RESULTS = {"new key: isReplayed false", "reused key: idempotency_key_reused", "missing order: not_found"}


def check_results(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment, has_tls=not IS_CONTROL)
    cluster.start_cluster()
    counts = json.loads(run_program("node", Path(__file__).with_name("concurrent_storefront.mjs"), environment.directory / "typescript/dist/src/index.js",
                                    cluster.read_token("storefront"), cluster.get_trust_file(), cluster.get_url("order-5")))
    return any("invalid_response" in result for result in counts), f"{dict(sorted(counts.items()))}; unexpected: {sorted(set(counts) - EXPECTED_RESULTS)}"


run_case(check_results, build_typescript_client)
