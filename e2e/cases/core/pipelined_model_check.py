"""Compares pipelined HTTP/1.1 requests with a sequential model, while nodes are paused and cut off.

Each worker owns its customers and SKUs, so its history is sequential. The requests have unusual names, amounts up to 2^53-1,
chunked bodies, Expect, arbitrary TCP segments and half-closes. A worker first learns each outcome, by retrying on a new connection, and
then requires that the model allows it. At the end it compares all rows, lists and events. --control injects no fault.
SEED and DURATION (seconds) are optional environment variables. No bug is known to show here.
"""
import json
import os
import random
import socket
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, BinaryIO
from urllib.parse import quote

from case_library import UNKNOWN_OUTCOME_STATUSES, Cluster, generate_key, require_true, run_case

MAX_AMOUNT, WORKER_COUNT = 2**53 - 1, 4
NAME_PARTS = ["a", "A", "/", "%", "%2F", '"', "\\", " ", "+", "?", "#", "é", "\u2028", "😀", ".", "<", "\ufffd", "x" * 20]
SALE_INTERVAL = {"starts_at": "1970-01-01T00:00:00.000Z", "ends_at": "9999-12-31T23:59:59.999Z"}


class Violation(Exception):
    pass


def assert_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise Violation(f"{subject}: expected {expected!r:.600}, got {actual!r:.600}")


def sum_quantities(lines: list[Any]) -> Counter[str]:
    quantities = Counter[str]()
    for line in lines:
        quantities[line["sku"]] += line["quantity"]
    return quantities


def compute_total(cart: Any) -> int:
    return int(sum(line["quantity"] * line["unit_price"] for line in cart["lines"]) + cart.get("tax", 0) + cart.get("shipping", 0) - cart.get("discount", 0))


def escape_segment(text: str) -> str:
    return quote(text, safe="")


def read_response(reader: BinaryIO) -> tuple[int, Any]:
    """Returns status 0 at the end of the connection."""
    while (line := reader.readline()).endswith(b"\n"):
        assert_equal("start of a status line", line[:9], b"HTTP/1.1 ")
        fields = {}
        while field_line := reader.readline().strip():
            name, _, value = field_line.decode().partition(": ")
            fields[name] = value
        if line[9:12] != b"100":
            return int(line[9:12]), json.loads(reader.read(int(fields["Content-Length"])))
    return 0, None


@dataclass
class Request:
    kind: str
    owner: str
    method: str
    path: str
    body: Any = None
    key: str = ""
    subject_id: str = ""
    response: tuple[int, Any] = (0, None)


