# During a healthy resize, the status page advised `recover-quorum` (part of N165)

- **Found by** an independent tester (a model), in a browser: for about 5 s, up to seven members were degraded, with "the replica of is recovering ... run recover-quorum".
- **Cause:** the page listed the state of every replica. A resize's new group starts on empty disks, whose wait has that advice, and a retired group ends without a leader. Only active groups had a name.
- **Fix:** like `status`, the page reports the states of active groups only. A problem of any other group is still listed, now with its name.
- **Test:** `TestGroupsThatDoNotServeDegradeNoNode`.

The page's other faults are in [their own entry](status-page-false-rates.md).
