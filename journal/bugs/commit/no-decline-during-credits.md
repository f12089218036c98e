# Small credits kept a decline from requests shorter than the votes

**Found by** an independent tester of the commit protocol (a model). [Confirmations](decline-after-disconnect.md) had caused it.

**Symptom.** With 300 ms between zones, a 500 ms timeout and a deposit of 1 every 500 ms, a cart that was a million short got no answer in 25 s. With a 250 ms timeout, a deposit never got `limit_exceeded`.

**Cause.** Every credit changed a shortage's [version](no-decline-behind-proxy.md), and `limit_exceeded` had none.

**Fix.** A participant sums a row's credits, and its debits for `limit_exceeded`. The version identifies an aligned interval of that sum, no longer than the shortfall, so equal versions still prove that the cause held.

**Test.** `TestShortRequestsStoreDeclineUnlessTransfersCoverShortfall` (sim).

**Not fixed.** Any patch changes the version of `not_on_sale`, `price_changed` and a purchase limit. So can credits of over half the shortfall (`no_decline_during_credits.py`) or of 2^31, also to another row with the same of 4,096 hashes.

**Cost.** 48 KiB per participant replica, and an addition per reserved change.
