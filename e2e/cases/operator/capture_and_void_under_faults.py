"""Runs `examples/checkout -card` and `examples/capture` while nodes and the consumer are killed, across a restore, and checks their output.

No authorization is both voided and captured, each is captured under one key, each stored order is captured, and refunds never exceed a capture.
The programs `checkout` and `capture` must be beside BINARY. --control injects no fault. It uses 100 ports.
"""
import collections
import os
import random
import re
import signal
import subprocess
import threading
import time

from cluster_library import Cluster, require_condition, run_case

SHOPPER_COUNT, PHASE_SECONDS = 6, 25


def start_example(cluster, name, *arguments, stdout=subprocess.PIPE):
    endpoints = ",".join(f"http://127.0.0.1:{cluster.get_api_port(node)}" for node in cluster.nodes)
    return subprocess.Popen([os.path.join(os.path.dirname(cluster.binary), name), "-endpoints", endpoints, *arguments],
                            env={**os.environ, "CHECKOUTDB_TOKEN": cluster.admin_token}, stdout=stdout, stderr=subprocess.DEVNULL, text=True)


def run_shopper(cluster, deadline, cart_prefixes, outputs):
    """Sends one cart twice at once, sometimes cancels its key meanwhile, and refunds a part of some orders."""
    while time.monotonic() < deadline:
        customer, cart = f"customer-{random.randrange(20)}", f"{random.choice(cart_prefixes)}-{random.randrange(30)}"
        presses = [start_example(cluster, "checkout", "-card", "-customer", customer, "-cart", cart, "-sku", "tent") for _ in range(2)]
        if random.random() < 0.3:
            time.sleep(random.random() * 0.05)
            cluster.send_request("p5", "POST", f"/v1/customers/{customer}/checkouts/{cart}%2F1/cancel")
        outputs += [(cluster, output := press.communicate()[0]) for press in presses]
        if (match := re.match(r"order (\w+)", output)) and random.random() < 0.5:
            refund = random.choice(({"amount": 40}, {}))
            cluster.send_request("p5", "POST", f"/v1/orders/{match[1]}/refunds", {"restock": False, **refund}, f"refund-{random.random()}")


def inject_fault(cluster):
    node, kind = random.choice([node for node in cluster.get_leaders().values() if node != "p5"] or ["o1"]), random.randrange(3)
    if kind == 0:
        cluster.kill_nodes([node])
        cluster.start_nodes([node])
    elif kind == 1:
        cluster.signal_nodes([node], signal.SIGSTOP)
        time.sleep(1)
        cluster.signal_nodes([node], signal.SIGCONT)
    else:
        cluster.run_command("fault", "partition", node)
        time.sleep(1)
        cluster.run_command("fault", "heal")


def run_phase(cluster, is_control, cart_prefixes, outputs, capture_log, backup_directory=None):
    deadline, arguments = time.monotonic() + PHASE_SECONDS, ["-cursor-file", capture_log.name + ".cursor"]
    shoppers = [threading.Thread(target=run_shopper, args=(cluster, deadline, cart_prefixes, outputs)) for _ in range(SHOPPER_COUNT)]
    for shopper in shoppers:
        shopper.start()
    while time.monotonic() < deadline:
        consumer = start_example(cluster, "capture", *arguments, stdout=capture_log)
        try:
            if not is_control:
                inject_fault(cluster)
            time.sleep(random.random())
        finally:
            consumer.kill()
            consumer.wait()
        if backup_directory and not os.path.exists(backup_directory) and time.monotonic() > deadline - 0.8 * PHASE_SECONDS:
            cluster.require_command("backup", "--out", backup_directory)
    for shopper in shoppers:
        shopper.join()
    cluster.require_health()
    require_condition(start_example(cluster, "capture", *arguments, "-exit-when-idle", stdout=capture_log).wait(60) == 0, "the consumer failed")
    return {order["payment"]["authorization"] for order in cluster.list_rows("/v1/orders")}


def find_violation(environment, is_control):
    first, backup_directory, outputs, authorizations = Cluster(environment).bootstrap(), environment.create_path("backup"), [], {}
    first.require_request("POST", "/v1/skus", {"skus": [{"sku": "tent", "price": 100, "stock": 100000}]})
    with open(environment.create_path("captures"), "a+") as capture_log:
        authorizations[first] = run_phase(first, is_control, ["a"], outputs, capture_log, backup_directory)
        first.kill_nodes(first.nodes)
        second = Cluster(environment)
        second.require_command("restore", "--from", backup_directory)
        authorizations[second] = run_phase(second, is_control, ["a", "b"], outputs, capture_log)
        capture_log.seek(0)
        text = capture_log.read()
    movements = {"capture": collections.defaultdict(dict), "refund": collections.defaultdict(dict)}
    for action, amount, authorization, key in re.findall(r"(capture|refund) (\d+) on (\S+) for order \S+ \(key (\S+)\)", text):
        if movements[action][authorization].setdefault(key, int(amount)) != int(amount):
            return f"the key {key} has two amounts"
    voids = [(cluster, authorization) for cluster, output in outputs for authorization in re.findall(r"void (\S+)", output)]
    print(f"{len(outputs)} presses, {len(voids)} voids, {len(movements['capture'])} captures, {len(movements['refund'])} refunded, {text.count('review order')} reviews")
    print(f"{len({name for cluster, name in voids if cluster == first} & authorizations[second])} voided authorizations paid after the restore had lost their declines")
    violations = [f"{name} is voided and has an order" for cluster, name in voids if name in authorizations[cluster]]
    violations += [f"{name} has the captures {movements['capture'][name]}" for name in authorizations[first] | authorizations[second] if len(movements["capture"][name]) != 1]
    violations += [f"{name} has the refunds {amounts}" for name, amounts in movements["refund"].items() if sum(amounts.values()) > 100]
    return "\n".join(violations[:10])


run_case(find_violation)
