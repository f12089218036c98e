import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import dns from "node:dns";
import http2 from "node:http2";
import { type AddressInfo, connect, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { test, type TestContext } from "node:test";

import { Endpoint } from "../src/endpoint.js";
import { ApiError, Client, type ClientOptions, OutcomeUnknownError } from "../src/index.js";

type Answer = number | "reset" | "silence" | "truncation" | { status: number; body: string };
const cart = { lines: [{ sku: "a", quantity: 1, unit_price: 1 }] };

/** Starts a server that gives the answers in turn, and then repeats the last. */
async function startMock(t: TestContext, answers: Answer[], options?: Partial<ClientOptions>) {
  const keys: unknown[] = [];
  const server = http2.createServer().on("stream", (stream, headers) => {
    const answer = answers[Math.min(keys.push(headers["idempotency-key"]), answers.length) - 1];
    stream.on("error", () => {}).resume();
    if (answer === "reset") stream.close(http2.constants.NGHTTP2_INTERNAL_ERROR);
    if (answer === "reset" || answer === "silence") return;
    if (typeof answer === "object") return void (stream.respond({ ":status": answer.status }), stream.end(answer.body));
    stream.respond({ ":status": answer === "truncation" ? 201 : answer });
    stream.end(answer === "truncation" ? '{"order_id' : answer === 502 ? "<html>" : JSON.stringify({ status: answer, code: "code", detail: "detail" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "token", attemptTimeoutMs: 60_000, ...options });
  t.after(() => (client.close(), server.close()));
  return { client, keys, server };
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
  await assert.rejects(client.checkOut("alice", "k", cart, { signal: AbortSignal.abort() }), OutcomeUnknownError);
  await assert.rejects(client.getOrder("order", { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("invalid arguments send nothing", async (t) => {
  const { client, keys } = await startMock(t, [201]);
  for (const key of ["", "ключ", "a\nb", undefined]) await assert.rejects(client.checkOut("alice", key as string, cart), /key is/);
  for (const name of [undefined, null, {}, "\ud800"] as string[]) {
    await assert.rejects(client.checkOut(name, "k", cart), /customerId is/);
    await assert.rejects(client.cancelKey("alice", name), /key is/);
  }
  assert.deepEqual(keys, []);
  assert.throws(() => new Client({ endpoints: ["http://127.0.0.1"], token: "first\nsecond" }), /token must/);
  for (const endpoints of [[], ["localhost:7101"], ["http://localhost/v1"]]) assert.throws(() => new Client({ endpoints, token: "token" }), /endpoints is/);
});

test("a proxy's JSON is no decline, and keeps its status", async (t) => {
  const writer = await startMock(t, [{ status: 409, body: "{}" }, { status: 502, body: "null" }, 201]);
  assert.equal((await writer.client.checkOut("alice", "k", cart)).status, "committed");
  const { client } = await startMock(t, [{ status: 502, body: '{"message": "Bad Gateway"}' }], { retryTimeoutMs: 1000 });
  // consumeEvents tells an outage from a refusal by this status.
  await assert.rejects(client.getEvents(), /502 invalid_response.*Bad Gateway/);
});

test("a body is kept whose first chunk is emitted before the headers", async (t) => {
  const { client, keys } = await startMock(t, [{ status: 201, body: '{"order_id": "order"}' }], { retryTimeoutMs: 5000 });
  const connect = http2.connect;
  t.mock.method(http2, "connect", (...parameters: Parameters<typeof connect>) => {
    const session = connect(...parameters);
    const request = session.request.bind(session);
    session.request = (...requestParameters) => {
      const stream = request(...requestParameters);
      const emit = stream.emit.bind(stream) as (...event: unknown[]) => boolean;
      stream.emit = (...event: unknown[]) => (event[0] === "response" ? Boolean(stream.once("data", () => emit(...event))) : emit(...event));
      return stream;
    };
    return session;
  });
  assert.deepEqual(await client.checkOut("alice", "k", cart), { status: "committed", value: { order_id: "order" }, isReplayed: false });
  assert.equal(keys.length, 1);
});

test("an empty lookup sends no request", async (t) => {
  const { client, keys } = await startMock(t, [{ status: 200, body: '{"data": []}' }]);
  assert.deepEqual([await client.getAvailability([]), keys], [[], []]);
});

test("a connection without stream IDs is replaced", async (t) => {
  const connectMock = t.mock.method(http2, "connect");
  const { client } = await startMock(t, [201], { retryTimeoutMs: 5000 });
  await client.checkOut("alice", "k", cart);
  (connectMock.mock.calls[0]?.result as unknown as { setNextStreamID(id: number): void }).setNextStreamID(2 ** 31 - 1);
  for (let i = 0; i < 3; i++) await client.checkOut("alice", "k", cart);
  assert.equal(connectMock.mock.callCount(), 2);
});

test("a response that keeps arriving outlasts the longest timeout, and has a window for a whole page", async (t) => {
  const { client, server } = await startMock(t, ["silence"], { attemptTimeoutMs: 200, retryTimeoutMs: 20_000 });
  let windowBytes = 0;
  server.on("stream", (stream) => {
    stream.respond({ ":status": 200 });
    void (async () => {
      for (let i = 0; i < 200 && stream.writable; i++) await sleep(10, stream.write(" "));
      windowBytes = Math.min(stream.session?.remoteSettings.initialWindowSize ?? 0, stream.session?.state.remoteWindowSize ?? 0);
      if (stream.writable) stream.end('{"order_id": "order"}');
    })();
  });
  assert.equal((await client.getOrder("order")).order_id, "order");
  assert.ok(windowBytes > 8 << 20, `the window has ${windowBytes} bytes`);
});

test("new calls do not keep a slow name lookup from ending", async (t) => {
  const { server } = await startMock(t, [201]);
  const lookup = (_host: string, options: { all?: boolean }, callback: (...results: unknown[]) => void) =>
    setTimeout(() => callback(null, options.all ? [{ address: "127.0.0.1", family: 4 }] : "127.0.0.1", 4), 600);
  t.mock.method(dns, "lookup", lookup);
  const client = new Client({ endpoints: [`http://localhost:${(server.address() as AddressInfo).port}`], token: "token", attemptTimeoutMs: 200, retryTimeoutMs: 10_000 });
  const controller = new AbortController();
  const interval = setInterval(() => void client.checkOut("bob", "k", cart, { signal: controller.signal }).catch(() => {}), 20);
  t.after(() => (clearInterval(interval), controller.abort(), client.close()));
  assert.equal((await client.checkOut("alice", "k", cart)).status, "committed");
});

test("calls share a signal without a warning", async (t) => {
  const emitWarning = t.mock.method(process, "emitWarning");
  const [{ client }, { signal }] = [await startMock(t, [201]), new AbortController()];
  await Promise.all(Array.from({ length: 50 }, () => client.checkOut("alice", "k", cart, { signal })));
  assert.equal(emitWarning.mock.callCount(), 0);
});

test("a process exits although its connection attempt gets no answer", { timeout: 60_000 }, async (t) => {
  const startScript = (script: string) => spawn(process.execPath, ["--input-type=module", "--eval", script], { stdio: ["ignore", "pipe", "inherit"] });
  // A stopped listener whose backlog is full drops each SYN, as an unreachable machine does.
  const listener = startScript(`import net from "node:net";
    net.createServer().listen({ host: "127.0.0.1", backlog: 1, port: 0 }, function () { console.log(this.address().port); process.kill(process.pid, "SIGSTOP"); });`);
  t.after(() => listener.kill("SIGKILL"));
  const port = Number(String(await once(listener.stdout, "data")));
  const sockets = Array.from({ length: 4 }, () => connect(port, "127.0.0.1").on("error", () => {}));
  t.after(() => sockets.forEach((socket) => socket.destroy()));
  const caller = startScript(`import { Client } from "${new URL("../src/index.js", import.meta.url).href}";
    const createClient = () => new Client({ endpoints: ["http://127.0.0.1:${port}"], token: "token", retryTimeoutMs: 200 });
    await Promise.allSettled([createClient().getOrder("order"), createClient().getOrder("order", { signal: AbortSignal.timeout(50) })]);`);
  t.after(() => caller.kill());
  assert.deepEqual(await once(caller, "exit"), [0, null]);
});

test("a burst of calls is sent over many turns of the event loop, in order", async (t) => {
  const { client, keys } = await startMock(t, [201]);
  const connectMock = t.mock.method(http2, "connect");
  await client.checkOut("alice", "first", cart);
  const requestMock = t.mock.method(connectMock.mock.calls[0]?.result as http2.ClientHttp2Session, "request");
  const burstKeys = Array.from({ length: 1000 }, (_, index) => String(index));
  const outcomes = Promise.all(burstKeys.map((key) => client.checkOut("alice", key, cart)));
  await new Promise(setImmediate);
  assert.ok(requestMock.mock.callCount() <= 200, `${requestMock.mock.callCount()} attempts started before a response could be read`);
  await outcomes;
  assert.deepEqual(keys.slice(1), burstKeys.map((key) => `"${key}"`));
});

test("a host name's final dot is not sent in SNI", async (t) => {
  const connectMock = t.mock.method(http2, "connect", () => assert.fail("no connection"));
  for (const host of ["order-1.example.", "127.0.0.1", "[::1]"]) {
    await assert.rejects(new Client({ endpoints: [`https://${host}:7200`], token: "token", retryTimeoutMs: 1 }).getOrder("order"));
  }
  assert.deepEqual(connectMock.mock.calls.map((call) => (call.arguments[1] as http2.SecureClientSessionOptions).servername), ["order-1.example", undefined, undefined]);
});

test("a connection whose calls all fail is replaced, at the name's next address", async (t) => {
  const { server: cutOffServer } = await startMock(t, [503]);
  cutOffServer.removeAllListeners("stream").on("stream", (stream, headers) => {
    const status = headers[":method"] === "GET" ? 404 : 503;
    stream.on("error", () => {}).resume().respond({ ":status": status });
    stream.end(JSON.stringify({ status, code: "code" }));
  });
  const { port } = cutOffServer.address() as AddressInfo;
  const server = http2.createServer((_request, response) => response.writeHead(201).end("{}"));
  await once(server.listen(port, "127.0.0.3"), "listening");
  const addresses = ["127.0.0.1", "127.0.0.3"].map((address) => ({ address, family: 4 }));
  t.mock.method(dns, "lookup", (_host: string, _options: unknown, callback: (...results: unknown[]) => void) => setImmediate(callback, null, addresses));
  const connectMock = t.mock.method(http2, "connect");
  const client = new Client({ endpoints: [`http://localhost:${port}`], token: "token", attemptTimeoutMs: 60_000 });
  // A node answers a malformed ID without its peers.
  const reader = setInterval(() => void client.getOrder("mistyped").catch(() => {}), 50);
  t.after(() => (clearInterval(reader), client.close(), server.close()));
  assert.equal((await client.checkOut("alice", "k", cart)).status, "committed");
  assert.equal(connectMock.mock.callCount(), 2);
});

test("reconnections back off, and need uninterrupted failures", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  for (const [hasAnswers, expectedSeconds] of [[false, [3, 7, 15, 31, 47]], [true, []]] as const) {
    const endpoint = new Endpoint(new URL("http://127.0.0.1"), undefined);
    const seconds: number[] = [];
    t.mock.method(endpoint, "close", () => seconds.push(now / 1000));
    for (now = 1000; now < 60_000; now += 100) {
      if (hasAnswers && now % 1000 === 0) endpoint.recordAnswer();
      endpoint.recordFailure(now);
    }
    assert.deepEqual(seconds, expectedSeconds);
  }
});

test("a dead endpoint gets no calls while the others fail some, until it answers a probe", async (t) => {
  const [working, dead] = [await startMock(t, [201]), await startMock(t, [201])];
  const [workingPort, deadPort] = [working, dead].map(({ server }) => (server.address() as AddressInfo).port);
  let [isDead, refusedCount] = [true, 0];
  dead.server.prependListener("connection", (socket: Socket) => isDead && (refusedCount++, socket.resetAndDestroy()));
  const workingKeys: unknown[] = [];
  working.server.removeAllListeners("stream").on("stream", (stream, headers) => {
    const status = workingKeys.push(headers["idempotency-key"]) % 2 ? 503 : 201;
    stream.resume().respond({ ":status": status });
    stream.end(JSON.stringify({ status, code: "code" }));
  });
  const client = new Client({ endpoints: [workingPort, deadPort].map((port) => `http://127.0.0.1:${port}`), token: "token", attemptTimeoutMs: 60_000 });
  t.after(() => client.close());
  const startTime = performance.now();
  for (let i = 0; i < 20; i++) await client.checkOut("alice", "k", cart);
  const maxCount = 2 + (performance.now() - startTime) / 3000;
  assert.ok(refusedCount <= maxCount, `the dead endpoint got ${refusedCount} connections, expected at most ${maxCount}`);
  isDead = false;
  while (!dead.keys.includes('"k"')) await client.checkOut("alice", "k", cart);
});
