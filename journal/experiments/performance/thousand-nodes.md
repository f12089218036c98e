# A thousand nodes

**Question, written before the first run.** Do 1,000 nodes form a cluster, carry 15,000/s, and survive a zone's loss, its return and 2% dead nodes?
[400 nodes on 40 machines](forty-machines.md#third-run) stalled for 14 s at a zone's return. Is that a matter of density, or does something grow with the square of the nodes?

One machine cannot tell: 120 idle nodes use 4.6 of its cores. The smallest cluster at the documented half a core per node is 250 machines of 2 cores, each with three order nodes and a payment node.

**Second run.** The cluster now forms on 100 machines, where it has no cores left for a load. Does it carry the load through the faults on 250?
