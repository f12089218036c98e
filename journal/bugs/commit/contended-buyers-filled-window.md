# Buyers of a unit in doubt got other checkouts shed

**Found by** an independent tester of transactions (a model).

**Symptom.** While a hot SKU's last unit was in doubt, 40 to 50% of the checkouts of another SKU got 429.

**Cause.** Contended transactions kept their share of the admission window while they retried, so the leader counted as overloaded.

**Fix.** A transaction leaves the window when it is queued or retried, as a parked one does.

**Test.** `TestBuyersOfUnitInDoubtDelayNobodyElse` (sim).

**Cost.** Up to 4 MiB of such requests per group are in progress outside the window.
