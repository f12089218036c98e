"""Watches the status page in Chromium, at a node with TLS and through HAProxy, during a change to api.pem, faults and two resizes at 300 checkouts/s.

It prints each change of the page. It reports a script error, or a verdict or rate that is wrong at the end of a step. The control has no steps.
"""
import json
import os
import signal
import threading
import time
from typing import Any

from clients_library import IS_CONTROL, Cluster, Environment, run_case, run_program

CHECKOUT_RATE = 300
READ_PAGE = "JSON.stringify(['headline', 'error', 'causes', 'warnings', 'committed'].map((id) => document.getElementById(id).textContent))"


class Browser:
    """Headless Chromium with one tab, controlled through the DevTools protocol on a pipe."""

    def __init__(self, environment: Environment, label: str, url: str, token: str) -> None:
        (browser_input, request_descriptor), (response_descriptor, browser_output) = os.pipe(), os.pipe()
        environment.start_process(
            label, "bash", "-c", f'exec "$@" 3<&{browser_input} 4>&{browser_output}', "bash", "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe",
            "--ignore-certificate-errors", "--no-proxy-server", f"--user-data-dir={environment.directory / label}", pass_fds=(browser_input, browser_output))
        self.label, self.request_descriptor, self.response_descriptor, self.buffer, self.request_id = label, request_descriptor, response_descriptor, b"", 0
        self.session: dict[str, str] = {}
        self.script_errors: list[object] = []
        self.texts = [""] * 5
        target = self.call_method("Target.createTarget", url=f"{url}/status/")
        self.session = {"sessionId": self.call_method("Target.attachToTarget", flatten=True, **target)["sessionId"]}
        self.call_method("Runtime.enable")
        time.sleep(4)
        self.call_method("Runtime.evaluate", expression=f"document.getElementById('token').value = {json.dumps(token)}; document.getElementById('sign-in').requestSubmit()")
        threading.Thread(target=self.watch_page, daemon=True).start()

    def call_method(self, method: str, **parameters: object) -> Any:
        self.request_id += 1
        os.write(self.request_descriptor, json.dumps({"id": self.request_id, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                self.buffer += os.read(self.response_descriptor, 65536)
            text, _, self.buffer = self.buffer.partition(b"\0")
            message = json.loads(text)
            if message.get("method") == "Runtime.exceptionThrown":
                self.script_errors.append(message["params"])
            if message.get("id") == self.request_id:
                return message["result"]

    def get_commit_rate(self) -> float:
        return float(self.texts[4].replace(",", "").replace("–", "") or 0)

    def watch_page(self) -> None:
        while True:
            previous, self.texts = self.texts, json.loads(self.call_method("Runtime.evaluate", expression=READ_PAGE)["result"]["value"])
            if previous[:4] != self.texts[:4] or abs(self.get_commit_rate() - CHECKOUT_RATE) > CHECKOUT_RATE / 4:
                print(time.strftime("%T"), self.label, " | ".join(text[:260] for text in self.texts), flush=True)
            time.sleep(2)


def check_page(environment: Environment) -> tuple[bool, str]:
    cluster, problems = Cluster(environment), []
    cluster.start_cluster()
    cluster.require_command("add-nodes", "--topology", cluster.write_topology(6))
    cluster.start_nodes([name for name in cluster.ports if name not in cluster.processes])
    cluster.require_command("status", "--wait", "60s")
    browsers = [Browser(environment, "node", cluster.get_url("payment-5"), cluster.read_token())]

    def finish_step(description: str, expected_headline: str = "Checkouts work") -> None:
        print(time.strftime("%T"), "DONE", description, flush=True)
        time.sleep(12)
        problems.extend(f"{description}: {browser.label} shows {browser.texts}" for browser in browsers
                        if browser.texts[0] != expected_headline or abs(browser.get_commit_rate() - CHECKOUT_RATE) > CHECKOUT_RATE / 4)

    cluster.install_api_certificate()
    for process in cluster.processes.values():
        run_program(environment.binary, "reload", "--pid", str(process.pid))
    cluster.start_proxy(environment.base_port + 90)
    browsers.append(Browser(environment, "proxy", f"http://127.0.0.1:{environment.base_port + 90}", cluster.read_token()))
    environment.start_process("bench", environment.binary, "bench", "--config", cluster.config, "--rate", str(CHECKOUT_RATE), "--duration", "6m",
                              "--skus", "1000", "--accounts", "5000")
    time.sleep(5)
    finish_step("api.pem")
    if not IS_CONTROL:
        zone = ["order-1", "order-2", "payment-1", "payment-2"]
        for name in zone:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        finish_step("pause of zone a")
        for name in zone:
            cluster.processes[name].send_signal(signal.SIGCONT)
        finish_step("return of zone a")
        cluster.require_command("fault", "partition", *zone)
        finish_step("partition of zone a", "Checkouts commit, but probes fail")
        cluster.require_command("fault", "heal")
        finish_step("end of the partition")
        for node_count in ("10", "5"):
            cluster.require_command("resize", "--order-nodes", node_count, "--payment-nodes", node_count)
            finish_step(f"resize to {node_count}")
        cluster.require_command("settings", "retired_group_retention=10s")
        time.sleep(20)
        finish_step("deletion")
    problems.extend(str(error) for browser in browsers for error in browser.script_errors)
    print(environment.read_log("bench")[-300:])
    return bool(problems), "\n".join(problems) or "the page was right at the end of each step"


run_case(check_page)
