# Scope and lifetime of idempotency keys

**Problem.** Duplicates arrive at different nodes at the same time, and must meet in one log before either takes effect.

| Option | Result |
|---|---|
| Global keys, routed by the key | One shopper's guessable key blocks or reveals another's purchase. A customer's orders spread over all groups, so lists and purchase limits need a fan-out, and every order group talks to every payment group. |
| Routed by a field of the body (SKU) | The same key with another body reaches another group and executes twice. |
| **Keys belong to a customer (or to the SKU of an adjustment), routed by that owner** | Chosen. |

Keys never expire: an expired key either executes again or returns an error to a legitimate retry. The index is on disk,
at 18 bytes per key before compression.

The index key is a seeded 64-bit hash plus the attempt ID, and every hit is compared with the stored request. A 128-bit
hash without the comparison was considered; it is as large and makes a collision a wrong answer instead of a slow one.

The record stores the whole request, not a fingerprint. A commit needs it anyway as the order, and a replay must return
the original line order even if the retry sends another one.
