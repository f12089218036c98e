# Memory is faulted in before the first peak

**Problem.** A fresh machine's first peak overloaded. In its first 20 s each node touches about 400 MiB for the first time: two write buffers per group, and the Go heap.
A virtual machine whose host has not backed a page takes up to 13 µs for it. Page faults were 4.3 of 62 µs per checkout at 60,000/s.

| Option | Verdict |
|---|---|
| Touch and free memory at the start | It helps only where the host never takes free pages back. Not built. |
| Smaller write buffers | A quarter of the size adds 0.8 levels of merges for ever, to save a cost that occurs once. Not built. |
| Populate each table of each buffer by an expected share | Cards, holds and imports each change the shares. Not built. |
| **One arena per buffer, from which its tables take extents of 64 KiB** | Chosen. Any mix uses the same pages. It also ended the rule that freed a buffer after an import. |

The runtime releases heap that a cycle has not used, and forces a cycle after 2 minutes. So an idle node allocates 2 MiB of garbage per second.
A node starts all this only once it has 512 KiB of rows, so trials and most tests stay small.
It also needs 1,900 MiB of the machine's memory per node on its host. Otherwise 1,000 nodes would hold 400 GiB at any rate.
