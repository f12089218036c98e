"""Over an uplink of 2 Mbit/s, an import of 120,000 SKUs fails, and so does the rerun that it advises. The control has 10 Mbit/s."""
from clients_library import DELAYED_ADDRESS, IS_CONTROL, Cluster, DelayedLink, Environment, run_case


def check_import(environment: Environment) -> tuple[bool, str]:
    link = DelayedLink(environment)
    cluster = Cluster(environment, api_ips=(DELAYED_ADDRESS,))
    cluster.start_cluster()
    link.round_trip_seconds, link.upload_bits_per_second = 0.04, 10e6 if IS_CONTROL else 2e6
    path = environment.directory / "sale.csv"
    path.write_text("sku,price,stock,sale_price,sale_starts_at,sale_ends_at\n"
                    + "".join(f"TENT-OUTDOOR-{index},12900,50,9900,2037-02-01T09:00:00Z,2037-02-02T09:00:00Z\n" for index in range(120_000)))
    for run_number in (1, 2):
        result = cluster.run_command("import", "skus", path)
        if result.returncode == 0:
            return False, f"run {run_number} imported all rows"
        print(result.stderr.strip())
    return True, "both runs failed"


run_case(check_import)
