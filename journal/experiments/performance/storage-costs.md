# Storage costs of the first and second releases

Measured on the second release: ten `dev` nodes with 2 ms between zones, and `bench`, on 6 vCPUs of a busy virtual machine with one shared disk. A checkout took about
1.3 to 2 times as much CPU time there as on the idle machine. Lists of values are separate runs.

## A cluster

| Measurement | Result | First release | Steal time | Method |
|---|---|---|---|---|
| Apply, checkpoints and merges per checkout, on all replicas, at 9 to 15 million orders | 20.0, 20.1, 19.4 µs: about 12 + 6 + 2 | 37, 44, 49 µs | 0.1%; 0.4% | `perf record -g` during `bench --batch 500` at 90,000/s; 50,000/s. Stacks under `applyEntry`, `saveBuffer` and `runMerge`. |
| CPU per checkout with 30 million accounts, nearly none cached, over that with 1 million | 1.19, 1.23, 1.20; batched 1.23, 1.34, 1.27 | | 2% | Two clusters at once, at 15,000/s; 22,000/s each. Three 15 s intervals of one run. |
| Longest wait after all nodes are killed, with 30 million accounts | 3.9, 2.1, 2.0 s | | 1 to 2% | `fault restart all` during `bench --rate 30000`, on 32 vCPUs. The first restart came soon after the accounts were loaded. |
| A customer with 1 million orders buys a limited SKU for the first time | 101 to 146 ms; 2.0 s if all those orders have the SKU | | 0.1% | Other customers, at 15,000/s, had a p99 of 25 ms, and 69 ms in the worst second. |
| Peak memory of the ten nodes, after loading 30; 28 million orders | 622 to 902 MiB; in an earlier run 1,092 after `import` and `audit` | 822 to 1,203 MiB | | `VmHWM`, one run |
| The same for a payment node after loading 30 million accounts | 1,633 to 1,691 MiB | | | |
| Disk per order on all replicas, without the log | 493 B | 726 B | | `du` |

| At 30 million orders; 28 million in the first release | Result | First release |
|---|---|---|
| A customer's 30 orders, ms | 8, 15, 16 | 22, 26, 25 |
| A customer's 30 charges, ms | 13, 16, 11 | 28, 32, 25 |
| Replay of an old key, ms | 3.0, 4.0, 1.0 | 2.0, 3.4, 3.1 |
| 10,000 orders, ms | 45, 76, 36 | 49, 47, 44 |
| 10,000 events, ms | 50, 56, 34 | 54, 46, 40 |
| `import` of 500,000 accounts, s. The first release does not compare them with stored rows. | 4.6, 4.6, 5.2 | 2.7, 2.6, 2.5 |
| `audit`, s | 96 | 162 |

Reads are medians on an idle cluster, with the sstables evicted from the page cache. Steal time was 4 to 19%, and the versions ran one after the
other, so only large differences mean anything. Migrating a replica with 10 million orders took 14 to 26 s.

## One replica

On one vCPU, with 6 to 16% steal time. CPU time includes background work and the benchmark's own.

```sh
go test -run '^$' -bench OrderReplica -benchtime 100000000x ./internal/storage/store
go test -run '^$' -bench AbsentKey -benchtime 300000000x ./internal/storage/store
```

| Operation | Cost |
|---|---|
| Checkout on an order replica, at 3, 100 and again 3 million orders | 1.05, 1.18, 0.91 µs CPU. 122, 148, 122 B written. |
| Absent key among 300 million: the first million lookups; the next | 10.6; 3.05 µs CPU, in 1,138 MiB. A false positive reads the disk until its block is cached. |
