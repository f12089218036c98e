// Shops through several TypeScript clients until standard input ends, and checks each result, the feed and the stock.
// Arguments: TOKEN CA_FILE JSON, where JSON maps a client's name to [MODULE, URL...]. It prints VIOLATION for a wrong result and FAILURE for an error.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [token, caPath, description] = process.argv.slice(2);
const initialStock = 1_000_000;
const printLine = (...words) => console.log(new Date().toISOString().slice(11, 23), ...words);
const reportViolation = (isValid, ...words) => isValid || printLine("VIOLATION", JSON.stringify(words));
setTimeout(() => process.exit(3), 1_200_000).unref();
let isStopping = false;
process.stdin.on("end", () => (isStopping = true)).resume();

async function repeatCall(name, operation, call) {
  for (;;) {
    const startTime = performance.now();
    const result = await call().catch((error) => error);
    const latencyMs = Math.round(performance.now() - startTime);
    if (latencyMs > 3000) printLine("SLOW", name, operation, latencyMs);
    if (!(result instanceof Error)) return result;
    printLine("FAILURE", name, operation, latencyMs, String(result));
    reportViolation(!result.problem || result.problem.status >= 429, name, operation, String(result));
    await sleep(1000);
  }
}

const expectedEvents = new Map();

async function runShopper(name, client) {
  for (let index = 0; !isStopping; index++, await sleep(50)) {
    const customer = `${name}/${index}`;
    const lines = [{ sku: name, quantity: 2, unit_price: 100 }];
    const [row] = await repeatCall(name, "lookup", () => client.getAvailability([name]));
    reportViolation(row.min_stock <= initialStock - index && initialStock - index <= row.max_stock, customer, row);
    const hold = await repeatCall(name, "hold", () => client.createHold(customer, "hold", { lines, ttl_seconds: 3600 }));
    const checkout = { lines, hold_id: hold.value.hold_id, payment: { authorization: customer, amount: 200 } };
    const order = await repeatCall(name, "checkout", () => client.checkOut(customer, "pay", checkout));
    reportViolation(order.value?.customer_id === customer, customer, order);
    const orderId = order.value.order_id;
    expectedEvents.set(orderId, "order.committed order.partially_refunded ");
    const refund = await repeatCall(name, "refund", () => client.refundOrder(orderId, "refund", { amount: 100, lines: [{ sku: name, quantity: 1 }], restock: true }));
    reportViolation(refund.value?.amount === 100, customer, refund);
    const key = await repeatCall(name, "cancel", () => client.cancelKey(customer, "pay"));
    reportViolation(key.order_id === orderId, customer, key);
    const released = await repeatCall(name, "release", () => client.releaseHold(hold.value.hold_id));
    reportViolation(released.status === "used", customer, released);
    const orders = await repeatCall(name, "list", async () => {
      const listed = [];
      for await (const item of client.listOrders(customer)) listed.push(item);
      return listed;
    });
    reportViolation(orders.length === 1 && orders[0].refunded_amount === 100, customer, orders);
  }
}

// With IS_MOVE set, an invalidated cursor restarts the feed, and the events that were delivered before are skipped.
async function runConsumer(name, consume, types) {
  for (const deliveredIds = new Set(); !consumerController.signal.aborted; ) {
    const skippedIds = new Set(deliveredIds);
    const handlePage = (events) => {
      for (const { event_id: eventId, order_id: orderId, type } of events) {
        if (!skippedIds.delete(eventId)) types.set(orderId, `${types.get(orderId) ?? ""}${type} `);
        deliveredIds.add(eventId);
      }
    };
    await consume({ signal: consumerController.signal, handlePage, reportError: (error) => printLine("FAILURE", name, "feed", String(error)) }).catch((error) => {
      printLine(process.env.IS_MOVE && error.problem?.code === "cursor_invalidated" ? "RESTART" : "VIOLATION", name, "feed", String(error));
      return sleep(1000);
    });
  }
}

const shoppers = [], consumers = [], feeds = new Map(), consumerController = new AbortController();
for (const [name, [modulePath, ...endpoints]] of Object.entries(JSON.parse(description))) {
  const { Client, consumeEvents } = await import(modulePath);
  const client = new Client({ endpoints, token, ca: readFileSync(caPath) });
  shoppers.push(runShopper(`${name}-0`, client), runShopper(`${name}-1`, client));
  const types = new Map();
  feeds.set(name, types);
  for (let index = 0, count = feeds.size % 3 + 1; index < count; index++) consumers.push(runConsumer(name, (options) => consumeEvents(client, { partition: { index, count }, ...options }), types));
}
await Promise.all(shoppers);
await sleep(15_000);
consumerController.abort();
await Promise.all(consumers);
for (const [name, types] of feeds) {
  const wrong = [...expectedEvents].filter(([orderId, expected]) => types.get(orderId) !== expected);
  reportViolation(types.size === expectedEvents.size && wrong.length === 0, name, types.size, wrong.length, wrong.slice(0, 3).map(([orderId]) => [orderId, types.get(orderId)]));
}
printLine(`checked ${expectedEvents.size} orders`);
