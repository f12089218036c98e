# A decline takes three rounds, with its witness

**Problem.** [Witnessed writes](../recovery/witnessed-writes.md) added a commit to each decline, and a sell-out passed the limit of 50 ms.
Ten nodes on one quiet machine, 2 ms between zones, three alternating runs of 30 s, steal time at most 0.6%. Latencies are p50/p99 in ms.

| Flags of `bench` | 47213b0 | 69bedd8, with witnesses |
|---|---|---|
| `--rate 50000 --sellout-skus 1 --sellout-stock 100000 --random-nodes --hot-sku-share 0.97 --reads 5 --read-kinds hot-sku,availability` | 26.1/53, 26.1/38, 26.9/45; 5.2-5.6 cores | 35.8/59, 35.3/58, 36.9/60; 5.6-5.9 cores |
| `--rate 15000` | 16.1/22, 16.0/20, 16.1/22; 1.6, 1.4, 1.5 cores | 15.4/20, 15.9/20, 15.6/20; 1.3, 1.4, 1.4 cores |
| `--rate 30000`, the nodes on two cores | p99 36, 35, 46 | p99 37, 32, 49 |

## Steps and floor

| Step | Least time, ms | What a simulated trace showed |
|---|---|---|
| Inventory commits the prepare, and votes | 3.7 | One round |
| A gateway on another node confirms its client | 2.2 | One round: the next one starts about 1.7 ms after the votes, before the replies |
| The order group commits the decline | 3.7 | One round |
| A payment group commits the position | 4.1 | One round, and up to a commit more behind an entry that only confirms account reads |

Three commits take 11.5 ms. The four rounds took at least 6 ms each, plus the waits for the first one at the gateway and the leader.

## Changes

1. **Early liveness check.** For a line that is hinted as sold out, the query leaves with the prepare. It counts only if the vote repeats the cause version
   of an earlier vote on the same SKU and quantity, which the coordinator had before the query. The cause then held from before the reply until after the request's arrival.
   Otherwise the query is repeated after the vote.
2. **No least round duration while most outcomes are declines.** Rounds then end with their answers.
3. **Announced batches.** In that state, a position tells its payment group that another batch follows, and reads wait for that one.

`loadsim`, `-nodes 10 -ramp-up 1s -seconds 2 -interval 2s -sold-out-percent 97`, in a patched copy: pipelined rounds as on real nodes, a switch for each change, and
separate latencies of commits. Cells have the ranges of three seeds: p50/p99 of all checkouts; p50 of the commits; syncs/s.

| Variant | `-rate 50000 -shared-cores 32 -unrouted`, over HTTP/2 with five reads of the SKU each | `-rate 15000` | `-rate 15000 -measured-vm` |
|---|---|---|---|
| No witness | 28/41-42; 23-24; 1,420-1,430 | 17/29-32; 17; 2,100-2,190 | 22-27/37-45; 23-27; 1,510-1,880 |
| Before | 36-37/50-51; 23; 1,400 | 24-25/37-40; 16; 2,010-2,090 | 34-39/52-69; 23-25; 1,350-1,810 |
| Only 1 | 32/42-44; 24; 1,460-1,480 | 24-25/38-39; 16-17; 2,050-2,080 | 34-41/53-71; 23-26; 1,400-1,810 |
| Only 2 | 34-35/42-46; 21; 1,650-1,670 | 23/38; 15-16; 2,530-2,610 | 33-40/53-69; 23-26; 1,430-1,870 |
| Only 3 | As before | 22/25; 15; 1,510 | 31-39/36-56; 21-25; 1,100-1,390 |
| **All three** | 29-30/37-39; 21-22; 1,620-1,640 | 17/20; 11-12; 2,250-2,260 | 31-39/37-63; 21-25; 1,200-1,380 |

Real processes on a crowded machine, alternately, steal time at most 0.5%. The flags are those of the sell-out above, but `--rate 10000 --reads 1 --sellout-stock 2000
--accounts 200000 --skus 20000 --duration 5s`. The CPU time includes loading the rows.

