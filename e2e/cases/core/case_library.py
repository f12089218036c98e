"""Starts `checkoutdb dev` on loopback, sends requests to it, and maps a case's result to the exit status."""
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import uuid
import zlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

EXIT_BUG, EXIT_SETUP_FAILURE = 1, 3
PORT_COUNT = 100
UNKNOWN_OUTCOME_STATUSES = (0, 429, 503)
PRICE = 100


class SetupError(Exception):
    pass


def require_true(condition: bool, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until(description: str, condition: Callable[[], object], timeout: float = 30) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        require_true(time.monotonic() < deadline, f"no {description} within {timeout} s")
        time.sleep(0.02)


def generate_key() -> str:
    return uuid.uuid4().hex


def build_cart(*skus: str, quantity: int = 1, **fields: object) -> dict[str, Any]:
    return {"lines": [{"sku": sku, "quantity": quantity, "unit_price": PRICE} for sku in skus], **fields}


def build_card_cart(*skus: str, quantity: int = 1, **fields: object) -> dict[str, Any]:
    return build_cart(*skus, quantity=quantity, payment={"authorization": generate_key(), "amount": PRICE * quantity * len(skus)}, **fields)


@dataclass
class Response:
    subject: str
    status: int  # 0 if no response arrived
    body: Any
    headers: http.client.HTTPMessage = field(default_factory=http.client.HTTPMessage)

    def require_status(self, status: int) -> Any:
        """Returns the body."""
        require_true(self.status == status, f"{self.subject}: expected {status}, got {self.status} {self.body!s:.300}")
        return self.body


class Cluster:
    """A `checkoutdb dev` with one process per node, which ends when exit_stack closes."""

    def __init__(self, binary: Path, directory: Path, base_port: int, exit_stack: ExitStack) -> None:
        self.binary, self.directory, self.base_port, self.exit_stack = binary, directory, base_port, exit_stack
        self.config_directory = directory / "cluster" / "config"
        self.executor = ThreadPoolExecutor(64)
        self.paused_process_ids: set[int] = set()

    def start_nodes(self, *flags: str) -> None:
        for port in range(self.base_port, self.base_port + PORT_COUNT):
            socket.create_server(("127.0.0.1", port)).close()  # Fails if another server has the port.
        with (self.directory / "dev.log").open("ab") as log_file:
            self.process = subprocess.Popen([self.binary, "dev", "--dir", self.config_directory.parent, "--base-port", str(self.base_port), *flags],
                                            stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, process_group=0)
        self.exit_stack.callback(self.stop_nodes)
        status_command = [self.binary, "status", "--config", self.config_directory]
        wait_until("exit status 0 from status", lambda: self.process.poll() is not None or subprocess.run(status_command, capture_output=True).returncode == 0, 90)
        require_true(self.process.poll() is None, f"dev ended with exit status {self.process.returncode}")
        self.addresses = {node["name"]: node["api_address"] for node in tomllib.loads((self.config_directory / "cluster.toml").read_text())["nodes"]}
        self.token = (self.config_directory / "admin.token").read_text().strip()
        for node in self.addresses:
            wait_until(f"200 from /readyz at {node}", lambda: self.send_once("GET", "/readyz", node=node).status == 200, 60)

    def stop_nodes(self) -> None:
        self.resume_nodes()
        self.process.terminate()
        try:
            self.process.wait(15)
        except subprocess.TimeoutExpired:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()

    def find_process_id(self, node: str) -> int:
        """Searches only the children of this cluster's `dev` process."""
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            for process_id in path.read_text().split():
                arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
                if node in arguments or f"--name={node}" in arguments:
                    return int(process_id)
        raise SetupError(f"dev has no child process for node {node}")

    def pause_nodes(self, nodes: list[str]) -> None:
        for process_id in [self.find_process_id(node) for node in nodes]:
            os.kill(process_id, signal.SIGSTOP)
            self.paused_process_ids.add(process_id)

    def resume_nodes(self) -> None:
        while self.paused_process_ids:
            os.kill(self.paused_process_ids.pop(), signal.SIGCONT)

    def set_faults(self, nodes: list[str], **faults: object) -> None:
        for node in nodes:
            self.send_once("PUT", "/v1/faults", faults, node=node).require_status(200)

    def list_groups(self, kind: str) -> list[Any]:
        return [group for group in self.get_body("/v1/routing")["groups"] if group["kind"] == kind]

    def list_members(self, group: Any) -> list[str]:
        return [node for node, address in self.addresses.items() if address in group["api_addresses"]]

    def select_names(self, group: Any, prefix: str, count: int = 1) -> list[str]:
        """Returns count customer IDs or SKUs whose slots belong to group."""
        slot_count = self.get_body("/v1/routing")["slot_count"]
        names = (f"{prefix}-{index}" for index in range(1000 + 20 * count))
        return [name for name in names if group["first_slot"] <= zlib.crc32(name.encode()) % slot_count < group["end_slot"]][:count]

    def open_socket(self, node: str = "order-1") -> socket.socket:
        host, port = self.addresses[node].split(":")
        require_true(host == "127.0.0.1", f"expected a loopback API address, got {host}")
        return socket.create_connection((host, int(port)), timeout=10)

    def encode_request(self, method: str, path: str, body: object = None, key: str = "") -> bytes:
        """Returns one HTTP/1.1 request."""
        content = b"" if body is None else json.dumps(body).encode()
        key_field = f"Idempotency-Key: {key}\r\n" if key else ""
        return f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.token}\r\n{key_field}Content-Length: {len(content)}\r\n\r\n".encode() + content

    def send_once(self, method: str, path: str, body: object = None, key: str = "", *, node: str = "order-1", headers: dict[str, str] | None = None,
                  timeout: float = 10) -> Response:
        subject = f"{method} {path:.120}"
        request_headers = {"Authorization": f"Bearer {self.token}", **({"Idempotency-Key": key} if key else {}), **(headers or {})}
        try:
            with closing(http.client.HTTPConnection(self.addresses[node], timeout=timeout)) as connection:
                connection.request(method, path, None if body is None else json.dumps(body).encode(), request_headers)
                response = connection.getresponse()
                content = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return Response(subject, 0, {"detail": repr(error)})
        is_json = "json" in response.getheader("Content-Type", "")
        return Response(subject, response.status, json.loads(content) if is_json else {"detail": content}, response.headers)

    def send_request(self, *arguments: Any, **options: Any) -> Response:
        """Repeats send_once for 30 s while the outcome is unknown."""
        deadline = time.monotonic() + 30
        while (response := self.send_once(*arguments, **options)).status in UNKNOWN_OUTCOME_STATUSES and time.monotonic() < deadline:
            time.sleep(0.02)
        return response

    def start_request(self, *arguments: Any, **options: Any) -> Future[Response]:
        """Runs send_once in another thread."""
        return self.executor.submit(self.send_once, *arguments, **options)

    def get_body(self, path: str, **options: Any) -> Any:
        return self.send_request("GET", path, **options).require_status(200)

    def create_skus(self, *skus: str, stock: int = 10**9) -> None:
        self.send_request("POST", "/v1/skus", {"skus": [{"sku": sku, "price": PRICE, "stock": stock} for sku in skus]}).require_status(200)

    def create_hold(self, customer: str, sku: str, ttl_seconds: int) -> Any:
        return self.send_request("POST", f"/v1/customers/{customer}/holds", build_cart(sku, ttl_seconds=ttl_seconds), generate_key()).require_status(201)


def run_case(find_violations: Callable[[Cluster, bool], list[str]]) -> None:
    """find_violations takes a cluster that it must start, and whether --control was given. Any exception is a set-up failure."""
    binary, is_control = Path(sys.argv[1]).resolve(), "--control" in sys.argv[2:]
    try:
        with tempfile.TemporaryDirectory() as directory, ExitStack() as exit_stack:
            violations = find_violations(Cluster(binary, Path(directory), int(os.environ["BASE_PORT"]), exit_stack), is_control)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(EXIT_SETUP_FAILURE)
    print(f"BUG: {'; '.join(violations)}" if violations else "OK: no violation")
    sys.exit(EXIT_BUG if violations else 0)
