"""Imports of new accounts run one after another during a growth and a shrink, and some fail at a cutover. The control has no resize.

Each failed import is repeated, and all accounts are then compared with the files.
"""
import time

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def check_imports(environment: Environment) -> tuple[bool, str]:
    cluster = Cluster(environment)
    cluster.start_cluster()
    cluster.require_command("add-nodes", "--topology", cluster.write_topology(6))
    cluster.start_nodes([name for name in cluster.ports if name not in cluster.processes])
    cluster.require_command("status", "--wait", "60s")
    path, rows = environment.directory / "balances.csv", list[str]()

    def write_new_rows(row_count: int) -> None:
        rows.extend(f"customer-{index},{index}\n" for index in range(len(rows), len(rows) + row_count))
        path.write_text("customer_id,balance\n" + "".join(rows[-row_count:]))

    write_new_rows(300_000)
    cluster.require_command("import", "accounts", path)
    errors, import_count = [], 0
    for node_count in ("10", "5"):
        flags = ["--config", str(cluster.config), "--order-nodes", node_count, "--payment-nodes", node_count]
        arguments = ["sleep", "15"] if IS_CONTROL else [str(environment.binary), "resize", *flags]
        resize, deadline = environment.start_process("resize", *arguments), time.monotonic() + 200
        while resize.poll() is None and time.monotonic() < deadline:
            write_new_rows(1000)
            import_count += 1
            while (result := cluster.run_command("import", "accounts", path)).returncode != 0 and time.monotonic() < deadline:
                errors.append(result.stderr.strip().partition("balances.csv: ")[2])
        if resize.poll() != 0:
            raise RuntimeError(f"resize has not succeeded: {environment.read_log('resize')[-300:]}")
    path.write_text("customer_id,balance\n" + "".join(rows))
    comparison = cluster.require_command("import", "accounts", path, "--dry-run").splitlines()[-1]
    return bool(errors) or " 0 to create" not in comparison, f"{len(errors)} failures for {import_count} files: {set(errors)}; {comparison}"


run_case(check_imports)
