# A new leader's cold files

**Problem.** A follower writes its files past the page cache. After a failover, each first read of a page therefore abandons its inline read, moves to a goroutine and waits for the disk, for about 100 µs of CPU time.
One order group at 45,000/s spent 10% of its new leader's time on that for 3 s, when it has the least to spare.

| Option | Verdict |
|---|---|
| Followers write through the page cache | Five replicas would pay for every page all the time, at up to 13 µs each in a virtual machine, and a peak would touch tens of GB. Not built. |
| Read the newest files ahead at each election | The store would need to know its role, and would read tables that nobody asks for. Not built. |
| Read 64 KiB around each cold block | It multiplies the reads of a table that exceeds the memory, for ever. Not built. |
| **Read a file ahead once, after one cold read per 256 KiB of its size** | Chosen. By then the cold reads have cost about as much as the rest will. It covers files up to 32 MiB, one per node at a time, at 128 MiB/s. It also helps after a reboot. |

The standard workload at 24,000/s with 0.3 reads of orders per checkout, on a disk and four cores of a shared machine; one pair of runs. In the 4 s after a failover at second 39,
the new leader's background reads fell from 0.28 to 0.04 s of CPU time.

**Wrong guess.** A first profile after a failover at second 20 showed 1% in cold reads, and suggested that they do not matter. At that rate hardly any checkpoint had finished yet.
