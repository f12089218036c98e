# Purchase limits for customers with many orders

**Problem.** A limit was checked by reading all of the customer's orders in the replica's goroutine. With 1,000,000 orders
the group committed nothing for 30 s, and each new leader repeated the scan.

| Option | Cost |
|---|---|
| A stored count per customer and SKU | A read and a write for every line of every order on five replicas, since a limit that is set later counts earlier orders. |
| An index entry per customer and SKU | 1.4 more entries per order, next to the present 2. |
| Stored counts only for customers with many orders | Every replica must find them, and read their old orders while it applies. |
| **16 bits of Bloom filter over the cart's SKUs in the customer's index entry** | 2 bytes per order. Chosen; the others were not built. |

The count reads only the orders whose filter matches, stops once it exceeds the limit, and leaves the event loop when it
needs the disk or many rows. Only that customer's later commits wait. The leader then caches the count, or its lower bound.

At first only a count that read 8 orders was cached. On real nodes, a customer with a million orders of other SKUs matched none, and so scanned
the index for each attempt: 50 concurrent ones took 4.3 s. The scanned entries now count too, and the 50 take 135 ms.

## Card authorizations

An authorization is reserved at the payment group like a stock of one, and indexed once it is used. A card's reservation
also holds the customer's account row, without an amount, so that reads of charges wait for it as before. An absent account
used to be contended by any reservation; a stream of card checkouts would have kept its decline `unknown_account` from ever
being certain, so now only deposits and creations count.
