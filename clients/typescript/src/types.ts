// The bodies of docs/openapi.yaml. Money is in minor units, and a time is an RFC 3339 string.

export interface Line {
  sku: string;
  quantity: number;
  /** The price that the shopper saw. */
  unit_price: number;
}

export interface Checkout {
  lines: Line[];
  tax?: number;
  shipping?: number;
  discount?: number;
  metadata?: Record<string, string>;
  /** Without it, the checkout debits the customer's balance. */
  payment?: { authorization: string; amount: number };
  hold_id?: string;
}

export interface Order extends Checkout {
  order_id: string;
  customer_id: string;
  idempotency_key: string;
  tax: number;
  shipping: number;
  discount: number;
  metadata: Record<string, string>;
  total: number;
  created_at: string;
  status: "committed" | "refunded";
  refunded_amount?: number;
  /** The refunded units, if there are any, while the status is committed. */
  refunded_lines?: Refund["lines"];
  refunded_at?: string;
}

export interface HoldRequest {
  lines: Line[];
  ttl_seconds: number;
}

export interface Hold {
  hold_id: string;
  customer_id: string;
  lines: Line[];
  created_at: string;
  expires_at: string;
  status: "active" | "used" | "released" | "expired";
  order_id?: string;
}

export interface RefundRequest {
  /** Without it, the refund returns all that remains. */
  amount?: number;
  lines?: { sku: string; quantity: number }[];
  restock: boolean;
}

/** The replay of a refund that an earlier release stored has restock only. Its event has every field. */
export interface Refund extends Required<RefundRequest> {
  refund_id: string;
}

export interface Sale {
  price: number;
  starts_at: string;
  ends_at: string;
  purchase_limit?: number | null;
}

export interface Availability {
  sku: string;
  /** The list price. */
  price: number;
  on_sale: boolean;
  sale: Sale | null;
  min_stock: number;
  max_stock: number;
}

export interface FeedEvent {
  event_id: string;
  type: "order.committed" | "order.refunded" | "order.partially_refunded";
  order_id: string;
  order: Order;
  refund?: Refund;
}

export interface Page<Row> {
  data: Row[];
  next_cursor: string | null;
}

/** An RFC 9457 error body. */
export interface Problem {
  status: number;
  code: string;
  detail: string;
  /** The SKU that caused a decline. */
  sku?: string;
}

/** What a key has stored, for ever. After a decline, another attempt needs a new key. */
export type Outcome<Value> = { isReplayed: boolean } & ({ status: "committed"; value: Value } | { status: "declined"; problem: Problem });

export type KeyStatus = { status: "committed"; order_id?: string; hold_id?: string } | { status: "declined"; code: string };
