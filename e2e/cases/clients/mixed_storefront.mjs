// Starts RATE checkouts per second for at most two minutes, and prints one line for each call: MODULE TOKEN URL RATE EXTRA.
// EXTRA adds one call per second: `order` reads a mistyped order ID, and `replay` repeats the first checkout.
import { randomUUID } from "node:crypto";

const [modulePath, token, url, rate, extra] = process.argv.slice(2);
const { Client } = await import(modulePath);
const client = new Client({ endpoints: [url], token, retryTimeoutMs: 5000 });
const checkOut = (key) => client.checkOut(key, key, { lines: [{ sku: "TENT", quantity: 1, unit_price: 100 }], payment: { authorization: key, amount: 100 } });
const printResult = (operation, call) => call.then(() => console.log(operation, "ok"), (error) => console.log(operation, "failed:", String(error)));
setTimeout(() => process.exit(0), 120_000);
setInterval(() => {
  for (let i = 0; i < rate / 10; i++) printResult("checkout", checkOut(randomUUID()));
}, 100);
if (extra !== "none") setInterval(() => printResult(extra, extra === "order" ? client.getOrder("12345") : checkOut("first")), 1000);
