import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createSecureServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";

import { payForHold, type Processor, reserveUnit, settleEvent } from "../example/shop.js";
import { type Checkout, consumeEvents, type FeedEvent, type Outcome } from "../src/index.js";
import { DevCluster, waitUntil } from "./cluster.js";

const cluster = new DevCluster();
before(() => cluster.waitUntilReady());
after(() => cluster.stop());

function createCart(sku: string, authorization: string, quantity = 1): Checkout {
  return { lines: [{ sku, quantity, unit_price: 100 }], payment: { authorization, amount: 100 * quantity } };
}

function requireValue<Value>(outcome: Outcome<Value>): Value {
  assert.ok(outcome.status === "committed", JSON.stringify(outcome));
  return outcome.value;
}

test("keys and names keep their special characters", async () => {
  const client = cluster.createClient("storefront");
  const [customer, key, sku] = ["zoë/1 ?#%", ' "cart\\81"/1 ', "tent 2/p"];
  await cluster.createSku({ sku, price: 100, stock: 1 });
  const order = requireValue(await client.checkOut(customer, key, createCart(sku, "first")));
  assert.deepEqual([order.customer_id, order.idempotency_key], [customer, key]);
  assert.deepEqual(await client.checkOut(customer, key, createCart(sku, "first")), { status: "committed", value: order, isReplayed: true });
  assert.deepEqual(await client.cancelKey(customer, key), { status: "committed", order_id: order.order_id });
  const decline = await client.checkOut(customer, "other", createCart(sku, "second"));
  assert.deepEqual(decline.status === "declined" && [decline.problem.code, decline.problem.sku], ["out_of_stock", sku]);
  await assert.rejects(client.checkOut(customer, key, createCart(sku, "third")), /422 idempotency_key_reused/);
});

test("a hold is released, and an order is refunded in part", async () => {
  const client = cluster.createClient("admin");
  await cluster.createSku({ sku: "held", price: 100, stock: 3 });
  const getStock = async () => (await client.getAvailability(["held", "absent"])).map((row) => row.max_stock);
  const cart = createCart("held", "card", 2);
  const hold = requireValue(await client.createHold("bob", "hold", { lines: cart.lines, ttl_seconds: 3600 }));
  assert.equal((await client.releaseHold(hold.hold_id)).status, "released");
  assert.deepEqual(await getStock(), [3]);
  const order = requireValue(await client.checkOut("bob", "cart", cart));
  const refund = requireValue(await client.refundOrder(order.order_id, "return", { amount: 100, lines: [{ sku: "held", quantity: 1 }], restock: true }));
  assert.deepEqual([refund.amount, (await client.getOrder(order.order_id)).refunded_amount, await getStock()], [100, 100, [2]]);
  assert.deepEqual((await client.getOrder(order.order_id)).refunded_lines, [{ sku: "held", quantity: 1 }]);
});

test("concurrent carts void no authorization that pays for an order", async () => {
  const client = cluster.createClient("storefront");
  await cluster.createSku({ sku: "contended", price: 100, stock: 8 });
  const voided = new Set<string>();
  const processor = {
    authorize: (key: string) => Promise.resolve(`auth/${key}`),
    voidAuthorization: (authorization: string) => Promise.resolve(void voided.add(authorization)),
  } as unknown as Processor;
  const carts = Array.from({ length: 8 }, async (_, index) => {
    // Two customers have the same four cart IDs. A release precedes cart 0's payment, and races with that of carts 1 and 2.
    const [customer, cartIndex] = [`payer-${index % 2}`, index >> 1];
    const hold = requireValue(await reserveUnit(client, customer, `cart-${cartIndex}`, "contended", 100));
    const release = cartIndex < 3 ? client.releaseHold(hold.hold_id) : undefined;
    if (cartIndex === 0) await release;
    const [outcomes] = await Promise.all([Promise.all([payForHold(client, processor, hold), payForHold(client, processor, hold)]), release]);
    return outcomes.flatMap((outcome) => (outcome.status === "committed" ? [outcome.value.payment?.authorization as string] : []));
  });
  const paid = new Set((await Promise.all(carts)).flat());
  assert.deepEqual([...paid].filter((authorization) => voided.has(authorization)), []);
  assert.ok(paid.size >= 2 && voided.size >= 2 && paid.size + voided.size === 8, `${paid.size} authorizations paid, and ${voided.size} were voided`);
});

test("a closing refund pays only what a partial one that a restore lost has left", async () => {
  const paid = [{ key: "lost", amount: 100 }];
  const processor = {
    listCaptures: () => Promise.resolve([{ key: "order", amount: 300 }]),
    listRefunds: () => Promise.resolve(paid),
    refund: (key: string, _: string, amount: number) => Promise.resolve(void paid.push({ key, amount })),
  };
  const event = { event_id: "closing", type: "order.refunded", order: { total: 300, payment: { authorization: "card" } }, refund: { amount: 300 } };
  await settleEvent(processor as unknown as Processor, event as FeedEvent);
  await settleEvent(processor as unknown as Processor, event as FeedEvent);
  assert.deepEqual(paid.slice(1), [{ key: "closing", amount: 200 }]);
});

test("an authorization is captured once although a restore has lost its order, and an unknown type moves nothing", async (t) => {
  const warn = t.mock.method(console, "warn", () => {});
  const captures: { key: string; amount: number }[] = [];
  const processor = { listCaptures: () => Promise.resolve(captures), capture: (key: string, _: string, amount: number) => Promise.resolve(void captures.push({ key, amount })) };
  const settle = (event_id: string, type: string) => settleEvent(processor as unknown as Processor, { event_id, type, order: { total: 300, payment: { authorization: "card" } } } as FeedEvent);
  await assert.rejects(settle("later", "order.later"), /unknown type/);
  for (const eventId of ["lost", "lost", "repeated"]) await settle(eventId, "order.committed");
  assert.deepEqual(captures, [{ key: "lost", amount: 300 }]);
  assert.equal(warn.mock.callCount(), 1);
});

