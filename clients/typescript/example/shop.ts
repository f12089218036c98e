// The rules of a flash sale's storefront. Any number of processes can run them, since each step can be repeated.
import { type Availability, type Client, type FeedEvent, type Hold, type Order, type Outcome } from "../src/index.js";

const holdSeconds = 300;

/** A card processor whose calls are idempotent by their keys. */
export interface Processor {
  /** Takes as long as the shopper's authentication. */
  authorize(key: string, amount: number): Promise<string>;
  voidAuthorization(authorization: string): Promise<void>;
  capture(key: string, authorization: string, amount: number): Promise<void>;
  refund(key: string, authorization: string, amount: number): Promise<void>;
  listRefunds(authorization: string): Promise<{ key: string; amount: number }[]>;
}

/** Returns the price to show, or undefined if the SKU cannot be bought. The store checks it again, by its own time. */
export function getCurrentPrice({ price, on_sale, sale }: Availability, now = Date.now()): number | undefined {
  if (sale && Date.parse(sale.starts_at) <= now && now < Date.parse(sale.ends_at)) return sale.price;
  return on_sale ? price : undefined;
}

/** attempt is the cart's ID with its attempt number. A second press of the button returns the same hold. */
export function reserveUnit(client: Client, customerId: string, attempt: string, sku: string, shownPrice: number): Promise<Outcome<Hold>> {
  return client.createHold(customerId, `hold/${attempt}`, { lines: [{ sku, quantity: 1, unit_price: shownPrice }], ttl_seconds: holdSeconds });
}

/** Authenticates the card while the hold keeps the units. After an OutcomeUnknownError, call it again. */
export async function payForHold(client: Client, processor: Processor, hold: Hold): Promise<Outcome<Order>> {
  const key = `pay/${hold.hold_id}`;
  const amount = hold.lines.reduce((sum, line) => sum + line.quantity * line.unit_price, 0);
  const authorization = await processor.authorize(key, amount);
  const outcome = await client.checkOut(hold.customer_id, key, { lines: hold.lines, hold_id: hold.hold_id, payment: { authorization, amount } });
  // Only this key uses the authorization, so its decline means that no order has it.
  if (outcome.status === "declined") await processor.voidAuthorization(authorization);
  return outcome;
}

/** Moves the money of one event. event_id makes a repeat harmless. */
export async function settleEvent(processor: Processor, { event_id, order, refund }: FeedEvent): Promise<void> {
  if (!order.payment) return;
  const { authorization } = order.payment;
  if (!refund) return processor.capture(event_id, authorization, order.total);
  // After a restore, the store may have forgotten refunds that the card has received.
  const paid = await processor.listRefunds(authorization);
  const amount = Math.min(refund.amount, paid.reduce((remainder, { amount }) => remainder - amount, order.total));
  if (amount > 0 && !paid.some(({ key }) => key === event_id)) await processor.refund(event_id, authorization, amount);
}
