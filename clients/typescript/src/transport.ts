import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { Endpoint } from "./endpoint.js";
import { ApiError, OutcomeUnknownError } from "./errors.js";
import { Pacer } from "./pacer.js";
import type { Problem } from "./types.js";

const initialBackoffMs = 25;
const maxBackoffMs = 1600;
const maxTimeoutFactor = 8;
/** A call that has failed this often also tries the unreachable endpoints, one of which may only be too distant for a probe. */
const maxSelectiveAttemptCount = 5;

export interface ClientOptions {
  /** URLs of nodes or proxies, such as https://order-1.example:7200. Any node serves every request. */
  endpoints: string[];
  token: string;
  /** The content of api-bundle.pem, for https. */
  ca?: string | Buffer;
  /** The limit of a first attempt's wait for a response or for its next bytes, 1,000 by default. Each timeout doubles it, up to 8 times the value. */
  attemptTimeoutMs?: number;
  /** The time after which a call gives up, 30,000 by default. */
  retryTimeoutMs?: number;
}

export interface CallOptions {
  signal?: AbortSignal;
}

export interface Request extends CallOptions {
  method: "GET" | "POST";
  path: string;
  body?: unknown;
  key?: string;
  isWrite?: boolean;
  /** For how long the node may delay its response on purpose. */
  waitMs?: number;
}

export interface Reply {
  status: number;
  isReplayed: boolean;
  body: unknown;
}

/** Statuses that a key stores. A 409 of a keyed write is always a decline. */
export const declineStatuses = [402, 409];

export function isRetryable(status: number): boolean {
  return status >= 500 || [408, 421, 423, 429].includes(status);
}

/** Spreads calls over the endpoints, and repeats each until it has a final answer. */
export class Transport {
  readonly #endpoints: Endpoint[];
  readonly #pacer = new Pacer();
  readonly #authorization: string;
  readonly #attemptTimeoutMs: number;
  readonly #retryTimeoutMs: number;
  #nextIndex: number;

  constructor(options: ClientOptions) {
    const urls = options.endpoints.map((text) => (URL.canParse(text) ? new URL(text) : undefined));
    if (urls.length === 0 || urls.some((url) => !url || !["http:", "https:"].includes(url.protocol) || url.pathname !== "/")) {
      throw new TypeError(`endpoints is ${JSON.stringify(options.endpoints)}; expected http or https URLs without a path`);
    }
    this.#endpoints = urls.map((url) => new Endpoint(url as URL, options.ca));
    if (!/^\s*[!-~]+\s*$/.test(options.token ?? "")) throw new TypeError("token must be one word of printable ASCII characters");
    this.#authorization = `Bearer ${options.token.trim()}`;
    this.#attemptTimeoutMs = options.attemptTimeoutMs ?? 1000;
    this.#retryTimeoutMs = options.retryTimeoutMs ?? 30_000;
    this.#nextIndex = Math.floor(Math.random() * urls.length);
  }

  /** Returns a success, or a keyed write's decline. A write fails with OutcomeUnknownError unless it has certainly stored nothing. */
  async call(request: Request): Promise<Reply> {
    // Each call in progress has one listener, and any number of calls may share a signal.
    if (request.signal) setMaxListeners(0, request.signal);
    const headers = this.#createHeaders(request);
    const body = request.body === undefined ? undefined : JSON.stringify(request.body);
    const deadline = performance.now() + this.#retryTimeoutMs + (request.waitMs ?? 0);
    let timeoutMs = this.#attemptTimeoutMs;
    for (let attempt = 0; ; attempt++) {
      await this.#pacer.waitForTurn();
      const endpoint = this.#selectEndpoint(attempt);
      const startTime = performance.now();
      let reply: Reply | undefined, failure: unknown;
      try {
        request.signal?.throwIfAborted();
        const limitMs = Math.max(1, Math.min(timeoutMs + (request.waitMs ?? 0), deadline - startTime));
        const response = await endpoint.getConnection().send(headers, body, limitMs, request.signal);
        reply = { status: response.status, isReplayed: response.headers["idempotent-replayed"] === "true", body: parseBody(response.status, response.body) };
      } catch (error) {
        failure = error;
      }
      // A node that is cut off still refuses bad requests, and replays outcomes.
      if (reply && (reply.status < 300 || declineStatuses.includes(reply.status)) && !reply.isReplayed) endpoint.recordAnswer();
      else if ((!reply || reply.status >= 500) && !request.signal?.aborted) endpoint.recordFailure(startTime + (request.waitMs ?? 0));
      if (reply && (reply.status < 300 || (request.key !== undefined && declineStatuses.includes(reply.status)))) return reply;
      if (reply) failure = new ApiError(reply.body as Problem);
      // A refusal says nothing about an earlier attempt, except for a 422, which names a stored outcome.
      if (reply && !isRetryable(reply.status) && (attempt === 0 || reply.status === 422)) throw failure;
      const backoffMs = Math.min(initialBackoffMs * 2 ** attempt, maxBackoffMs) * (0.5 + Math.random() / 2);
      const isFinal = (reply && !isRetryable(reply.status)) || performance.now() + backoffMs >= deadline;
      if (!request.signal?.aborted && reply?.status !== 429) endpoint.avoid();
      if (isFinal || !(await sleep(backoffMs, true, { signal: request.signal }).catch(() => false))) {
        const cause: unknown = request.signal?.aborted ? request.signal.reason : failure;
        throw request.isWrite ? new OutcomeUnknownError(cause) : cause;
      }
      if (!reply && performance.now() - startTime >= timeoutMs) timeoutMs = Math.min(2 * timeoutMs, maxTimeoutFactor * this.#attemptTimeoutMs);
    }
  }

  close(): void {
    for (const endpoint of this.#endpoints) endpoint.close();
  }

  #createHeaders(request: Request): Record<string, string> {
    const headers: Record<string, string> = { ":method": request.method, ":path": request.path, authorization: this.#authorization };
    if (request.body !== undefined) headers["content-type"] = "application/json";
    if (request.key !== undefined) {
      if (!/^[ -~]{1,255}$/.test(request.key)) throw new TypeError(`key is ${JSON.stringify(request.key)}; expected 1 to 255 printable ASCII characters`);
      // A quoted string keeps the key's own quotes and outer spaces.
      headers["idempotency-key"] = JSON.stringify(request.key);
    }
    return headers;
  }

  #selectEndpoint(attempt: number): Endpoint {
    const reachable = this.#endpoints.filter((endpoint) => !endpoint.isUnreachable);
    if (reachable.length > 0) for (const endpoint of this.#endpoints) endpoint.startProbeIfDue(this.#attemptTimeoutMs);
    const usable = reachable.length > 0 && attempt < maxSelectiveAttemptCount ? reachable : this.#endpoints;
    const healthy = usable.filter((endpoint) => !endpoint.isAvoided);
    const candidates = healthy.length > 0 ? healthy : usable;
    return candidates[this.#nextIndex++ % candidates.length] as Endpoint;
  }
}

/** Throws for a truncated body, so the call is repeated. A proxy's own error page becomes a Problem. */
function parseBody(status: number, text: string): unknown {
  try {
    const body = JSON.parse(text) as Partial<Problem>;
    if (status < 300 || (body.status === status && typeof body.code === "string")) return body;
    throw new Error(`the response with the status ${status} is not a node's: ${text.slice(0, 200)}`);
  } catch (error) {
    if (status < 300 || declineStatuses.includes(status)) throw error;
    return { status, code: "invalid_response", detail: text.slice(0, 200) } satisfies Problem;
  }
}
