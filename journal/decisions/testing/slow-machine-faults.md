# Injecting slow machines

**Problem.** One slow machine slowed the whole cluster, and only separate VMs could show it.

| Option | Result |
|---|---|
| netem and cgroups | Not built. They need root and a network namespace per node, and the test machine's kernel has no netem. |
| A TCP proxy per link | Not built. Its wake-ups would change the figures of every run. |
| Dropping whole messages for loss | Not built. TCP loses none, so this would test resends instead of stalls. |
| **A delay line for each connection's bytes, a delay before each log write, and SIGSTOP for the CPU** | Chosen. The zone delay needs the delay line anyway, and an unused fault costs nothing. |

Emulated loss stalls a connection for one retransmission timeout per lost packet. Real TCP is quicker when later packets reveal the
loss, and slower when its congestion window shrinks. Emulated losses are added to TCP's counters, which the failure detector reads.

## What failed

- **A goroutine for each unbudgeted retry.** After a 10 s cut, 130,000 checkouts were retried twice a second in a process whose
  processors were limited for 15,000 requests a second. The request that heals the cut took 5.8 s, and seconds in which nothing
  was sent had a p99 of 0 and counted as normal. With a timer wheel and no processor limit, healing took 60 and 137 ms. A second
  without samples now counts as late, and the generator's own delay is a requirement.
- **Timing on an overcommitted host.** With 20 to 47% steal time, p99 was 0.1 to 5 s at only 1,500 checkouts/s, with or without a
  slow leader, and single groups had up to nine elections in 6 s. Those runs show safety and nothing else. Each case now reports its steal time.
- **Timing beside other work.** With little steal time but most cores busy with builds and other clusters, eight cases at 15,000/s had
  a worst p99 of 158 ms to 2.9 s, also with a slow follower. Two later cases waited 10 and 12 s, with 14 and 3% steal time. The
  HTTP/1.1 load was up to ten times slower than the Go client in the same run. Whether the nodes, the generator or the machine
  caused this was not determined then; [later runs](../../bugs/replication/saturation-hid-slow-leader.md) found a cause.
