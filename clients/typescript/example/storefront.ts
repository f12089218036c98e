// A storefront for trying a sale on a dev cluster: node dist/example/storefront.js CONFIG_DIRECTORY NODE_URL PORT SKU...
// It has no login: each page load is a new shopper. Its card processor only prints what a real one would do.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";

import { ApiError, Client, consumeEvents, OutcomeUnknownError } from "../src/index.js";
import { getCurrentPrice, payForHold, type Processor, reserveUnit, settleEvent } from "./shop.js";

const [configDirectory, nodeUrl, port, ...skus] = process.argv.slice(2);
if (!configDirectory || !nodeUrl || !port || skus.length === 0) {
  console.error("usage: storefront.js CONFIG_DIRECTORY NODE_URL PORT SKU...");
  process.exit(2);
}
const createClient = (role: string) => new Client({ endpoints: [nodeUrl], token: readFileSync(`${configDirectory}/${role}.token`, "utf8") });
const client = createClient("storefront");

const printCall = (...words: unknown[]) => Promise.resolve(console.log(...words));
const movements = new Map<string, { key: string; amount: number }[]>();
const listMovements = (action: string, authorization: string) => Promise.resolve(movements.get(`${action} ${authorization}`) ?? []);
async function moveMoney(action: string, key: string, authorization: string, amount: number): Promise<void> {
  movements.set(`${action} ${authorization}`, [...(await listMovements(action, authorization)), { key, amount }]);
  await printCall(action, amount, authorization, key);
}
const processor: Processor = {
  authorize: (key) => Promise.resolve(`auth/${key}`),
  voidAuthorization: (authorization) => printCall("void", authorization),
  capture: (key, authorization, amount) => moveMoney("capture", key, authorization, amount),
  refund: (key, authorization, amount) => moveMoney("refund", key, authorization, amount),
  listCaptures: (authorization) => listMovements("capture", authorization),
  listRefunds: (authorization) => listMovements("refund", authorization),
};

const escapeHtml = (value: string | number) => String(value).replace(/[&<>"']/g, (character) => `&#${character.charCodeAt(0)};`);

function renderForm(action: string, label: string, fields: Record<string, string | number>): string {
  const inputs = Object.entries(fields).map(([name, value]) => `<input type="hidden" name="${escapeHtml(name)}" value="${escapeHtml(value)}">`);
  return `<form method="post" action="${escapeHtml(action)}">${inputs.join("")}<button>${escapeHtml(label)}</button></form>`;
}

async function renderProducts(): Promise<string> {
  const customer = randomUUID();
  const rows = (await client.getAvailability(skus)).map((product) => {
    const price = getCurrentPrice(product);
    const heading = `<h2>${escapeHtml(product.sku)}</h2>`;
    if (price === undefined) return `${heading}Not on sale.`;
    if (product.max_stock === 0) return `${heading}Sold out, or in other carts.`;
    return heading + renderForm("/reserve", `Reserve for ${(price / 100).toFixed(2)}`, { customer, attempt: randomUUID(), sku: product.sku, price });
  });
  return rows.join("");
}

async function renderPage(path: string, form: URLSearchParams): Promise<string> {
  const getField = (name: string) => form.get(name) ?? "";
  const renderDecline = (code: string) => `Declined: ${escapeHtml(code)}. <a href="/">Back</a>`;
  try {
    if (path === "/reserve") {
      const hold = await reserveUnit(client, getField("customer"), getField("attempt"), getField("sku"), Number(getField("price")));
      if (hold.status === "declined") return renderDecline(hold.problem.code);
      return `Yours until ${escapeHtml(hold.value.expires_at)}.${renderForm("/pay", "Pay", { hold: hold.value.hold_id })}`;
    }
    if (path === "/pay") {
      const order = await payForHold(client, processor, await client.getHold(getField("hold")));
      return order.status === "declined" ? renderDecline(order.problem.code) : `Order ${escapeHtml(order.value.order_id)} is confirmed.`;
    }
    return await renderProducts();
  } catch (error) {
    if (!(error instanceof OutcomeUnknownError)) throw error;
    return `This is not confirmed yet.${renderForm(path, "Check again", Object.fromEntries(form))}`;
  }
}

const server = createServer((request, response) => {
  text(request)
    .then((body) => renderPage(request.url ?? "/", new URLSearchParams(body)))
    .then((page) => response.setHeader("content-type", "text/html; charset=utf-8").end(`<!doctype html><title>Flash sale</title>${page}`))
    .catch((error: unknown) => response.writeHead(error instanceof ApiError ? error.problem.status : 503, { "content-type": "text/plain" }).end(String(error)));
});
server.listen(Number(port), "127.0.0.1", () => console.log(`The storefront is at http://127.0.0.1:${(server.address() as AddressInfo).port}/`));

// A real worker stores the cursor. This one starts from the beginning, which the processor's keys make harmless.
await consumeEvents(createClient("events"), {
  reportError: console.error,
  async handlePage(events) {
    for (const event of events) await settleEvent(processor, event);
  },
});
