"""A cluster with API TLS and host names. Each case runs in network and mount namespaces of its own."""
import fcntl
import http.client
import json
import os
import queue
import shutil
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

IS_CONTROL = "--control" in sys.argv[2:]
SOURCE_DIRECTORY = Path(os.environ.get("SOURCE_DIRECTORY") or Path(__file__).resolve().parents[3])
# LOCAL_ADDRESS is not a loopback address, so nodes use TLS on it. DELAYED_ADDRESS reaches it through DelayedLink.
LOCAL_ADDRESS, DELAYED_ADDRESS = "10.9.0.1", "10.9.0.2"
CART_LINES = [{"sku": "TENT", "quantity": 1, "unit_price": 100}]


def run_program(*arguments: str | Path, **options: Any) -> str:
    """Requires exit status 0, and returns the standard output."""
    result = subprocess.run(arguments, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=600, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, arguments))}: exit status {result.returncode}: {result.stderr[-600:]} {result.stdout[-600:]}")
    return str(result.stdout)


def wait_until(description: str, predicate: Callable[[], bool], timeout: float = 60) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} within {timeout} s")
        time.sleep(0.1)


class Environment:
    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.binary, self.base_port = Path(sys.argv[1]).resolve(), int(os.environ["BASE_PORT"])
        self.directory, self.exit_stack = directory, exit_stack
        self.host_addresses = {"localhost": ["127.0.0.1"]}
        run_program("ip", "link", "set", "lo", "up")
        run_program("ip", "address", "add", f"{LOCAL_ADDRESS}/32", "dev", "lo")
        self.set_host_addresses({})
        run_program("mount", "--bind", directory / "hosts", "/etc/hosts")
        run_program("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")

    def set_host_addresses(self, addresses: dict[str, list[str]]) -> None:
        """Adds or changes names in the namespace's /etc/hosts, each with and without a final dot."""
        self.host_addresses.update(addresses)
        (self.directory / "hosts").write_text("".join(f"{address} {name} {name}.\n" for name, addresses in self.host_addresses.items() for address in addresses))

    def start_process(self, log_name: str, *arguments: str | Path, **options: Any) -> subprocess.Popen[bytes]:
        """Starts a process that ends with the case."""
        with (self.directory / f"{log_name}.log").open("ab") as log_file:
            options.setdefault("stdin", subprocess.DEVNULL)
            process: subprocess.Popen[bytes] = subprocess.Popen(arguments, stdout=log_file, stderr=log_file, **options)
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.kill)
        return process

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text(errors="replace")


