"""Just after the order leader's process has started, carts that are sent after a sale's start get a stored not_on_sale (P6, P41).

A sale of another SKU starts every 5 ms, and each cart buys the SKU whose sale has started last. TARGET (database:order) selects the nodes
that restart 20 times, FAULT_FLAGS has further flags of `fault restart`, and ZONE_RTT (2ms) is the round trip between zones. CPU_PERCENT slows order-1.
The race is rare, and likeliest on one or two cores. --control restarts nothing.
"""
import datetime
import os
import random
import subprocess
import threading
import time

from case_library import PRICE, build_card_cart, generate_key, require_true, run_case

SALE_INTERVAL_MS, SKU_COUNT, RESTART_COUNT, BUYER_COUNT = 5, 10000, 20, 8


def format_time(milliseconds):
    return datetime.datetime.fromtimestamp(milliseconds / 1000, datetime.UTC).isoformat(timespec="milliseconds")


def find_violations(cluster, is_control):
    cluster.start_nodes("--zone-rtt", os.environ.get("ZONE_RTT", "2ms"), "--gateway-nodes", "1", "--order-groups", "3")
    first_start_ms, is_stopped, answers, restart_times, lags = int(time.time() + 2) * 1000, threading.Event(), [], [], []
    skus = [{"sku": f"sku-{index}", "price": 2 * PRICE, "stock": 10**6, "on_sale": False,
             "sale": {"price": PRICE, "starts_at": format_time(first_start_ms + index * SALE_INTERVAL_MS), "ends_at": format_time(first_start_ms + 10**7)}}
            for index in range(SKU_COUNT)]
    cluster.send_request("POST", "/v1/skus", {"skus": skus}).require_status(200)
    time.sleep(max(first_start_ms / 1000 + 0.1 - time.time(), 0))

    def send_carts():
        while not is_stopped.wait(random.random() * 0.02):
            sent_ms = time.time() * 1000
            index, path, key = min(int(sent_ms - first_start_ms - 1) // SALE_INTERVAL_MS, SKU_COUNT - 1), f"/v1/customers/{generate_key()}/checkouts", generate_key()
            response = cluster.send_once("POST", path, build_card_cart(f"sku-{index}"), key, node=f"order-{random.randint(1, 5)}", timeout=2)
            answers.append((response.status, response.body.get("code"), sent_ms, sent_ms - first_start_ms - index * SALE_INTERVAL_MS, f"{path}/{key}"))
            if response.status == 201:
                lags.append(sent_ms - 1000 * datetime.datetime.fromisoformat(response.body["created_at"]).timestamp())

    def inject_fault(*arguments):
        subprocess.run([cluster.binary, "fault", "--config", cluster.config_directory, *arguments], check=True, capture_output=True)

    if cpu_percent := os.environ.get("CPU_PERCENT"):
        inject_fault("slow", "order-1", "--cpu", cpu_percent)
    buyers = [cluster.executor.submit(send_carts) for _ in range(BUYER_COUNT)]
    try:
        for _ in range(RESTART_COUNT):
            if not is_control:
                inject_fault("restart", os.environ.get("TARGET", "database:order"), *os.environ.get("FAULT_FLAGS", "").split())
            restart_times.append(time.time() * 1000)
            time.sleep(1.5)
    finally:
        is_stopped.set()
    for buyer in buyers:
        buyer.result()
    commit_count, declines = sum(answer[0] == 201 for answer in answers), [answer for answer in answers if answer[0] == 409]
    require_true(commit_count > 100, f"only {commit_count} carts have committed")
    print(f"{commit_count} commits, {len(declines)} declines; created_at precedes its request by up to {max(lags):.0f} ms")
    if not declines:
        return []
    stored_codes = {cluster.get_body(answer[4]).get("code") for answer in declines}
    nearest = [min(restart_times, key=lambda restarted_ms: abs(answer[2] - restarted_ms)) for answer in declines]
    restart_delay_ms = max(answer[2] - start for answer, start in zip(declines, nearest))
    return [f"{len(declines)} carts have the stored decline {stored_codes}, after {len(set(nearest))} of {RESTART_COUNT} restarts. They were sent up to "
            f"{max(answer[3] for answer in declines):.0f} ms after starts_at, and up to {restart_delay_ms:.0f} ms after a restart"]


if __name__ == "__main__":
    run_case(find_violations)
