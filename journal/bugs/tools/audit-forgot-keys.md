# `audit` missed two orders of one key that were 16 million orders apart (U34)

- **Found by** reading.
- **Cause:** it [cleared its Bloom filter](audit-missed-repeated-keys-and-authorizations.md) after that many orders, to keep its memory constant.
- **Fix:** it adds another filter, and asks all of them.
- **Test:** `TestKeyIsRememberedBeyondOneFilter`.
- **Cost:** 2 bytes per order. The share of orders that need a point read grows with each filter; that was not measured on a large cluster.
