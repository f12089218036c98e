import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { ApiError, Client, type ClientOptions, OutcomeUnknownError } from "../src/index.js";

type Answer = number | "reset" | "silence" | "truncation";
const cart = { lines: [{ sku: "a", quantity: 1, unit_price: 1 }] };

/** Starts a server that gives the answers in turn, and then repeats the last. */
async function startMock(t: TestContext, answers: Answer[], options?: Partial<ClientOptions>) {
  const keys: unknown[] = [];
  const server = http2.createServer().on("stream", (stream, headers) => {
    const answer = answers[Math.min(keys.push(headers["idempotency-key"]), answers.length) - 1];
    stream.on("error", () => {}).resume();
    if (answer === "reset") stream.close(http2.constants.NGHTTP2_INTERNAL_ERROR);
    if (answer === "reset" || answer === "silence") return;
    stream.respond({ ":status": answer === "truncation" ? 201 : answer });
    stream.end(answer === "truncation" ? '{"order_id' : answer === 502 ? "<html>" : JSON.stringify({ status: answer, code: "code", detail: "detail" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "token", attemptTimeoutMs: 60_000, ...options });
  t.after(() => (client.close(), server.close()));
  return { client, keys };
}

test("every transient failure is retried with the same key", async (t) => {
  const { client, keys } = await startMock(t, ["reset", 429, 502, "truncation", 503, 201]);
  assert.equal((await client.checkOut("alice", "cart/1", cart)).status, "committed");
  assert.deepEqual(keys, Array(6).fill('"cart/1"'));
});

test("a timeout is retried, and a decline is a result", async (t) => {
  const { client } = await startMock(t, ["silence", 409], { attemptTimeoutMs: 200 });
  assert.equal((await client.checkOut("alice", "k", cart)).status, "declined");
});

for (const [answers, expected] of [[[401], ApiError], [[503, 401], OutcomeUnknownError], [[503, 422], ApiError], [[503], OutcomeUnknownError]] as const) {
  test(`the answers ${answers.join(", ")} give ${expected.name}`, async (t) => {
    const { client } = await startMock(t, [...answers], { retryTimeoutMs: 3000 });
    await assert.rejects(client.checkOut("alice", "k", cart), expected);
  });
}

test("an aborted write has an unknown outcome, and an aborted read has the signal's reason", async (t) => {
  const { client } = await startMock(t, ["silence"]);
  await assert.rejects(client.checkOut("alice", "k", cart, { signal: AbortSignal.timeout(50) }), OutcomeUnknownError);
  await assert.rejects(client.getOrder("order", { signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
});

test("invalid arguments send nothing", async (t) => {
  const { client, keys } = await startMock(t, [201]);
  for (const key of ["", "ключ", "a\nb", undefined]) await assert.rejects(client.checkOut("alice", key as string, cart), /key is/);
  assert.deepEqual(keys, []);
  for (const endpoints of [[], ["localhost:7101"], ["http://localhost/v1"]]) assert.throws(() => new Client({ endpoints, token: "token" }), /endpoints is/);
});
