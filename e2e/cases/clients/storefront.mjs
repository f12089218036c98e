// Starts five checkouts per second for at most five minutes, and prints one line for each: MODULE TOKEN CA_FILE URL...
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

const [modulePath, token, caPath, ...endpoints] = process.argv.slice(2);
const { Client } = await import(modulePath);
const client = new Client({ endpoints, token, ca: readFileSync(caPath), retryTimeoutMs: 5000 });
setTimeout(() => process.exit(0), 300_000);
setInterval(() => {
  const key = randomUUID();
  client.checkOut(key, key, { lines: [{ sku: "TENT", quantity: 1, unit_price: 100 }], payment: { authorization: key, amount: 100 } }).then(
    (outcome) => console.log(outcome.status),
    (error) => console.log("failed", String(error).replaceAll("\n", " ")),
  );
}, 200);