| Build | p50/p99, ms | CPU time of the nodes, s |
|---|---|---|
| 47213b0 | 25.9/47, 26.1/38, 25.9/37 | 21, 24, 23 |
| Before | 33.3/53, 37.9/61, 33.3/44 | 25, 31, 25 |
| After | 24.6/45, 27.6/45, 28.2/45 | 24, 27, 30 |

**Cost.** Without declines, a simulation has the same counts and latencies as before. With 10% declines through random nodes, p99 falls from 36 to 29 ms for 4% more socket writes and no more syncs.
A sell-out on fast machines takes 8 to 16% more syncs. At 150,000/s on two cores, which is an overload, it answered 82,000/s against 86,000/s (one seed).

**What remains.** On the simulated small machines a payment reply takes 6 to 9 ms and sets the length of every round, so declines stay about 10 ms slower than without a witness.

## What failed

One seed each. All but the last row are without change 1, and with reads that always wait for a batch or never delay one.

| Option | Result |
|---|---|
| Send the position at once, and pipeline the payment group's entries | p50 18.9 against 21.6 ms at `-rate 15000`, for 73% more syncs. Change 2 gives 16.9 for 50%. |
| Send payment batches only after each apply | 18.8 ms and no more syncs, but commits take 21.6 ms instead of 14.8 |
| Change 2, and rounds that do not wait for the payment group | The best for declines: 23.8/33 on small machines. Commits miss a round: 15.8 against 11.4 ms at `-rate 15000`, and 2 ms slower than before at 50,000/s. |
| Change 2, and rounds that wait for it for 6 ms | Small machines: 30/40, but commits take 26 ms instead of 22 |
| Change 2, and rounds that wait only for payment batches with prepares | Entries fall out of phase: 18.4/28 against 16.9/19 |
| Early queries on arrival instead of once per round | 7% more socket writes at 50,000/s |

## The sell-out at 50,000/s afterwards

Three alternating runs of 30 s on a 32-vCPU machine with nothing else running, but on a busier host than before. Each had 12,000 to 37,000 errors, in both builds, so none holds the rate.

| Build | p50/p99 in ms, and steal time |
|---|---|
| 47213b0 | 31.5/74, 5.2%; 30.2/86, 3.0%; 28.2/52, 1.2% |
| 4fa104c | 38.4/77, 6.7%; 30.5/62, 0.2%; 30.0/86, 0.2% |

In the runs with little steal time, the median is about 2 ms above the release's, where it was 10 ms above. The tails decide nothing.
The standard workload at 50,000/s with one core per node, in the same series, had 36.9/1,507, 36.9/113 and 28.7/85 ms on 47213b0, and 38.4/104, 32.3/258 and 33.3/103 ms on 4fa104c,
with at most 0.1% steal time. So the release, too, stalls without a fault at that rate.

## Wrong guesses

- The position's wait for the next round seemed to be the main loss. It is 2.3 ms; the liveness check cost a whole round, and had done so before there were witnesses.
- Three of the six sell-outs at 50,000/s, of both builds, had about 25,000 errors, which seemed to be reads shed as the stock ran out. Their details were not kept. A later run on the crowded machine had 92,393,
  all of them reads that `bench` did not send, because 50,000 were in flight. They began 1.2 s before the sell-out, while 4,000 to 14,000 of the generator's goroutines were runnable on its nine processors.
  The votes show that the sell-out itself ends within 20 to 35 ms. The generator is unchanged.

## Positions that do not wait for a round

Sending the position at once failed above for its syncs. With 128 attempts in progress, a payment group syncs continuously anyway, so from there on it is sent at once, with whatever prepares wait.
A quiet 32-core machine, one run of 10 to 12 s each. The host's steal time varied, so only the mean latency of declines over that of commits compares well.

| Load | Waiting for the round | At once |
|---|---|---|
| Retail at 270,000/s: a decline's extra latency | 10.1 and 10.3 ms at two nodes | 8.7 and 8.7 ms |
| The same: p50/p99; µs per checkout; steal time | 27.6/58; 57; 4.5% | 27.1/55; 59; 4.7% |
| Sell-out at 180,000/s | 30.5/56; 54; 5.7% | 24.8/45; 54; 0.4% |

It costs on two simulated cores: p99 rose from 33.7 to 35.1 ms in a sell-out at 60,000/s, and from 35.3 to 37.2 ms with 30% declines at 45,000/s.
