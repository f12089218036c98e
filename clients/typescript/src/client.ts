import { type CallOptions, type ClientOptions, type Request, Transport } from "./transport.js";
import type { Availability, Checkout, FeedEvent, Hold, HoldRequest, KeyStatus, Order, Outcome, Page, Problem, Refund, RefundRequest } from "./types.js";

export interface EventQuery extends CallOptions {
  cursor?: string;
  limit?: number;
  /** One of count disjoint sets of customers, with index counted from 0. */
  partition?: { index: number; count: number };
  /** For how long an empty page waits for an event, at most 30. */
  waitSeconds?: number;
}

/** Percent-encodes the values of a path template. Without the check, undefined would name the customer "undefined". */
function path(parts: TemplateStringsArray, ...parameters: Record<string, string>[]): string {
  const values = parameters.flatMap((parameter) => Object.entries(parameter)).map(([name, value]) => {
    if (typeof value !== "string" || /\p{Surrogate}/u.test(value)) throw new TypeError(`${name} is ${JSON.stringify(value)}; expected a well-formed string`);
    return encodeURIComponent(value);
  });
  return String.raw(parts, ...values);
}

function formatQuery(parameters: Record<string, string | number | undefined>): string {
  const entries = Object.entries(parameters).flatMap(([name, value]) => (value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`]));
  return entries.length > 0 ? `?${entries.join("&")}` : "";
}

/**
 * Share one Client in a process. Every call is retried, with the same key, until it has an answer.
 * A decline is a result. A write throws ApiError if it has stored nothing, and OutcomeUnknownError if it may have.
 */
export class Client {
  readonly #transport: Transport;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
  }

  /** Build key from the cart's ID and an attempt number that increases only after a decline. */
  async checkOut(customerId: string, key: string, checkout: Checkout, options?: CallOptions): Promise<Outcome<Order>> {
    return this.#writeWithKey(path`/v1/customers/${{ customerId }}/checkouts`, key, checkout, options);
  }

  async createHold(customerId: string, key: string, hold: HoldRequest, options?: CallOptions): Promise<Outcome<Hold>> {
    return this.#writeWithKey(path`/v1/customers/${{ customerId }}/holds`, key, hold, options);
  }

  /** Needs the admin token. */
  async refundOrder(orderId: string, key: string, refund: RefundRequest, options?: CallOptions): Promise<Outcome<Refund>> {
    return this.#writeWithKey(path`/v1/orders/${{ orderId }}/refunds`, key, refund, options);
  }

  /** Declines the key of a checkout or a hold, unless it has an outcome, and returns the final one. */
  async cancelKey(customerId: string, key: string, options?: CallOptions): Promise<KeyStatus> {
    return this.#fetchBody({ ...options, method: "POST", path: path`/v1/customers/${{ customerId }}/checkouts/${{ key }}/cancel`, isWrite: true });
  }

  async releaseHold(holdId: string, options?: CallOptions): Promise<Hold> {
    return this.#fetchBody({ ...options, method: "POST", path: path`/v1/holds/${{ holdId }}/release`, isWrite: true });
  }

  async getHold(holdId: string, options?: CallOptions): Promise<Hold> {
    return this.#fetchBody({ ...options, method: "GET", path: path`/v1/holds/${{ holdId }}` });
  }

  async getOrder(orderId: string, options?: CallOptions): Promise<Order> {
    return this.#fetchBody({ ...options, method: "GET", path: path`/v1/orders/${{ orderId }}` });
  }

  /** Yields the customer's orders, oldest first. */
  async *listOrders(customerId: string, options?: CallOptions): AsyncGenerator<Order> {
    let cursor: string | undefined;
    do {
      const page = await this.#fetchBody<Page<Order>>({ ...options, method: "GET", path: path`/v1/customers/${{ customerId }}/orders` + formatQuery({ cursor }) });
      yield* page.data;
      cursor = page.next_cursor ?? undefined;
    } while (cursor !== undefined);
  }

  /** Takes at most 1,000 SKUs, and omits those that do not exist. */
  async getAvailability(skus: string[], options?: CallOptions): Promise<Availability[]> {
    if (skus.length === 0) return []; // Even a node that is cut off would answer, and so keep its connection.
    return (await this.#fetchBody<Page<Availability>>({ ...options, method: "POST", path: "/v1/lookups/availability", body: { names: skus } })).data;
  }

  /** Reads one page of the feed. Needs events.token or the admin token. See also consumeEvents. */
  getEvents({ cursor, limit, partition, waitSeconds, signal }: EventQuery = {}): Promise<{ data: FeedEvent[]; next_cursor: string; has_more?: true }> {
    const query = formatQuery({ cursor, limit, partition: partition && `${partition.index}/${partition.count}`, wait: waitSeconds });
    return this.#fetchBody({ method: "GET", path: `/v1/events${query}`, waitMs: 1000 * (waitSeconds ?? 0), signal });
  }

  /** Closes the connections once their requests have ended. */
  close(): void {
    this.#transport.close();
  }

  async #fetchBody<Body>(request: Request): Promise<Body> {
    return (await this.#transport.call(request)).body as Body;
  }

  async #writeWithKey<Value>(path: string, key: string, request: unknown, options?: CallOptions): Promise<Outcome<Value>> {
    if (typeof key !== "string") throw new TypeError(`key is ${String(key)}; expected a string`);
    const { status, isReplayed, body } = await this.#transport.call({ ...options, method: "POST", path, key, body: request, isWrite: true });
    return status < 300 ? { status: "committed", value: body as Value, isReplayed } : { status: "declined", problem: body as Problem, isReplayed };
  }
}
