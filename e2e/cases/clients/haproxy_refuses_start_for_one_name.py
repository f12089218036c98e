"""If nine nodes have IP addresses and the name of the tenth, a dead node, no longer resolves, HAProxy refuses the generated file.

The control keeps the name.
"""
import subprocess

from clients_library import IS_CONTROL, LOCAL_ADDRESS, Cluster, Environment, run_case

NAMED_NODE = "payment-5"


class MixedAddressCluster(Cluster):
    def get_address(self, name: str) -> str:
        return super().get_address(name) if name == NAMED_NODE else f"{LOCAL_ADDRESS}:{self.ports[name]}"


def check_proxy(environment: Environment) -> tuple[bool, str]:
    cluster, config_path = MixedAddressCluster(environment), environment.directory / "haproxy.cfg"
    cluster.start_cluster()
    cluster.processes[NAMED_NODE].kill()
    if not IS_CONTROL:
        environment.set_host_addresses({NAMED_NODE + cluster.domain: []})
    config_path.write_text(cluster.require_command("haproxy", "--bind", f"127.0.0.1:{environment.base_port + 90}"))
    result = subprocess.run(["haproxy", "-c", "-f", config_path], capture_output=True, text=True, timeout=120)
    return result.returncode != 0, f"haproxy -c ended with exit status {result.returncode}: {result.stderr[-300:].strip()}"


run_case(check_proxy)
