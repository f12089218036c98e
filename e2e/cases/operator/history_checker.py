"""Clients that record their writes, and a model that predicts every answer. Each client owns its customers and SKUs, and sends one request at a time."""
import collections
import dataclasses
import random
import threading
import time

from cluster_library import UNKNOWN_OUTCOME_STATUSES

SHARED_SKU, SHARED_STOCK, SHARED_PRICE = "shared", 10**9, 7
PURCHASE_LIMIT = 4


@dataclasses.dataclass
class Write:
    kind: str
    owner: str
    method: str
    path: str
    body: dict | None
    key: str | None = None
    status_code: int = 0
    response: dict | None = None
    sent_at: float = 0
    answered_at: float = 0


class Model:
    """The state after some answered writes of one client."""

    def __init__(self, writes=()):
        self.balances, self.skus, self.orders, self.holds = {}, {}, {}, {}
        self.authorizations, self.events = set(), collections.defaultdict(list)
        self.shared_unit_count = 0
        for write in writes:
            self.apply_write(write)

    def take_units(self, lines, sign):
        for line in lines:
            if line["sku"] == SHARED_SKU:
                self.shared_unit_count += sign * line["quantity"]
            else:
                self.skus[line["sku"]]["stock"] -= sign * line["quantity"]

    def count_units(self, customer, sku):
        return (sum(order["units"].get(sku, 0) for order in self.orders.values() if order["customer"] == customer)
                + sum(line["quantity"] for hold in self.holds.values() if hold["customer"] == customer and hold["status"] == "active"
                      for line in hold["lines"] if line["sku"] == sku))

    def list_declines(self, write):
        """Returns the codes of the declines that apply to a keyed write."""
        body, codes = write.body, set()
        if write.kind == "withdrawal" and body["amount"] > self.balances[write.owner]:
            codes.add("insufficient_funds")
        if write.kind == "adjustment" and self.skus[write.owner]["stock"] + body["delta"] < 0:
            codes.add("out_of_stock")
        if write.kind == "refund":
            order = self.orders[write.path.split("/")[3]]
            if order["is_refunded"]:
                codes.add("already_refunded")
            elif body.get("amount", 0) > order["total"] - order["refunded_amount"] or any(
                    line["quantity"] > order["units"][line["sku"]] for line in body.get("lines", [])):
                codes.add("refund_exceeds_order")
        if write.kind in ("checkout", "hold"):
            if "hold_id" in body and self.holds[body["hold_id"]]["status"] != "active":
                codes.add("hold_not_active")
            for line in [] if "hold_id" in body else body["lines"]:
                if sku := self.skus.get(line["sku"]):
                    if line["quantity"] > sku["stock"]:
                        codes.add("out_of_stock")
                    if sku["purchase_limit"] and self.count_units(write.owner, line["sku"]) + line["quantity"] > sku["purchase_limit"]:
                        codes.add("purchase_limit_exceeded")
        if write.kind == "checkout":
            if "payment" not in body and sum(line["quantity"] * line["unit_price"] for line in body["lines"]) > self.balances[write.owner]:
                codes.add("insufficient_funds")
            if (write.owner, body.get("payment", {}).get("authorization")) in self.authorizations:
                codes = {"authorization_used"}
        return codes

    def apply_write(self, write):
        body, response = write.body, write.response
        if write.status_code >= 300:
            return
        if write.kind == "account":
            self.balances[write.owner] = body["accounts"][0]["balance"]
        elif write.kind == "sku":
            self.skus[write.owner] = {"purchase_limit": None, **body["skus"][0]}
        elif write.kind == "patch":
            self.skus[write.owner].update(body)
        elif write.kind in ("deposit", "withdrawal"):
            self.balances[write.owner] += body["amount"] if write.kind == "deposit" else -body["amount"]
        elif write.kind == "adjustment":
            self.skus[write.owner]["stock"] += body["delta"]
        elif write.kind == "hold":
            is_short = body["ttl_seconds"] < 60
            self.holds[response["hold_id"]] = {"customer": write.owner, "lines": body["lines"], "status": "expired" if is_short else "active"}
            self.take_units(body["lines"], 0 if is_short else 1)
        elif write.kind == "release" and (hold := self.holds[write.path.split("/")[3]])["status"] == "active":
            hold["status"] = "released"
            self.take_units(hold["lines"], -1)
        elif write.kind == "checkout":
            self.apply_checkout(write)
        elif write.kind == "refund":
            self.apply_refund(write)

    def apply_checkout(self, write):
        body, response = write.body, write.response
        if "hold_id" in body:
            self.holds[body["hold_id"]]["status"] = "used"
        else:
            self.take_units(body["lines"], 1)
        if "payment" in body:
            self.authorizations.add((write.owner, body["payment"]["authorization"]))
        else:
            self.balances[write.owner] -= response["total"]
        self.orders[response["order_id"]] = {"customer": write.owner, "total": response["total"], "refunded_amount": 0, "is_refunded": False,
                                             "is_card": "payment" in body, "units": {line["sku"]: line["quantity"] for line in body["lines"]}}
        self.events[write.owner].append((response["order_id"], 0))

    def apply_refund(self, write):
        body, order_id = write.body, write.path.split("/")[3]
        order = self.orders[order_id]
        amount, lines = body.get("amount", order["total"] - order["refunded_amount"]), body.get("lines", [])
        if "amount" not in body:
            lines = [{"sku": sku, "quantity": quantity} for sku, quantity in order["units"].items()]
        for line in lines:
            order["units"][line["sku"]] -= line["quantity"]
        self.take_units(lines, -1 if body["restock"] else 0)
        order["refunded_amount"] += amount
        order["is_refunded"] = order["refunded_amount"] == order["total"] and not any(order["units"].values())
        self.balances[write.owner] += 0 if order["is_card"] else amount
        self.events[write.owner].append((order_id, order["refunded_amount"]))

    def list_differences(self, snapshot, prefix):
        """Compares the model with the rows of snapshot whose owners start with prefix."""
        def select_rows(table, owner_field, key_field, convert):
            return {row[key_field]: convert(row) for row in snapshot[table] if row[owner_field].startswith(prefix)}

        def describe_payment(row):
            total, is_refunded = row.get("total", row.get("amount")), row["status"] == "refunded"
            return total, row.get("refunded_amount", total if is_refunded else 0), is_refunded

        events = collections.defaultdict(list)
        for event in snapshot["events"]:
            if event["order"]["customer_id"].startswith(prefix):
                events[event["order"]["customer_id"]].append((event["order_id"], describe_payment(event["order"])[1]))
        payments = {order_id: (order["total"], order["refunded_amount"], order["is_refunded"]) for order_id, order in self.orders.items()}
        tables = {
            "balance": (self.balances, select_rows("accounts", "customer_id", "customer_id", lambda row: row["balance"])),
            "sku": ({name: (sku["price"], sku["stock"]) for name, sku in self.skus.items()}, select_rows("skus", "sku", "sku", lambda row: (row["price"], row["stock"]))),
            "order": (payments, select_rows("orders", "customer_id", "order_id", describe_payment)),
            "charge": (payments, select_rows("charges", "customer_id", "order_id", describe_payment)),
            "hold": ({hold_id: hold["status"] for hold_id, hold in self.holds.items()}, select_rows("holds", "customer_id", "hold_id", lambda row: row["status"])),
            "feed": (self.events, events),
        }
        return [f"{table} {key}: expected {expected.get(key)}, got {actual.get(key)}"[:400]
                for table, (expected, actual) in tables.items() for key in sorted({*expected, *actual}) if expected.get(key) != actual.get(key)]


