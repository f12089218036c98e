// For 6 s, 40 shoppers check out with new keys, reuse each key for another cart, and read a missing order: MODULE TOKEN CA_FILE URL.
// It prints the number of each result as JSON.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [modulePath, token, caPath, url] = process.argv.slice(2);
const { Client } = await import(modulePath);
const client = new Client({ endpoints: [url], token, ca: readFileSync(caPath), attemptTimeoutMs: 20_000 }); // No attempt times out.
const counts = {};
const checkOut = (key, quantity) => client.checkOut(key, key, { lines: [{ sku: "TENT", quantity, unit_price: 100 }], payment: { authorization: key, amount: 200 } });

async function countResult(operation, call) {
  const result = `${operation}: ${await call.then(({ isReplayed }) => `isReplayed ${isReplayed}`, (error) => error.problem?.code ?? String(error))}`;
  counts[result] = (counts[result] ?? 0) + 1;
}

async function runShopper(endTime) {
  while (performance.now() < endTime) {
    const key = randomUUID();
    await countResult("new key", checkOut(key, 1));
    await countResult("reused key", checkOut(key, 2));
    await countResult("missing order", client.getOrder("12345"));
    await sleep(Number(process.env.PAUSE_MS ?? 4) * Math.random());
  }
}

await Promise.all(Array.from({ length: 40 }, () => runShopper(performance.now() + 6000)));
console.log(JSON.stringify(counts));
