export { Client, type EventQuery } from "./client.js";
export { ApiError, OutcomeUnknownError } from "./errors.js";
export { type Consumer, consumeEvents } from "./feed.js";
export type { CallOptions, ClientOptions } from "./transport.js";
export type * from "./types.js";