class Client(threading.Thread):
    """Sends writes and reads while load.is_running is set. It holds lock from a request's first attempt to its answer."""

    def __init__(self, load, index, seed):
        super().__init__(daemon=True)
        self.load, self.prefix, self.random = load, f"w{index}-", random.Random(seed * 100 + index)
        self.model, self.writes, self.lock, self.name_count = Model(), [], threading.Lock(), 0

    def send_until_answered(self, *arguments, **options):
        while True:
            cluster = self.random.choice(self.load.clusters)
            result = cluster.send_request(self.random.choice(cluster.nodes), *arguments, timeout=3, **options)
            if result[0] not in (401, *UNKNOWN_OUTCOME_STATUSES):  # 401 is from a later cluster on the same port.
                return result
            time.sleep(0.03)

    def build_write(self):
        model, choose, number = self.model, self.random.choice, self.random.randint
        self.name_count += 1
        key, roll = f"{self.prefix}{self.name_count}", self.random.random()
        if not model.balances or self.load.creates_accounts and (len(model.balances) < 3 or roll < 0.04):
            return Write("account", key, "POST", "/v1/accounts", {"accounts": [{"customer_id": key, "balance": number(0, 3000)}]})
        if len(model.skus) < 2 or roll > 0.98:
            sku = {"sku": key, "price": number(1, 99), "stock": number(0, 60), **({"purchase_limit": PURCHASE_LIMIT} if number(0, 1) else {})}
            return Write("sku", key, "POST", "/v1/skus", {"skus": [sku]})
        customer, sku = choose(list(model.balances)[:choose((4, 999))]), choose(list(model.skus)[:choose((3, 999))])
        kinds = ["checkout"] * 4 + ["deposit", "withdrawal", "adjustment", "patch", "cancel"] + ["refund"] * 3 * bool(model.orders)
        kind = choose(kinds + ([] if self.load.is_previous_release else ["hold", "short_hold"] + ["release", "use"] * bool(model.holds)))
        path, shared_line = f"/v1/customers/{customer}/", {"sku": SHARED_SKU, "quantity": number(1, 3), "unit_price": SHARED_PRICE}
        lines = [{"sku": sku, "quantity": number(1, 3), "unit_price": model.skus[sku]["price"]}] + [shared_line] * number(0, 1)
        payment = {"payment": {"authorization": f"a{number(0, 30)}", "amount": 10**6}} if number(0, 2) == 0 else {}
        if kind == "checkout":
            return Write(kind, customer, "POST", path + "checkouts", {"lines": lines, **payment}, key)
        if kind in ("deposit", "withdrawal"):
            return Write(kind, customer, "POST", path + kind + "s", {"amount": number(1, 900 if kind == "deposit" else 400)}, key)
        if kind == "adjustment":
            return Write(kind, sku, "POST", f"/v1/skus/{sku}/adjustments", {"delta": choose((-9, -3, 5, 12))}, key)
        if kind == "patch":
            return Write(kind, sku, "PATCH", f"/v1/skus/{sku}", {"price": 1 + (model.skus[sku]["price"] + number(0, 50)) % 99})
        if kind == "cancel":
            return Write(kind, customer, "POST", f"{path}checkouts/{key}/cancel", None, key)
        if kind in ("hold", "short_hold"):
            body = {"lines": lines, "ttl_seconds": 9000} if kind == "hold" else {"lines": [shared_line], "ttl_seconds": number(1, 2)}
            return Write("hold", customer, "POST", path + "holds", body, key)
        if kind == "refund":
            order_id = choose(list(model.orders)[-choose((5, 9999)):])
            order, body = model.orders[order_id], {"restock": bool(number(0, 1))}
            if not self.load.is_previous_release and number(0, 3):
                body.update({"amount": number(1, 60)}, **({"lines": [{"sku": choose(list(order["units"])), "quantity": 1}]} if number(0, 1) else {}))
            return Write(kind, order["customer"], "POST", f"/v1/orders/{order_id}/refunds", body, key)
        hold_id = choose(list(model.holds)[-choose((5, 9999)):])
        hold = model.holds[hold_id]
        if hold["status"] == "expired":
            return self.build_write()
        if kind == "release":
            return Write(kind, hold["customer"], "POST", f"/v1/holds/{hold_id}/release", None)
        return Write("checkout", hold["customer"], "POST", f"/v1/customers/{hold['customer']}/checkouts", {"lines": hold["lines"], "hold_id": hold_id, **payment}, key)

    def send_write(self, write):
        write.sent_at = time.monotonic()
        while write.kind == "patch":  # A restore or a salvage can invalidate the ETag.
            _, row, headers = self.send_until_answered("GET", write.path + "/availability")
            if row.get("price") == write.body["price"]:
                write.status_code = 200
                break
            write.status_code, write.response, _ = self.send_until_answered("PATCH", write.path, write.body, headers={"If-Match": headers.get("ETag", "")})
            if write.status_code != 412:
                break
        if write.kind != "patch":
            key = None if write.kind == "cancel" else write.key
            write.status_code, write.response, _ = self.send_until_answered(write.method, write.path, write.body, key)
        write.answered_at = time.monotonic()
        declines = self.model.list_declines(write)
        if write.response.get("code") not in declines if write.status_code >= 300 else declines:
            self.load.violations.append(f"expected {declines or 'a commit'}: {write}")
        self.writes.append(write)
        self.model.apply_write(write)

    def check_replay(self, write):
        status_code, response, _ = self.send_until_answered(write.method, write.path, write.body, None if write.kind == "cancel" else write.key)
        if status_code != write.status_code or any(response.get(name) != value for name, value in write.response.items() if name != "detail"):
            self.load.violations.append(f"the replay of {write} is {status_code} {response}")
        self.load.replay_count += 1

    def check_read(self):
        customer = self.random.choice(list(self.model.balances))
        _, row, _ = self.send_until_answered("GET", f"/v1/customers/{customer}/account")
        _, page, _ = self.send_until_answered("GET", f"/v1/customers/{customer}/{self.random.choice(('orders', 'charges'))}?limit=5000")
        expected = self.model.balances[customer], [order_id for order_id, order in self.model.orders.items() if order["customer"] == customer]
        if (actual := (row.get("balance"), [order["order_id"] for order in page.get("data", [])])) != expected:
            self.load.violations.append(f"the balance and the orders of {customer} are {actual}, expected {expected}")

    def run(self):
        while self.load.is_running.wait() and not self.load.violations:
            with self.lock:
                if not self.load.is_running.is_set():
                    continue
                self.send_write(self.build_write())
                if self.random.random() < 0.3 and (write := self.random.choice(self.writes)).key:
                    self.check_replay(write)
                if self.random.random() < 0.2:
                    self.check_read()
            time.sleep(0.02)


