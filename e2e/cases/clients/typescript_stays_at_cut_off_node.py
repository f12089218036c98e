"""The TypeScript client's endpoint is a TCP load balancer that checks /readyz. While its connection's node is cut off, every checkout fails.

The control cuts off another follower.
"""
import shutil
import time

from clients_library import IS_CONTROL, Environment, SharedPortCluster, build_typescript_client, run_case, start_typescript_storefront, wait_until


def check_storefront(environment: Environment) -> tuple[bool, str]:
    cluster = SharedPortCluster(environment)
    cluster.start_cluster()
    address, path = f"127.0.0.1:{environment.base_port + 90}", environment.directory / "balancer.cfg"
    path.write_text(f"listen store\n mode tcp\n bind {address}\n timeout connect 1s\n timeout client 60s\n timeout server 60s\n balance first\n option httpchk GET /readyz\n"
                    + "".join(f" server order-{number} {cluster.get_address(f'order-{number}')} check inter 1s fall 2\n" for number in (5, 1, 2, 3, 4)))
    environment.start_process("balancer", shutil.which("haproxy") or "haproxy", "-f", path)
    start_typescript_storefront(environment, cluster, [f"http://{address}"], "storefront")
    wait_until("10 commits", lambda: environment.read_log("storefront").count("committed") >= 10)
    cut_off_name = "order-4" if IS_CONTROL else "order-5"
    cluster.require_command("fault", "partition", cut_off_name)
    wait_until("a failed health check", lambda: f"{cut_off_name} is DOWN" in environment.read_log("balancer"))
    offset = len(environment.read_log("storefront"))
    time.sleep(30)
    lines = environment.read_log("storefront")[offset:].splitlines()
    if (status := cluster.send_checkout(f"http://{address}", "new-connection")) != 201:
        raise RuntimeError(f"a checkout on a new connection to the load balancer got {status}; expected 201")
    return "committed" not in lines, f"{lines.count('committed')} of {len(lines)} checkouts committed in 30 s, and a new connection got 201; last: {lines[-1]}"


run_case(check_storefront, build_typescript_client)