class DelayedLink:
    """A TUN device that returns each IP packet for DELAYED_ADDRESS to LOCAL_ADDRESS after half of round_trip_seconds.

    Packets to the nodes' ports are also limited to upload_bits_per_second, with a queue of 200 ms.
    """

    def __init__(self, environment: Environment) -> None:
        set_interface, tun_without_header = 0x400454CA, 0x1001
        self.round_trip_seconds, self.upload_bits_per_second = 0.0, float("inf")
        self.node_ports = range(environment.base_port, environment.base_port + 100)
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        self.uploads: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
        self.downloads: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
        fcntl.ioctl(self.descriptor, set_interface, struct.pack("16sH", b"delay0", tun_without_header))
        run_program("ip", "link", "set", "delay0", "up", "txqueuelen", "10000")
        run_program("ip", "route", "add", DELAYED_ADDRESS, "dev", "delay0", "src", LOCAL_ADDRESS)
        threading.Thread(target=self.read_packets, daemon=True).start()
        for packets in (self.uploads, self.downloads):
            threading.Thread(target=self.write_packets, args=(packets,), daemon=True).start()

    def read_packets(self) -> None:
        upload_end_time = 0.0
        while True:
            packet, now = os.read(self.descriptor, 65536), time.monotonic()
            if packet[0] >> 4 != 4:
                continue
            packet = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]  # Swapping the addresses changes no checksum.
            if int.from_bytes(packet[22:24], "big") not in self.node_ports:
                self.downloads.put((now + self.round_trip_seconds / 2, packet))
            elif upload_end_time - now < 0.2:
                upload_end_time = max(upload_end_time, now) + 8 * len(packet) / self.upload_bits_per_second
                self.uploads.put((upload_end_time + self.round_trip_seconds / 2, packet))

    def write_packets(self, packets: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(self.descriptor, packet)


class Cluster:
    """Ten `checkoutdb node` processes. The API host of each is its name plus domain, which resolves to api_ips."""

    def __init__(self, environment: Environment, label: str = "cluster", domain: str = ".example", api_ips: tuple[str, ...] = (LOCAL_ADDRESS,), has_tls: bool = True) -> None:
        self.environment, self.label, self.domain, self.api_ips, self.has_tls = environment, label, domain, api_ips, has_tls
        self.directory = environment.directory / label
        self.config = self.directory / "config"
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.directory.mkdir()
        topology_path = self.write_topology(1, "" if has_tls else "api_tls = false\n")
        run_program(environment.binary, "init", "--topology", topology_path, "--out", self.config)

    def write_topology(self, first_number: int, preamble: str = "") -> Path:
        """Describes five order and five payment nodes, numbered from first_number."""
        text = preamble
        for role in ("order", "payment"):
            for number, zone in enumerate("aabbc", first_number):
                name, port = f"{role}-{number}", self.environment.base_port + 2 * len(self.ports)
                self.ports[name] = port + 1
                self.environment.set_host_addresses({name + self.domain.rstrip("."): list(self.api_ips)})
                text += (f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nzone = "{zone}"\n'
                         f'peer_address = "{self.get_peer_address(name)}"\napi_address = "{self.get_address(name)}"\n')
        (self.directory / "topology.toml").write_text(text)
        return self.directory / "topology.toml"

    def get_address(self, name: str) -> str:
        return f"{name}{self.domain}:{self.ports[name]}"

    def get_peer_address(self, name: str) -> str:
        return f"{LOCAL_ADDRESS}:{self.ports[name] - 1}"

    def get_url(self, name: str) -> str:
        return f"{'https' if self.has_tls else 'http'}://{self.get_address(name)}"

    def read_token(self, role: str = "admin") -> str:
        return (self.config / f"{role}.token").read_text().strip()

    def install_api_certificate(self, extra_name_count: int = 0) -> None:
        """Writes api.pem for every host of domain, api.key and api-ca.pem."""
        authority_key, request_path, extensions_path = (self.directory / name for name in ("api-ca.key", "api.csr", "api.ext"))
        if not authority_key.exists():
            run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=API authority", "-keyout", authority_key, "-out", self.config / "api-ca.pem")
        run_program("openssl", "req", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=API", "-keyout", self.config / "api.key", "-out", request_path)
        names = [f"{role}-{number}{self.domain.rstrip('.')}" for role in ("order", "payment") for number in range(1, 11 + extra_name_count)]
        extensions_path.write_text("extendedKeyUsage=serverAuth\nsubjectAltName=" + ",".join(f"DNS:{name}" for name in names))
        run_program("openssl", "x509", "-req", "-in", request_path, "-CA", self.config / "api-ca.pem", "-CAkey", authority_key, "-days", "90",
                    "-extfile", extensions_path, "-out", self.config / "api.pem")

    def get_trust_file(self) -> Path:
        return self.config / ("api-ca.pem" if (self.config / "api-ca.pem").exists() else "api-bundle.pem")

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            run_directory = Path("/dev/shm") / self.label / name
            run_directory.mkdir(parents=True, exist_ok=True)
            listen_flags = ["--api-listen-address", f"{LOCAL_ADDRESS}:{self.ports[name]}"] if DELAYED_ADDRESS in self.api_ips else []
            self.processes[name] = self.environment.start_process(
                f"{self.label}-{name}", self.environment.binary, "node", "--config", self.config, "--name", name, "--data", self.directory / name,
                "--run-dir", run_directory, "--enable-fault-injection", *listen_flags)

    def start_cluster(self) -> None:
        """Starts and bootstraps the nodes, and creates the SKU of CART_LINES."""
        self.start_nodes(self.ports)
        self.require_command("bootstrap")
        self.require_command("status", "--wait", "60s")
        self.require_command("import", "skus", self.write_catalog("TENT"))

    def write_catalog(self, sku: str) -> Path:
        (self.directory / "catalog.csv").write_text(f"sku,price,stock\n{sku},100,100000000\n")
        return self.directory / "catalog.csv"

    def require_command(self, *arguments: str | Path) -> str:
        return run_program(self.environment.binary, *arguments, "--config", self.config)

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.environment.binary, *arguments, "--config", self.config], capture_output=True, text=True, timeout=300)

    def start_proxy(self, port: int, *flags: str) -> subprocess.Popen[bytes]:
        """Runs HAProxy with the generated file on loopback."""
        path = self.directory / f"haproxy-{port}.cfg"
        path.write_text(self.require_command("haproxy", "--bind", f"127.0.0.1:{port}", *flags))
        process = self.environment.start_process(f"haproxy-{port}", shutil.which("haproxy") or "/usr/sbin/haproxy", "-f", path)
        wait_until("a response of the proxy", lambda: self.send_request(f"http://127.0.0.1:{port}", "GET", "/healthz")[0] != 0)
        return process

    def send_request(self, url: str, method: str, path: str, body: object = None, headers: dict[str, str] | None = None) -> tuple[int, str]:
        """Returns the status and the body, or 0 and the error."""
        scheme, _, address = url.partition("://")
        connection = http.client.HTTPConnection(address, timeout=20)
        if scheme == "https":
            context = ssl.create_default_context(cafile=self.get_trust_file())
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            connection = http.client.HTTPSConnection(address.replace(".:", ":"), timeout=20, context=context)
        try:
            connection.request(method, path, None if body is None else json.dumps(body),
                               {"Authorization": f"Bearer {self.read_token()}", "Content-Type": "application/json", **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def send_checkout(self, url: str, key: str) -> int:
        body = {"lines": CART_LINES, "payment": {"authorization": key, "amount": 100}}
        return self.send_request(url, "POST", f"/v1/customers/{key}/checkouts", body, {"Idempotency-Key": key})[0]


class SharedPortCluster(Cluster):
    """Each node has its own IP address, and all have the same API port, without TLS."""

    def __init__(self, environment: Environment) -> None:
        run_program("ip", "address", "add", "10.9.1.1/24", "dev", "lo")
        super().__init__(environment, has_tls=False)

    def get_ip(self, name: str) -> str:
        return f"10.9.1.{list(self.ports).index(name) + 1}"

    def get_address(self, name: str) -> str:
        return f"{self.get_ip(name)}:{self.environment.base_port + 99}"


def build_go_package(directory: Path, package: str) -> None:
    run_program("go", "build", "-buildvcs=false", "-o", directory, f"./{package}", cwd=SOURCE_DIRECTORY)


def build_typescript_client(directory: Path) -> None:
    shutil.copytree(SOURCE_DIRECTORY / "clients" / "typescript", directory / "typescript", ignore=shutil.ignore_patterns("node_modules", "dist"))
    run_program("npm", "ci", "--prefer-offline", "--no-audit", "--no-fund", cwd=directory / "typescript")


def start_typescript_storefront(environment: Environment, cluster: Cluster, urls: list[str], log_name: str, ca_path: Path | None = None) -> None:
    """Starts storefront.mjs, which logs one line per checkout."""
    module_path = environment.directory / "typescript" / "dist" / "src" / "index.js"
    environment.start_process(log_name, "node", Path(__file__).with_name("storefront.mjs"), module_path, cluster.read_token("storefront"),
                              ca_path or cluster.get_trust_file(), *urls)


def run_case(check: Callable[[Environment], tuple[bool, str]], build: Callable[[Path], None] | None = None) -> None:
    """Runs build outside the namespaces and check inside. Exits with 1 if check reports the bug, 0 if not, and 3 after an exception."""
    try:
        if "CASE_DIRECTORY" not in os.environ:
            with tempfile.TemporaryDirectory(prefix="checkoutdb-case-") as directory:
                if build:
                    build(Path(directory))
                user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
                variables = {**os.environ, "CASE_DIRECTORY": directory, "PATH": os.environ["PATH"] + ":/usr/sbin"}
                exit_status = subprocess.run(["unshare", *user_flags, "--net", "--mount", sys.executable, "-B", *sys.argv], env=variables).returncode
                sys.exit(exit_status if (Path(directory) / "verdict").exists() else 3)
        if os.readlink("/proc/self/ns/mnt") == os.readlink(f"/proc/{os.getppid()}/ns/mnt"):
            raise RuntimeError("CASE_DIRECTORY is set, but the mount namespace is the parent process's")
        with ExitStack() as exit_stack:
            environment = Environment(Path(os.environ["CASE_DIRECTORY"]), exit_stack)
            has_bug, summary = check(environment)
        (environment.directory / "verdict").touch()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        sys.exit(3)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)
