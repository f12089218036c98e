# A second look at four wrong answers that had no fix

**Problem.** Four known issues lost data or answered wrongly, each with an argument that two histories leave the same data. An engineer who had written none of them (a model)
tried to refute each, and could change formats or refuse. Such an argument proves only that no program is right in both histories *without refusing one*. So the question was each time whether the contract allows the refusal.

| Issue | Verdict |
|---|---|
| A second bootstrap | Fixed. The argument overlooked that a copy is another file. |
| The key of an earlier release's lost transfer | The key cannot be recovered. `salvage` now refuses instead of answering wrongly. |
| A loss that an earlier release did not record | `salvage` no longer guesses without consent. A loss without any trace stays. |
| A closing refund after a restore | The argument holds, and the contract forbids the refusal. |

## A second bootstrap

The [argument](explicit-bootstrap.md#what-remains) said that the directory, the disks and the memory all equal those of a first start. That is true of the files' content only.

| Option | Result |
|---|---|
| A list of used cluster IDs in the operator's home directory | Covers one machine. |
| Trust machines that booted before `init` | Their replacements can be as old. |
| An expiry | Only shortens the window. |
| The inode of the directory | An old file that is copied back into it is authorized again. |
| The inode of `bootstrap.toml` alone | ext4 reuses inode numbers at once, and not every file system has a birth time. |
| **A permit file that counts only with the inode and ctime that `init` recorded, and that the first bootstrap deletes** | Chosen. No call sets a ctime. |

**Cost.** A first bootstrap from a copy is refused too, and so is one after `chown -R`. That is inherent: of two equal copies, either both can bootstrap or neither.
The way out is `--confirm-disks CODE`. The code is a hash of the present disks' IDs, so a script that keeps it cannot confirm their replacements. The original permit then still exists, and the message says to delete it.
A handover that consumes it was rejected, because it needs a round trip to a machine that may be a finished CI job.

**The first version was not enough.** An independent tester (a model) put the directory into an overlay's lower layer, as in a container image. That keeps the inode and the ctime, and each container deletes the permit only in its own layer, so it bootstrapped twice.
A snapshot of the operator's machine would have too. The check now opens the file for writing, which makes an overlay copy it, and also compares the device and the boot ID. So a reboot between `init` and `bootstrap` needs the code as well.
The mount's ID was rejected: it differs between two containers on one volume. A file system that is rolled back in place, without a reboot, still keeps the permit.

**A second independent tester (a model) did not break this version.** It tried repeated provisioning, copied, linked and exported directories, a kept code on wiped disks, two concurrent `restore --retire`, and a resized cluster.
18 rounds of random restarts, wipes and killed bootstraps locked out no first start. It did not try an overlay again, or a real reboot of the operator's machine.
It got an empty cluster only when every node rebooted onto an image from before the bootstrap, with a record that was still `started` or with a kept code. Such images are a consistent copy of both databases,
and nothing in them or in that record differs from an interrupted first start. That was [fixed later](../../bugs/recovery/bootstrap-on-disk-images.md).

`TestStaleDirectoryBootstrapsNoRebootedEmptyMachines` is the former expected failure, with real copies of both files.

## Transfers of earlier releases

No byte depends on a lost key, so the [argument](salvage-evidence.md#what-no-data-decides) stands. But the loss itself is visible, in the commit counts or in a loss record.

| Option | Result |
|---|---|
| Take the amount out of the row, so that a retry is right | Needs a backup from before, and loses an acknowledged deposit if nobody retries, which is the usual case. |
| Mark the row, and refuse later transfers of that amount | Without such a backup, every row is ambiguous, for good. |
| Read the keys from the operator's file | Nothing shows whether the participant has a listed write, so a key could replay without its amount. |
| Take row and amount from the participant's log | Only until it is compacted, and still without the key. |
| **Refuse unless the order groups provably have every such transfer** | Chosen. |

The proof is a commit count that is at least the participant's, or service in a later term, without an accepted loss. The same refusal covers every other guess: a transfer that is applied because of a row's total,
one that only counts as applied, and an unexplained amount. `--accept-unverified-transfers` gives the former result. The fixtures of the first two releases need it as those releases left them; the intact ones of the third do not, and data of this release never does.

What stays is a deposit that the second release's `trust-disk` lost without a trace. That release already answered with the lower balance, and its data is byte for byte that of a cluster without the loss.
A refusal would have to cover all data of the first two releases, which must open.

## A closing refund after a restore

The restored cluster has an order of 300 without refunds, and gets a refund without `amount`. If no refund was lost, the contract requires 300, under the order's one closing `event_id`. If 100 were lost and paid, the card is due 200. State and request are equal.

| Option | Result |
|---|---|
| Refuse such refunds for orders from before a restore | The contract says that the retry succeeds with the same `event_id`. A new refund with `amount` could still exceed the card. |
| Number the `event_id` by the sum refunded before | The closing refund takes the ID of the lost partial one, and the card gets 100 in all. |
| One event per unit of money | Exact, and absurd. Any coarser split needs the lost amount. |
| The client sends the amount that it first got | Its first attempt may have had no response, and a retry has only the key. With `amount`, refunds are stable already. |
| Publish a refund only once a backup has it | Exact, but refunds would wait for the next backup. |
| Use the consumer's old cursor | It shows that events were lost, not which. |

The 100 exist only at the consumer and the processor, so the limit stays there, as [before](../commit/partial-refunds.md#a-restore-that-loses-a-paid-refund).
