"""Runs checkoutdb nodes as separate processes on loopback, and calls their HTTP API."""
import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import zlib

ZONES = "aabbc"
SLOT_COUNT = 16384
PORTS_PER_CLUSTER = 50
UNKNOWN_OUTCOME_STATUSES = (0, 421, 429, 500, 503)


class SetupError(Exception):
    """The preconditions of a case were not reached."""


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true result of predicate, or its last result after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def find_name(group_index, group_count, prefix="customer"):
    """Returns a customer ID or a SKU whose slot is in the group with group_index."""
    names = (f"{prefix}-{number}" for number in range(100000))
    return next(name for name in names if zlib.crc32(name.encode()) % SLOT_COUNT * group_count // SLOT_COUNT == group_index)


def run_tool(binary, *arguments, timeout=150):
    """Returns the exit status, which is None after timeout seconds, and the output."""
    try:
        result = subprocess.run([binary, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as error:
        return None, f"no exit within {timeout} s: {error.stdout} {error.stderr}"
    return result.returncode, result.stdout + result.stderr


class Environment:
    """Owns the temporary directory and the clusters of one case."""

    def __init__(self, binary):
        self.binary, self.base_port = os.path.abspath(binary), int(os.environ["BASE_PORT"])
        self.directory = tempfile.mkdtemp(prefix="checkoutdb-operator-")
        self.clusters = []
        self.path_count, self.is_closed = 0, False

    def create_path(self, prefix):
        self.path_count += 1
        return os.path.join(self.directory, f"{prefix}-{self.path_count}")

    def require_tool(self, *arguments):
        exit_status, output = run_tool(self.binary, *arguments)
        require_condition(exit_status == 0, f"{arguments}: exit status {exit_status}: {output}")
        return output

    def close(self):
        self.is_closed = True
        for cluster in self.clusters:
            cluster.kill_nodes(cluster.nodes)
            for path in glob.glob(f"/dev/shm/checkoutdb-node-*@{cluster.cluster_id}"):
                shutil.rmtree(path, ignore_errors=True)
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


class Cluster:
    """Starts the order nodes o1 to o5 and the payment nodes p1 to p5, without bootstrap. Three consecutive clusters have distinct ports."""

    def __init__(self, environment, topology_header="", binary=None):
        self.environment, self.binary = environment, binary or environment.binary
        self.base_port = environment.base_port + len(environment.clusters) % 3 * PORTS_PER_CLUSTER
        self.directory = environment.create_path("cluster")
        os.mkdir(self.directory)
        self.config_directory = os.path.join(self.directory, "config")
        self.order_nodes, self.payment_nodes = ([f"{prefix}{number}" for number in range(1, 6)] for prefix in "op")
        self.nodes, self.processes = self.order_nodes + self.payment_nodes, {}
        path = self.write_topology("api_tls = false\n" + topology_header + "\n", self.nodes)
        exit_status, output = run_tool(self.binary, "init", "--topology", path, "--out", self.config_directory)
        require_condition(exit_status == 0, f"init failed: {output}")
        with open(os.path.join(self.config_directory, "admin.token")) as file:
            self.admin_token = file.read().strip()
        with open(os.path.join(self.config_directory, "cluster.toml"), "rb") as file:
            self.cluster_id = tomllib.load(file)["cluster_id"]
        environment.clusters.append(self)
        self.start_nodes(self.nodes)

    def write_topology(self, text, nodes):
        for node in nodes:
            role, port = "order" if node[0] == "o" else "payment", self.get_api_port(node)
            text += (f'[[nodes]]\nname = "{node}"\nrole = "{role}"\nzone = "{ZONES[(int(node[1:]) - 1) % 5]}"\n'
                     f'peer_address = "127.0.0.1:{port - 1}"\napi_address = "127.0.0.1:{port}"\n')
        path = os.path.join(self.directory, "topology.toml")
        with open(path, "w") as file:
            file.write(text)
        return path

    def bootstrap(self):
        self.require_command("bootstrap")
        return self

    def add_spares(self, nodes):
        self.nodes = self.nodes + nodes
        self.require_command("add-nodes", "--topology", self.write_topology("", nodes))
        self.start_nodes(nodes)
        self.require_health()

    def get_api_port(self, node):
        return self.base_port + 4 * (int(node[1:]) - 1) + (1 if node[0] == "o" else 3)

    def get_data_directory(self, node):
        return os.path.join(self.directory, "data", node)

    def get_run_directory(self, node):
        return os.path.join(self.directory, "run", node)

    def start_nodes(self, nodes):
        require_condition(not self.environment.is_closed, f"cannot start {nodes} after the end of the case")
        for node in nodes:
            with open(os.path.join(self.directory, node + ".log"), "ab") as log:
                self.processes[node] = subprocess.Popen(
                    [self.binary, "node", "--config", self.config_directory, "--name", node, "--data", self.get_data_directory(node),
                     "--run-dir", self.get_run_directory(node), "--enable-fault-injection"], stdout=log, stderr=log)

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, nodes, signal_number=signal.SIGKILL):
        nodes = [node for node in nodes if node in self.processes]
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            self.processes.pop(node).wait()

    def power_off_nodes(self, nodes):
        """Kills the nodes and clears their run directories, so that the next start follows a reboot."""
        self.kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(self.get_run_directory(node), ignore_errors=True)

    def erase_disks(self, nodes):
        for node in nodes:
            shutil.rmtree(self.get_data_directory(node), ignore_errors=True)

    def dump_nodes(self, nodes):
        """Returns the directories of the dumps. The nodes must be stopped."""
        paths = [self.environment.create_path("dump-" + node) for node in nodes]
        for node, path in zip(nodes, paths):
            flags = [] if os.path.exists(os.path.join(self.get_data_directory(node), "cluster.toml")) else ["--config", self.config_directory]
            self.environment.require_tool("dump", "--data", self.get_data_directory(node), "--out", path, *flags)
        return paths

    def run_command(self, command, *arguments, timeout=150):
        return run_tool(self.binary, command, "--config", self.config_directory, *arguments, timeout=timeout)

    def require_command(self, *arguments):
        exit_status, output = self.run_command(*arguments)
        require_condition(exit_status == 0, f"{arguments}: exit status {exit_status}: {output}")
        return output

    def require_health(self):
        self.require_command("status", "--wait", "60s")

    def send_request(self, node, method, path, body=None, key=None, timeout=7, headers=None):
        """Returns the status code, the decoded body and the headers. The status code is 0 without a response."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_api_port(node), timeout=timeout)
        headers = {"Authorization": "Bearer " + self.admin_token, **({"Idempotency-Key": key} if key else {}), **(headers or {})}
        try:
            connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if content.startswith(b"{") else {}, response.headers
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}, {}
        finally:
            connection.close()

    def retry_request(self, *arguments, retry_timeout=30, **options):
        """Repeats send_request at the running nodes for retry_timeout seconds while its outcome is unknown. Returns the status code and the body."""
        deadline, attempt_count = time.monotonic() + retry_timeout, 0
        while True:
            nodes = list(self.processes)
            status_code, body, _ = self.send_request(nodes[attempt_count % len(nodes)], *arguments, **options)
            if status_code not in UNKNOWN_OUTCOME_STATUSES or time.monotonic() > deadline:
                return status_code, body
            attempt_count += 1
            time.sleep(0.05)

    def require_request(self, *arguments, **options):
        status_code, body = self.retry_request(*arguments, **options)
        require_condition(200 <= status_code < 300, f"{arguments}: {status_code} {body}")
        return body

    def list_rows(self, path):
        """Returns all pages of a list, or the whole feed."""
        rows, query = [], ""
        while True:
            page = self.require_request("GET", f"{path}?limit=1000{query}")
            rows += page["data"]
            if not page["next_cursor"] or path == "/v1/events" and not page["data"] and not page.get("has_more"):
                return rows
            query = "&cursor=" + page["next_cursor"]

    def get_leaders(self):
        statuses = {node: self.send_request(node, "GET", "/v1/status", timeout=2)[1] for node in self.processes}
        return {replica["group"]: node for node, status in statuses.items() for replica in status.get("groups", []) if replica["state"] == "leader"}

    def set_faults(self, nodes, **faults):
        for node in nodes:
            status_code, body, _ = self.send_request(node, "PUT", "/v1/faults", faults)
            require_condition(status_code in (200, 204), f"PUT /v1/faults at {node}: {status_code} {body}")


def run_case(find_violation):
    """Calls find_violation(environment, is_control), which returns a description of the bug or None, and exits with 1, 0 or 3."""
    arguments = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    environment = None
    try:
        require_condition(len(arguments) == 1 and "BASE_PORT" in os.environ, "usage: BASE_PORT=PORT python3 -B CASE.py BINARY [--control]")
        environment = Environment(arguments[0])
        violation = find_violation(environment, "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error}")
        sys.exit(3)
    finally:
        if environment:
            environment.close()
    print(f"BUG: {violation}" if violation else "OK: the bug did not show")
    sys.exit(1 if violation else 0)
