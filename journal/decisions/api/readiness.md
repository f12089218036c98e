# Readiness and the status page's verdict

`/readyz` pinged one leader of each kind, and a leader answered at once. With three payment disks stalled, every leader can
still answer, and the page only looked at Raft roles. Both were green while no checkout could commit.

| Option | Decision |
|---|---|
| Judge by real checkouts' outcomes | Also used by the page, but says nothing without traffic, and a 503 takes 5 s to appear |
| A synthetic checkout | Needs a SKU and an account per group, and its rows could never be erased |
| Each node reads from every leader | Misses the link between coordinator and participant, and connects every node to every leader |
| **The coordinator waits for a commit in its log and for an answered batch on each stream** | Chosen. It is the checkout's own path, and under load it sends no extra batch. |

Each node probes three order groups at any cluster size. Requiring every probe to pass would turn the loss of one of 50 inventory groups
into 503 at all nodes, and a load balancer would then stop the other 98% of sales. Requiring one would keep a node in service that
fails two thirds of its requests. So a node is ready while more than half of checkouts can commit, and the page reports the rest.

The page could not tell a stalled disk from a cut link, since both look like a participant that does not answer. The node that has the
disk now reports `stalled_disk` itself.