test("a body that is too large is refused, and later calls succeed", async () => {
  const client = cluster.createClient("storefront", { endpoints: cluster.endpoints.slice(0, 1), attemptTimeoutMs: 20_000, retryTimeoutMs: 20_000 });
  await assert.rejects(client.getAvailability(["x".repeat(20_000_000)]), /413 request_too_large/);
  assert.deepEqual(await client.getAvailability(["absent"]), []);
});

test("api-bundle.pem verifies a node's certificate", async (t) => {
  const readConfigFile = (name: string) => readFileSync(join(cluster.configDirectory, name));
  const server = createSecureServer({ cert: readConfigFile("nodes/order-1/node.pem"), key: readConfigFile("nodes/order-1/node.key") }, (_, response) => response.end('{"data": []}'));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const options = { endpoints: [`https://127.0.0.1:${(server.address() as AddressInfo).port}`], attemptTimeoutMs: 20_000 };
  const client = cluster.createClient("storefront", { ...options, ca: readConfigFile("api-bundle.pem"), retryTimeoutMs: 20_000 });
  t.after(() => (client.close(), server.close()));
  assert.deepEqual(await client.getAvailability(["absent"]), []);
  await assert.rejects(cluster.createClient("storefront", { ...options, ca: readConfigFile("nodes/order-2/node.pem"), retryTimeoutMs: 1000 }).getAvailability(["absent"]));
});

test("each checkout commits once, and reaches one partition once, while leaders are killed and paused", async () => {
  const client = cluster.createClient("storefront");
  await cluster.createSku({ sku: "busy", price: 100, stock: 1_000_000 });
  const [committedIds, consumedIds, controller] = [[] as string[], [] as string[], new AbortController()];
  const consumers = [0, 1].map((index) =>
    consumeEvents(cluster.createClient("events"), {
      partition: { index, count: 2 },
      signal: controller.signal,
      handlePage: (events) => void consumedIds.push(...events.filter((event) => event.order.lines[0]?.sku === "busy").map((event) => event.order_id)),
    }),
  );
  let isRunning = true;
  const shoppers = Array.from({ length: 8 }, async (_, shopper) => {
    const ids: string[] = [];
    while (isRunning) {
      ids.push(requireValue(await client.checkOut(`shopper-${shopper}`, `cart-${ids.length}`, createCart("busy", `card-${ids.length}`))).order_id);
      committedIds.push(ids.at(-1) as string);
    }
    const listedIds: string[] = [];
    for await (const order of client.listOrders(`shopper-${shopper}`)) listedIds.push(order.order_id);
    assert.deepEqual(listedIds, ids);
  });
  try {
    for (const fault of [["heal"], ["kill", "leader:order-0"], ["pause", "leader:payment-0"]]) {
      await cluster.runCommand("fault", ...fault);
      const expectedCount = committedIds.length + 300;
      await waitUntil("checkouts continue", () => committedIds.length >= expectedCount);
    }
    isRunning = false;
    await Promise.all(shoppers);
    await waitUntil("the consumers have every order", () => consumedIds.length >= committedIds.length);
  } finally {
    isRunning = false;
    controller.abort();
    await cluster.runCommand("fault", "restart", "all");
  }
  await Promise.all(consumers);
  assert.deepEqual(consumedIds.sort(), committedIds.sort());
  await cluster.waitUntilReady();
});

test("the example storefront sells a unit at the sale's price, and captures it", async (t) => {
  const formatTime = (offsetHours: number) => new Date(Date.now() + offsetHours * 3_600_000).toISOString();
  await cluster.createSku({ sku: "<tent>", price: 12900, stock: 1, on_sale: false, sale: { price: 9900, starts_at: formatTime(-1), ends_at: formatTime(1) } });
  const program = fileURLToPath(new URL("../example/storefront.js", import.meta.url));
  const storefront = spawn(process.execPath, [program, cluster.configDirectory, cluster.endpoints[0] as string, "0", "<tent>"], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => storefront.kill());
  let output = "";
  storefront.stdout.on("data", (chunk) => (output += chunk));
  await waitUntil("the storefront listens", () => output.includes("\n"));
  const url = /http:\S+/.exec(output)?.[0] as string;
  const submitForm = async (page: string) => {
    const body = new URLSearchParams();
    for (const [, name = "", value = ""] of page.matchAll(/name="(\w+)" value="([^"]*)"/g)) body.set(name, value.replace(/&#(\d+);/g, (_, code) => String.fromCharCode(Number(code))));
    return (await fetch(new URL(/action="([^"]*)"/.exec(page)?.[1] ?? "", url), { method: "POST", body })).text();
  };
  const [firstPage, secondPage] = [await (await fetch(url)).text(), await (await fetch(url)).text()];
  assert.match(firstPage, /&#60;tent&#62;.*Reserve for 99\.00/);
  const holdPage = await submitForm(firstPage);
  assert.match(await submitForm(secondPage), /Declined: out_of_stock/);
  const orderPage = await submitForm(holdPage);
  assert.match(orderPage, /is confirmed/);
  assert.equal(await submitForm(holdPage), orderPage);
  await waitUntil("the worker captures the payment", () => output.includes("capture 9900"));
});
