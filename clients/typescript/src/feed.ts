import type { Client, EventQuery } from "./client.js";
import { ApiError } from "./errors.js";
import { isRetryable } from "./transport.js";
import type { FeedEvent } from "./types.js";

export interface Consumer extends Pick<EventQuery, "cursor" | "partition" | "signal"> {
  /**
   * Processes a page, which may be empty, and then stores cursor for the next start. After a crash in between, the events
   * come again: store both in one transaction, or skip the pairs of event_id and refund_id that you have processed.
   */
  handlePage: (events: FeedEvent[], cursor: string) => void | Promise<void>;
  /** Receives each outage, which the consumer outlasts. */
  reportError?: (error: unknown) => void;
}

/**
 * Delivers every event from cursor on, in order per customer, until signal aborts. It rejects if handlePage does, or with an
 * ApiError. After a restore that is cursor_invalidated: start again without a cursor, and skip the processed events.
 */
export async function consumeEvents(client: Client, consumer: Consumer): Promise<void> {
  const { partition, signal } = consumer;
  let { cursor } = consumer;
  while (!signal?.aborted) {
    const page = await client.getEvents({ cursor, partition, signal, limit: 1000, waitSeconds: 10 }).catch((error: unknown) => {
      if (error instanceof ApiError && !isRetryable(error.problem.status)) throw error;
      if (!signal?.aborted) consumer.reportError?.(error);
    });
    if (page && page.next_cursor !== cursor) {
      await consumer.handlePage(page.data, page.next_cursor);
      cursor = page.next_cursor;
    }
  }
}
