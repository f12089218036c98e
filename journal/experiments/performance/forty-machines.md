# Forty machines of 2 cores

**Question, written before the first run.** On one machine, nodes share cores and a kernel, and loopback costs almost nothing. Placement sees equal utilizations there, and a paused process is no lost zone.
Only separate machines answer:

1. On 40 machines of 2 cores at 250,000/s, is p99 at most 50 ms?
2. Does a zone's cut or power loss leave a wait over 1 s? The third release waited 23 s.
3. Does placement move leaders away from slow machines, and would several groups per set use the idle followers?

The smallest cluster for that is the one of the target: 30 order nodes, 10 payment nodes and four generators.
