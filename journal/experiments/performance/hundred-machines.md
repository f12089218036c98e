# A hundred machines of 2 cores

**Questions, written before the first run.**

1. Do 100 machines sustain 600,000/s at a p99 of 50 ms, and at which rate do they break? One 32-core machine saturates below that rate.
2. Why is the median 30 ms on separate machines, and who are the slowest 1%?
3. Should 15 order sets have one group each, as now, or two? Do shorter rounds or direct requests help?

The cluster is that of the target: 75 order and 25 payment nodes, and eight generators. Afterwards the same machines check the fixes for [a thousand nodes](thousand-nodes.md), which is cheaper than 250 others.

**Second run.** Do fewer pings and fewer transfers lower the tail? Should streams wait for their replies at 24 order groups? The same machines repeat the start of 1,000 nodes, and a zone's cut with 400.

**Third run.** Waiting for replies relieved the inventory leaders. Does it with the default 12 order groups, and with the ten of 40 machines? Is it enough to wait only while batches queue? Do five inventory groups help?

**Fourth run.** Why does a successor commit nothing for seconds? A throttled process on one machine does not show it. One order group at 50,000/s on 15 machines does, if the machines' page faults are the cause.