class Load:
    """The clients of one run. They send each attempt to a random one of clusters."""

    def __init__(self, cluster, seed, client_count):
        self.clusters, self.violations, self.is_running = [cluster], [], threading.Event()
        self.is_previous_release, self.creates_accounts, self.replay_count = False, True, 0
        cluster.require_request("POST", "/v1/skus", {"skus": [{"sku": SHARED_SKU, "price": SHARED_PRICE, "stock": SHARED_STOCK}]})
        self.clients = [Client(self, index, seed) for index in range(client_count)]
        for client in self.clients:
            client.start()

    def pause_clients(self):
        self.is_running.clear()
        for client in self.clients:
            if client.lock.acquire(timeout=60):
                client.lock.release()
            else:
                self.violations.append(f"a request of {client.prefix} has no answer 60 s after the cluster has recovered")

    def read_snapshot(self, cluster):
        """Waits up to 6 s for the expiry of the short holds."""
        deadline, short_ids = time.monotonic() + 6, {hold_id for client in self.clients for hold_id, hold in client.model.holds.items() if hold["status"] == "expired"}
        holds = [] if self.is_previous_release else cluster.list_rows("/v1/holds")
        while any(hold["status"] == "active" and hold["hold_id"] in short_ids for hold in holds) and time.monotonic() < deadline:
            time.sleep(0.3)
            holds = cluster.list_rows("/v1/holds")
        return {"holds": holds, **{table: cluster.list_rows("/v1/" + table) for table in ("accounts", "skus", "orders", "charges", "events")}}

    def truncate_histories(self, cluster, point_started_at):
        """Continues from a restored point, which must have a prefix of each history that respects the order of all writes in real time."""
        snapshot, last_sent_at, first_lost_at = self.read_snapshot(cluster), point_started_at, float("inf")
        for client in self.clients:
            lengths = range(sum(write.answered_at < point_started_at for write in client.writes), len(client.writes) + 1)
            matches = [length for length in lengths if not Model(client.writes[:length]).list_differences(snapshot, client.prefix)]
            if not matches:
                self.violations.append(f"the point has no prefix of {client.prefix}: {Model(client.writes[:lengths[0]]).list_differences(snapshot, client.prefix)[:5]}")
                return
            length = matches[0]
            for index in range(length, matches[-1]):  # Declines change no row.
                write = client.writes[index]
                if write.key and cluster.retry_request("GET", f"/v1/{'skus' if write.kind == 'adjustment' else 'customers'}/{write.owner}/keys/{write.key}")[0] == 200:
                    length = index + 1
            last_sent_at = max(last_sent_at, client.writes[length - 1].sent_at)
            first_lost_at = min([first_lost_at] + [write.answered_at for write in client.writes[length:] if write.key])
            client.writes = client.writes[:length]
            client.model = Model(client.writes)
        if first_lost_at < last_sent_at:
            self.violations.append(f"the point lacks a write that was answered {last_sent_at - first_lost_at:.3f} s before one of its writes was sent")

    def drop_order_writes(self, write_counts):
        """Keeps what a salvage must derive from a backup with write_counts writes of each client, and from the latest payment disks."""
        for client, write_count in zip(self.clients, write_counts):
            order_ids = set(Model(client.writes[:write_count]).orders)
            client.writes = client.writes[:write_count] + [
                write for write in client.writes[write_count:] if write.status_code < 300
                and (write.kind in ("account", "deposit", "withdrawal") or write.kind == "refund" and write.path.split("/")[3] in order_ids)]
            client.writes += [Write("deposit", customer, "", "", {"amount": -balance}) for customer, balance in Model(client.writes).balances.items() if balance < 0]
            client.model = Model(client.writes)

    def check_state(self, cluster):
        """Requires paused clients."""
        snapshot = self.read_snapshot(cluster)
        for client in self.clients:
            self.violations += client.model.list_differences(snapshot, client.prefix)
            for write in [write for write in client.writes[-15:] if write.key]:
                client.check_replay(write)
        stock = next(row["stock"] for row in snapshot["skus"] if row["sku"] == SHARED_SKU)
        if stock != (expected := SHARED_STOCK - sum(client.model.shared_unit_count for client in self.clients)):
            self.violations.append(f"the stock of {SHARED_SKU} is {stock}, expected {expected}")
        exit_status, output = cluster.run_command("audit")
        if exit_status != 0:
            self.violations.append(output)