@dataclass
class Worker:
    cluster: Cluster
    generator: random.Random
    counts: Counter[str] = field(default_factory=Counter)
    skus: dict[str, Any] = field(default_factory=dict)
    balances: dict[str, int | None] = field(default_factory=dict)
    orders: dict[str, Any] = field(default_factory=dict)
    holds: dict[str, Any] = field(default_factory=dict)
    writes: list[Request] = field(default_factory=list)
    events: dict[str, list[tuple[str, str]]] = field(default_factory=dict)

    def draw_name(self) -> str:
        return generate_key()[:12] + "".join(self.generator.choices(NAME_PARTS, k=self.generator.randrange(6)))

    def draw_amount(self) -> int:
        return self.generator.choice([1, 1, 1, 2, 2, 3, 5, 127, 128, 2**31, 2**32, 2**52, MAX_AMOUNT])

    def create_rows(self) -> None:
        choose = self.generator.choice
        for _ in range(4):
            sale = choose([None, {"price": choose([0, 1, 7]), **SALE_INTERVAL, "purchase_limit": choose([None, 6, 2**52])}])
            name = self.draw_name()
            self.skus[name] = {"sku": name, "price": choose([0, 0, 1, 130]), "stock": choose([20, 2**33, MAX_AMOUNT]), "on_sale": choose([True, True, False]),
                               "purchase_limit": choose([None, None, 9, MAX_AMOUNT]), "sale": sale}
        self.cluster.send_request("POST", "/v1/skus", {"skus": list(self.skus.values())}).require_status(200)
        self.balances = {self.draw_name(): None for _ in range(2)}
        self.events = {customer: [] for customer in self.balances}

    def draw_lines(self) -> list[Any]:
        rows = self.generator.choices(list(self.skus.values()), k=self.generator.choice([1, 1, 1, 2, 3]))
        lines = [{"sku": row["sku"], "quantity": self.draw_amount(), "unit_price": (row["sale"] or row)["price"] + (self.generator.random() < 0.03)} for row in rows]
        return lines if max(compute_total({"lines": lines}), *sum_quantities(lines).values()) <= MAX_AMOUNT else self.draw_lines()

    def draw_checkout(self, customer: str) -> Request:
        choose, cart = self.generator.choice, dict[str, Any](lines=self.draw_lines())
        if self.holds and self.generator.random() < 0.3:
            hold = choose(list(self.holds.values())[-4:])
            customer, cart = choose([customer, hold["customer_id"], hold["customer_id"]]), {"lines": hold["lines"][::-1], "hold_id": hold["hold_id"]}
        cart["tax"] = min(choose([0, 0, 127, self.draw_amount()]), MAX_AMOUNT - compute_total(cart))
        cart["discount"] = choose([0, 0, compute_total(cart), compute_total(cart) // 2])
        cart["metadata"] = {self.draw_name()[choose([0, 12]):]: choose(["", "\0\x7f\n", self.draw_name()]) for _ in range(choose([0, 0, 1, 8]))}
        if self.generator.random() < 0.5:
            cart["payment"] = {"authorization": choose([generate_key(), generate_key(), ' "\\', "z" * 255]), "amount": choose([compute_total(cart), MAX_AMOUNT])}
        return Request("checkout", customer, "POST", f"/v1/customers/{escape_segment(customer)}/checkouts", cart)

    def draw_write(self) -> Request:
        choose = self.generator.choice
        kind = choose(["checkout"] * 5 + ["deposit", "withdrawal", "adjustment", "hold", "release", "release", "refund", "refund", "refund"])
        customer, sku = choose(list(self.balances)), choose(list(self.skus))
        if kind in ("deposit", "withdrawal", "hold"):
            body = {"lines": self.draw_lines(), "ttl_seconds": 86_400} if kind == "hold" else {"amount": self.draw_amount()}
            return Request(kind, customer, "POST", f"/v1/customers/{escape_segment(customer)}/{kind}s", body)
        if kind == "adjustment":
            return Request(kind, sku, "POST", f"/v1/skus/{escape_segment(sku)}/adjustments", {"delta": choose([1, 1, -1]) * self.draw_amount()})
        if kind == "release" and self.holds:
            hold_id = choose(list(self.holds)[-4:])
            return Request(kind, self.holds[hold_id]["customer_id"], "POST", f"/v1/holds/{hold_id}/release", subject_id=hold_id)
        if kind == "refund" and self.orders:
            order = choose(list(self.orders.values())[-5:])
            lines = [{"sku": line["sku"], "quantity": choose([1, line["quantity"]])} for line in order["lines"] if self.generator.random() < 0.5]
            part = choose([{}, {"amount": max(choose([0, 1, order["total"]]), int(not lines)), "lines": lines}])
            return Request(kind, order["customer_id"], "POST", f"/v1/orders/{order['order_id']}/refunds", {"restock": choose([True, False]), **part},
                           subject_id=order["order_id"])
        return self.draw_checkout(customer)

    def draw_request(self) -> Request:
        if self.writes and self.generator.random() < 0.2:
            original = self.generator.choice(self.writes)
            body = {name: value[::-1] if name == "lines" else value for name, value in reversed(original.body.items())}
            return Request("replay", original.owner, "POST", original.path, body, original.key, str(self.writes.index(original)))
        request = self.draw_write()
        request.key = "" if request.kind == "release" else generate_key() + self.generator.choice(["", '"/ %\\?.', "k" * 223])
        return request

    def encode_request(self, request: Request) -> bytes:
        choose = self.generator.choice
        content = b"" if request.body is None else json.dumps(request.body, ensure_ascii=choose([True, False]), separators=choose([(",", ":"), (" ,\n", " : ")])).encode()
        head = f"{request.method} {request.path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.cluster.token}\r\n"
        head += f"Idempotency-Key: {choose([request.key, json.dumps(request.key)])}\r\n" if request.key else ""
        head += choose(["", "", "Expect: 100-continue\r\n"])
        if self.generator.random() < 0.7:
            return f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content + choose([b"", b"", b"\r\n"])
        size = choose([1, 17, 4096])
        chunks = [content[start:start + size] for start in range(0, len(content), size)]
        return f"{head}Transfer-Encoding: chunked\r\n\r\n".encode() + b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks) + b"0\r\n\r\n"

    def send_pipeline(self, requests: list[Request]) -> None:
        """Sets each response. It is that of the first attempt, which may have an unknown outcome."""
        data = b"".join(map(self.encode_request, requests))
        with self.cluster.open_socket(self.generator.choice(list(self.cluster.addresses))) as connection, connection.makefile("rb") as reader:
            connection.settimeout(120)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data:
                size = self.generator.choice([1, 2, 50, 300, 5000, 100_000])
                connection.sendall(data[:size])
                data = data[size:]
                time.sleep(self.generator.choice([0, 0, 0.0003]))
            if len(requests) == 1:
                connection.shutdown(socket.SHUT_WR)
                self.counts["half-closed requests"] += 1
            for request in requests:
                request.response = read_response(reader)
                assert_equal(f"presence of a response to {request.path}", request.response[0] != 0, True)

    def count_purchases(self, customer: str, sku: str) -> int:
        held_count = sum(sum_quantities(hold["lines"])[sku] for hold in self.holds.values() if hold["customer_id"] == customer and hold["status"] == "active")
        return held_count + sum(order["remaining"][sku] for order in self.orders.values() if order["customer_id"] == customer)

    def list_line_declines(self, customer: str, lines: list[Any]) -> set[str]:
        declines = {"price_changed" for line in lines if line["unit_price"] != (self.skus[line["sku"]]["sale"] or self.skus[line["sku"]])["price"]}
        for sku, quantity in sum_quantities(lines).items():
            row = self.skus[sku]
            limits = [limit for limit in (row["purchase_limit"], (row["sale"] or {}).get("purchase_limit")) if limit is not None]
            causes = {"not_on_sale": not row["on_sale"] and not row["sale"], "out_of_stock": quantity > row["stock"],
                      "purchase_limit_exceeded": bool(limits) and self.count_purchases(customer, sku) + quantity > min(limits)}
            declines |= {code for code, is_true in causes.items() if is_true}
        return declines

    def list_debit_declines(self, customer: str, amount: int) -> set[str]:
        balance = self.balances[customer]
        return {"unknown_account"} if balance is None else {"insufficient_funds"} if amount > balance else set()

    def list_checkout_declines(self, customer: str, cart: Any) -> set[str]:
        authorizations = [order["payment"]["authorization"] for order in self.orders.values() if order["customer_id"] == customer and "payment" in order]
        if cart.get("payment", {}).get("authorization") in authorizations:
            return {"authorization_used"}
        declines = set() if "payment" in cart else self.list_debit_declines(customer, compute_total(cart))
        if hold := self.holds.get(cart.get("hold_id")):
            return {"hold_mismatch"} if hold["customer_id"] != customer else {"hold_not_active"} if hold["status"] != "active" else declines
        return declines | self.list_line_declines(customer, cart["lines"])

    def get_refunded_part(self, request: Request) -> tuple[int, Counter[str]]:
        order = self.orders[request.subject_id]
        if "amount" in request.body:
            return request.body["amount"], sum_quantities(request.body["lines"])
        return order["total"] - order["refunded_amount"], +order["remaining"]

    def list_declines(self, request: Request) -> set[str]:
        owner, body = request.owner, request.body
        if request.kind == "checkout":
            return self.list_checkout_declines(owner, body)
        if request.kind == "hold":
            return self.list_line_declines(owner, body["lines"])
        if request.kind == "withdrawal":
            return self.list_debit_declines(owner, body["amount"])
        if request.kind != "refund":
            result = self.skus[owner]["stock"] + body["delta"] if request.kind == "adjustment" else (self.balances[owner] or 0) + body["amount"]
            return {"limit_exceeded"} if result > MAX_AMOUNT else {"out_of_stock"} if result < 0 else set()
        order, (amount, quantities) = self.orders[request.subject_id], self.get_refunded_part(request)
        if order["status"] == "refunded":
            return {"already_refunded"}
        if amount + order["refunded_amount"] > order["total"] or quantities - order["remaining"]:
            return {"refund_exceeds_order"}
        results = [self.skus[sku]["stock"] + quantity for sku, quantity in quantities.items() if body["restock"]]
        return {"limit_exceeded"} if max([0 if "payment" in order else (self.balances[owner] or 0) + amount, *results]) > MAX_AMOUNT else set()

    def add_balance(self, customer: str, amount: int) -> None:
        self.balances[customer] = (self.balances[customer] or 0) + amount

    def add_stock(self, quantities: Counter[str], sign: int) -> None:
        for sku, quantity in quantities.items():
            if self.skus[sku]["stock"] + sign * quantity <= MAX_AMOUNT:  # Only a hold's end gets here with an overflow, which it writes off.
                self.skus[sku]["stock"] += sign * quantity

    def apply_commit(self, request: Request, result: Any) -> None:
        owner, body = request.owner, request.body
        assert_equal("request's fields in the response", {name: result.get(name) for name in body if name != "ttl_seconds"}, {
            name: value for name, value in body.items() if name != "ttl_seconds"})
        if request.kind == "checkout":
            assert_equal("order", (result["total"], result["customer_id"], result["idempotency_key"]), (compute_total(body), owner, request.key))
            self.orders[result["order_id"]] = result | {"remaining": sum_quantities(body["lines"]), "refunded_amount": 0}
            self.events[owner].append(("order.committed", result["order_id"]))
            if "payment" not in body:
                self.add_balance(owner, -result["total"])
            if "hold_id" in body:
                self.holds[body["hold_id"]] |= {"status": "used", "order_id": result["order_id"]}
            else:
                self.add_stock(sum_quantities(body["lines"]), -1)
        elif request.kind == "hold":
            self.holds[result["hold_id"]] = dict(result)
            self.add_stock(sum_quantities(body["lines"]), -1)
        elif request.kind == "adjustment":
            self.skus[owner]["stock"] += body["delta"]
        elif request.kind == "refund":
            self.apply_refund(request, result)
        else:
            self.add_balance(owner, body["amount"] if request.kind == "deposit" else -body["amount"])

    def apply_refund(self, request: Request, result: Any) -> None:
        order, (amount, quantities) = self.orders[request.subject_id], self.get_refunded_part(request)
        assert_equal("refund", (result["amount"], sum_quantities(result["lines"])), (amount, quantities))
        order["remaining"], order["refunded_amount"] = order["remaining"] - quantities, order["refunded_amount"] + amount
        order["status"] = "committed" if order["remaining"] or order["refunded_amount"] < order["total"] else "refunded"
        is_whole = (amount, quantities) == (order["total"], sum_quantities(order["lines"]))
        self.events[request.owner].append(("order.refunded" if is_whole else "order.partially_refunded", request.subject_id))
        self.add_stock(quantities, int(request.body["restock"]))
        if "payment" not in order:
            self.add_balance(request.owner, amount)

    def check_response(self, request: Request) -> None:
        status, result = request.response
        self.counts[f"{request.kind} {result.get('code', status)}"] += 1
        if request.kind == "replay":
            assert_equal(f"replay of {request.path}", request.response, self.writes[int(request.subject_id)].response)
        elif request.kind == "release":
            if (hold := self.holds[request.subject_id])["status"] == "active":
                hold["status"] = "released"
                self.add_stock(sum_quantities(hold["lines"]), 1)
            assert_equal("release", request.response, (200, hold))
        else:
            self.writes.append(request)
            declines = self.list_declines(request)
            if result.get("code") not in declines:
                assert_equal(f"outcome of {request.kind} {request.body!r:.400}", result.get("code", status), declines or 201)
                self.apply_commit(request, result)

    def check_rows(self) -> None:
        for sku, row in self.skus.items():
            assert_equal("SKU", self.cluster.get_body(f"/v1/skus/{escape_segment(sku)}"), row)
        for hold_id, hold in self.holds.items():
            assert_equal("hold", self.cluster.get_body(f"/v1/holds/{hold_id}"), hold)
        for customer, balance in self.balances.items():
            path = f"/v1/customers/{escape_segment(customer)}"
            assert_equal("balance", self.cluster.send_request("GET", f"{path}/account").body.get("balance"), balance)
            expected = [(order["order_id"], order["status"], order["refunded_amount"]) for order in self.orders.values() if order["customer_id"] == customer]
            for table in ("orders", "charges"):
                rows = self.cluster.get_body(f"{path}/{table}?limit=1000")["data"]
                assert_equal(table, [(row["order_id"], row["status"], row["refunded_amount"]) for row in rows], expected)
        for request in self.generator.sample(self.writes, min(len(self.writes), 20)):
            stored = self.cluster.get_body(f"/v1/{'skus' if request.kind == 'adjustment' else 'customers'}/{escape_segment(request.owner)}/keys/{escape_segment(request.key)}")
            assert_equal("key", (stored["operation"], stored["status_code"], stored["body"]), (request.kind, *request.response))

    def run_pipelines(self) -> bool:
        """Returns False if an outcome was unknown inside a pipeline, which leaves the order of its writes unknown."""
        for _ in range(15):
            requests = [self.draw_request() for _ in range(self.generator.choice([1, 1, 2, 5, 12, 40]))]
            self.send_pipeline(requests)
            deadline = time.monotonic() + 60
            while requests[-1].response[0] in UNKNOWN_OUTCOME_STATUSES:
                require_true(time.monotonic() < deadline, f"no outcome of {requests[-1].path} within 60 s")
                self.send_pipeline(requests[-1:])
            for request in requests:
                if request.response[0] in UNKNOWN_OUTCOME_STATUSES:
                    return False
                self.check_response(request)
        self.check_rows()
        return True


def run_workers(cluster: Cluster, generator: random.Random, deadline: float) -> list[Worker]:
    """Returns the workers whose whole history was checked."""
    workers = []
    while time.monotonic() < deadline:
        worker = Worker(cluster, generator)
        worker.create_rows()
        if worker.run_pipelines():
            workers.append(worker)
    return workers


def inject_faults(cluster: Cluster, generator: random.Random, deadline: float) -> int:
    fault_count = 0
    while time.monotonic() < deadline:
        nodes = generator.sample([node for node in cluster.addresses if node.endswith(("1", "2", "3"))], generator.choice([1, 2]))
        if generator.random() < 0.7:
            cluster.pause_nodes(nodes)
        else:
            cluster.set_faults(nodes, drop_to=[node for node in cluster.addresses if node not in nodes])
        time.sleep(generator.uniform(0.1, 1.5))
        cluster.resume_nodes()
        cluster.set_faults(nodes)
        time.sleep(generator.uniform(0.5, 2))
        fault_count += 1
    return fault_count


def find_violations(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.start_nodes("--order-groups", "2", "--inventory-groups", "3", "--payment-groups", "2")
    seed, deadline = int(os.environ.get("SEED", 1)), time.monotonic() + float(os.environ.get("DURATION", 30))
    futures = [cluster.executor.submit(run_workers, cluster, random.Random(100 * seed + index), deadline) for index in range(WORKER_COUNT)]
    fault_count = 0 if is_control else inject_faults(cluster, random.Random(seed), deadline)
    with suppress(Violation):
        workers, events, cursor = [worker for future in futures for worker in future.result()], dict[str, list[tuple[str, str]]](), ""
        while (page := cluster.get_body(f"/v1/events?limit=5000&cursor={cursor}"))["data"]:
            cursor = page["next_cursor"]
            for event in page["data"]:
                events.setdefault(event["order"]["customer_id"], []).append((event["type"], event["order_id"]))
        counts = sum((worker.counts for worker in workers), Counter[str]())
        print(f"{len(workers)} histories, {counts.total() - counts['half-closed requests']} requests, {fault_count} faults: {dict(sorted(counts.items()))}")
        return [f"the events of {customer!r} differ" for worker in workers for customer, expected in worker.events.items() if events.get(customer, []) != expected]
    return [str(error) for future in futures if isinstance(error := future.exception(), Violation)]


run_case(find_violations)
