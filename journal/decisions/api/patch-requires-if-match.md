# `PATCH` requires `If-Match`

It replaces [Abandoned patches](abandoned-patches.md) and the fixes that followed it.

## Problem

A `PATCH` without a version has no order against another. One that its client had abandoned could wait in a paused node,
and then overwrite a later one. The node therefore read the version itself, probed its client, and wrote on that condition.
That needed socket inspection, leases at the inventory leader so that distant clients did not starve, a 400 ms stall rule, and
a tarpit and a pause detector in HAProxy. It still left a wrong answer, because a node can probe only a proxy, and three
kinds of valid patches were refused: half-closed ones, those of 100 concurrent clients, and some through HAProxy.

## Options

| Option | Result |
|---|---|
| More probing | Behind a proxy, a client that left silently looks like one that waits. |
| An idempotency key | It prevents a second application, but two keys have no order, so the late patch still wins. |
| The client names the version | Chosen. The client held the version before it left, so any later patch makes the condition fail. |

A missing header or `*` gets 428. The compare-and-swap loop exists once, in the Go client, which `import` uses.
250 concurrent `PatchSKU` calls on one SKU all apply (`TestConcurrentPatchesOfOneSKUAllApply`). They conflict up to 250²/2 times, which
is acceptable for an operator's request. A distant client can starve beside a tight loop of nearby ones, as with any compare-and-swap.

## Resending

The gateway never resent a patch, and its version read had found the current leader first. Without that read, a patch sent to a
dead leader would wait 5 s for a 503. Since every patch is conditional, the gateway now resends it like any request. A second
copy fails its condition if the first has applied, so 412 is reported only when every copy got it, and 503 otherwise.
`writes_stopped` already had that rule. HAProxy still sends a patch once, because it cannot make that distinction.

The Go client left a node early, as it does for a checkout, once the node was silent or another call to it had timed out. For a patch
that discards the only response that can tell whether it applied, and the second attempt gets 412 if any patch has won meanwhile.
With the cluster and the client on one core, 199, 205 and 214 of 250 concurrent patches ended as unknown, most after a point read's timeout had marked the
node as unready. A patch now leaves early only a replaced leader, and none of the 250 was unknown in three runs
(`TestPatchLeavesStalledNodeOnlyIfItIsDeposed`). The cost: at a paused follower, or a leader that only the client cannot reach,
it waits for up to `BulkAttemptTimeout`. The first guesses, a gateway's resend and a leadership transfer, were wrong: no attempt got 503.

That wait is [now hedged](../../bugs/client/patch-waited-at-silent-node.md).

## The stock in the response

A patch applies at once, but its response has the exact stock, which is unknown while a failed order group has a checkout in doubt.

| Option | Result |
|---|---|
| Respond with the availability, or `"stock": null` | It changes the documented response. A typed client would read 0. |
| Read the stock in a second step | It still waits, and can pair one patch's price with the stock after another. |
| `PatchSKU` returns a type without the stock | Built first, and undone: programs that read the result stopped compiling. |
| `Prefer: return=minimal` (RFC 7240), `SKUPatch.OmitStock` | Chosen. `import` uses it. A request for the stock still gets 503, whose detail names the header. |

## Other headers

An adjustment with a stale `If-Match` applied, because only `PATCH` read the header. Every request but `GET` and `HEAD` now refuses
all five preconditions of RFC 9110, and a `Content-Encoding`, before its body. A compressed body used to get a JSON syntax error.
A weak ETag never matches, and its 412 used to say "read the SKU again", which loops forever behind a proxy that weakens
ETags. The detail now names it, and the Go client removes `W/` from an ETag that it has read itself.
