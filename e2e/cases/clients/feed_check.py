"""Places orders and reads the feed at random nodes, with timely and lagging consumers, until standard input ends: TOKEN CA_FILE URL...

It prints VIOLATION for a repeated, reordered or missing event, a refused cursor, or an empty page without has_more before an acknowledged order.
"""
import http.client
import json
import random
import ssl
import sys
import threading
import time
import zlib
from typing import Any

TOKEN, CA_PATH, *URLS = sys.argv[1:]
CONTEXT = ssl.create_default_context(cafile=CA_PATH)
CONTEXT.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
# acknowledged has (customer, sequence number) in the order of the responses.
acknowledged: list[tuple[str, int]] = []
stop_event, end_event, thread_state = threading.Event(), threading.Event(), threading.local()


def print_line(text: str) -> None:
    print(time.strftime("%T"), text, flush=True)


def send_request(method: str, path: str, body: object = None, key: str = "") -> tuple[int, Any]:
    """Repeats the request at random nodes until its status is final."""
    while True:
        address = random.choice(URLS).partition("://")[2]
        connection = vars(thread_state).setdefault(address, http.client.HTTPSConnection(address, timeout=3, context=CONTEXT))
        try:
            connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {TOKEN}", **({"Idempotency-Key": key} if key else {})})
            response = connection.getresponse()
            content = json.loads(response.read())
            if response.status < 429:
                return response.status, content
        except (OSError, http.client.HTTPException):
            connection.close()
        time.sleep(0.02)


def place_orders(index: int) -> None:
    counts: dict[str, int] = {}
    while not stop_event.wait(0.1):
        customer = f"customer-{index}-{random.randrange(30)}"
        number = counts[customer] = counts.get(customer, 0) + 1
        body = {"lines": [{"sku": "TENT", "quantity": 1, "unit_price": 100}], "payment": {"authorization": str(number), "amount": 100}}
        if (result := send_request("POST", f"/v1/customers/{customer}/checkouts", body, str(number)))[0] != 201:
            print_line(f"VIOLATION {customer}: {result}")
        acknowledged.append((customer, number))


def read_feed(index: int, count: int, query: str, pause_seconds: float) -> None:
    name, cursor, checked_count, last_numbers = f"{index}/{count}&{query}", "", 0, dict[str, int]()
    while True:
        is_last, acknowledged_count = end_event.is_set(), len(acknowledged)
        status, page = send_request("GET", f"/v1/events?partition={index}/{count}&{'limit=1000' if is_last else query}" + (cursor and f"&cursor={cursor}"))
        if status != 200:
            print_line(f"VIOLATION {name}: {page}")
            return
        cursor = page["next_cursor"]
        for event in page["data"]:
            customer, number = event["order"]["customer_id"], int(event["order"]["payment"]["authorization"])
            if number != last_numbers.get(customer, 0) + 1:
                print_line(f"VIOLATION {name}: {customer} has order {number} after {last_numbers.get(customer)}")
            last_numbers[customer] = number
        if not page["data"] and not page.get("has_more"):
            for customer, number in acknowledged[checked_count:acknowledged_count]:
                slot = zlib.crc32(customer.encode()) % SLOT_COUNT
                if index * SLOT_COUNT // count < slot < (index + 1) * SLOT_COUNT // count - 1 and last_numbers.get(customer, 0) < number:
                    print_line(f"VIOLATION {name}: caught up without order {number} of {customer}")
            checked_count = acknowledged_count
            if is_last:
                return
        end_event.wait(pause_seconds)


SLOT_COUNT = send_request("GET", "/v1/routing")[1]["slot_count"]
writers = [threading.Thread(target=place_orders, args=(index,), daemon=True) for index in range(4)]
variants = [(1, "limit=100", 0.05), (1, "limit=3", 0.5), (1, "limit=1", 2), (3, "limit=2&wait=1", 0.5), (7, "limit=5&wait=1", 0.1)]
consumers = [threading.Thread(target=read_feed, args=(index, count, query, pause), daemon=True) for count, query, pause in variants for index in range(count)]
for thread in writers + consumers:
    thread.start()
sys.stdin.read()
for event, threads in ((stop_event, writers), (end_event, consumers)):
    event.set()
    for thread in threads:
        thread.join()
print_line(f"checked {len(acknowledged)} orders")
