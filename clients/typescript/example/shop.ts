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
  listCaptures(authorization: string): Promise<{ key: string; amount: number }[]>;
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
  // A hold's ID is unique among all customers, so only this key sends the authorization, and after its decline nothing can.
  if (outcome.status === "declined") await processor.voidAuthorization(authorization);
  return outcome;
}

const eventTypes: string[] = ["order.committed", "order.refunded", "order.partially_refunded"];

const sumAmounts = (movements: { amount: number }[]) => movements.reduce((sum, { amount }) => sum + amount, 0);

/** Moves the money of one event. event_id makes a repeat harmless. After a restore, only the processor knows what the card has paid and received. */
export async function settleEvent(processor: Processor, { event_id, type, order, refund }: FeedEvent): Promise<void> {
  if (!eventTypes.includes(type)) throw new Error(`event ${event_id} has the unknown type ${type}; upgrade this consumer`);
  if (!order.payment) return;
  const { authorization } = order.payment;
  const captures = await processor.listCaptures(authorization);
  if (!refund) {
    if (captures.length === 0) return processor.capture(event_id, authorization, order.total);
    // A retry has placed an order again that a restore had lost.
    if (!captures.some(({ key }) => key === event_id)) console.warn(`review order ${order.order_id} of ${order.total}: ${sumAmounts(captures)} of ${authorization} was already captured`);
    return;
  }
  const paid = await processor.listRefunds(authorization);
  const amount = Math.min(refund.amount, sumAmounts(captures) - sumAmounts(paid));
  if (amount > 0 && !paid.some(({ key }) => key === event_id)) await processor.refund(event_id, authorization, amount);
}
