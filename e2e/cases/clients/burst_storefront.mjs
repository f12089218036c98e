// Sends steady calls and bursts, some aborted and some large, until its input ends: MODULE TOKEN CA_FILE URL...
// It then checks the keys against the feed, and must exit by itself. Each broken promise is a line with VIOLATION.
import { randomUUID } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [modulePath, token, caPath, ...endpoints] = process.argv.slice(2);
const { Client, OutcomeUnknownError, consumeEvents } = await import(modulePath);
const client = new Client({ endpoints, token, ca: readFileSync(caPath) });
const prefix = randomUUID().slice(0, 8), burstSize = Number(process.env.BURST_SIZE ?? 1500);
const logLine = (...words) => console.log(new Date().toISOString().slice(11, 19), ...words);
const pendingCalls = new Map(), orderIds = new Map(), eventOrderIds = new Map();
let callCount = 0, maxLatencyMs = 0, isRunning = true;

async function buyUnit() {
  const key = `${prefix}-${callCount++}`, lineCount = Math.random() < 0.02 ? 100 : 1;
  const cart = { lines: Array(lineCount).fill({ sku: "TENT", quantity: 1, unit_price: 100 }), payment: { authorization: key, amount: 10000 } };
  if (lineCount > 1) cart.metadata = { note: "\u0001".repeat(2000) };
  const signal = Math.random() < 0.1 ? AbortSignal.timeout(Math.floor(Math.random() ** 3 * 1500)) : undefined;
  const startTime = performance.now();
  pendingCalls.set(key, startTime);
  try {
    const outcome = await client.checkOut(key, key, cart, { signal });
    if (outcome.value?.idempotency_key !== key) logLine("VIOLATION", key, JSON.stringify(outcome).slice(0, 200));
    orderIds.set(key, outcome.value?.order_id);
  } catch (error) {
    if (!(error instanceof OutcomeUnknownError) || !signal?.aborted) logLine("VIOLATION", key, lineCount, String(error));
    pendingCalls.set(key, performance.now());
    await client.cancelKey(key, key).then(({ order_id }) => orderIds.set(key, order_id), (cancelError) => logLine("VIOLATION cancel", key, String(cancelError)));
  }
  maxLatencyMs = Math.max(maxLatencyMs, performance.now() - startTime);
  pendingCalls.delete(key);
}

const feedController = new AbortController();
const consumer = consumeEvents(client, {
  signal: feedController.signal,
  reportError: (error) => logLine("feed", String(error)),
  handlePage(events) {
    for (const { order } of events.filter((event) => event.order.customer_id.startsWith(prefix))) {
      if (eventOrderIds.has(order.idempotency_key)) logLine("VIOLATION repeated event", order.idempotency_key);
      eventOrderIds.set(order.idempotency_key, order.order_id);
    }
  },
});
const reportTimer = setInterval(() => {
  for (const [key, startTime] of pendingCalls) if (performance.now() - startTime > 35_000 && pendingCalls.delete(key)) logLine("VIOLATION no result", key);
  const descriptorCount = readdirSync("/proc/self/fd").length;
  logLine(`pending ${pendingCalls.size}, longest ${Math.round(maxLatencyMs)} ms, ${descriptorCount} descriptors, ${process.memoryUsage.rss() >> 20} MiB`);
  maxLatencyMs = 0;
}, 5000);
process.stdin.on("end", () => (isRunning = false)).resume();
while (isRunning) {
  for (let count = Math.random() < 0.01 && pendingCalls.size < burstSize ? burstSize : 3; count > 0; count--) void buyUnit();
  await sleep(50);
}
while (pendingCalls.size > 0) await sleep(100);
await sleep(4000);
feedController.abort();
await consumer;
for (const [key, orderId] of orderIds) if (eventOrderIds.get(key) !== orderId) logLine("VIOLATION feed", key, orderId, eventOrderIds.get(key));
clearInterval(reportTimer);
client.close();
logLine(`finished ${orderIds.size} keys with ${eventOrderIds.size} orders`);
