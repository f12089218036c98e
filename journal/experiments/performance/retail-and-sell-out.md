# The retail mix and the sell-out at their target rates

Ten nodes and the generator on a quiet machine of 32 vCPUs, 2 ms between zones, a ramp of 4 s. Every row is **one run**. None had a wrong answer.

- Retail: `--accounts 16000000 --skus 2000000 --sellout-skus 20 --sellout-stock 20000 --random-nodes --cards 0.5 --unfunded 0.03 --refunds 0.02 --duplicates 0.05 --reads 1 --hot-set-period 5s`
- Sell-out: `--sellout-skus 1 --sellout-stock 100000 --random-nodes --hot-sku-share 0.97 --reads 5 --read-kinds hot-sku,availability`

| Mix | Nodes | Generator | Rate | Seconds | Checkouts p50/p99, ms | Reads p99 | Nodes; generator, µs | Steal, % |
|---|---|---|--:|--:|---|--:|---|--:|
| Sell-out | 47213b0 | 47213b0 | 30,000 | 10 | 26/63 | 77 | 162; 94 | 0.1 |
| | 47213b0 | 47213b0 | 45,000 | 10 | 27/195; 14,742 not sent | 248 | 114; 88 | 0.0 |
| | 47213b0 | 7a6996a | 60,000 | 10 | 26/39 | 27 | 93; 35 | 0.0 |
| | 47213b0 | 5731a6a | 80,000 | 10 | 29/50 | 41 | 87; 29 | 0.0 |
| | 47213b0 | 5731a6a | 100,000 | 10 | 37/65 | 66 | 84; 29 | 0.0 |
| | 5731a6a | 5731a6a | 100,000 | 20 | 23/40 | 22 | 77; 37 | 0.1 |
| | 5731a6a | 5731a6a | 180,000 | 10 | 29/49 | 27 | 55; 41 | 1.1 |
| | **0e8b477** | 0e8b477 | **100,000** | 30 | 23/42; clean audit | At most 50 | 73 | 0.1 |
| Retail | 47213b0 | 47213b0 | 60,000 | 15 | 21/33 | 33 | 105; 32 | 0.0 |
| | 47213b0 | 47213b0 | 90,000 | 15 | 39/145 | 111 | 96; 27 | 21.4 |
| | 47213b0 | 47213b0 | 100,000 | 20 | 21/37 | 35 | 85; 29 | 0.0 |
| | 47213b0 | 47213b0 | 135,000 | 20 | 22/41 | 38 | 75; 28 | 0.1 |
| | 47213b0 | 5731a6a | 140,000 | 15 | 26/60 | 53 | 83; 17 | 3.4 |
| | 7a6996a | 7a6996a | 100,000 | 15 | 270/5,308 | 504 | 128; 29 | 35.3 |
| | 7a6996a | 7a6996a | 160,000 | 15 | 23/48 | 41 | 70; 19 | 0.0 |
| | 5731a6a | 5731a6a | 200,000 | 60 | 24/51 | 44 | 75; 19 | 0.4 |
| | **0e8b477** | 0e8b477 | **200,000** | 60 | 23/45; clean audit | At most 50 | 71 | 0.1 |

Only the bold rows were audited, and only they have six order groups, two inventory and two payment groups.
Both target rates are held. **Retail is not twice the release**, which holds at least 135,000/s for 20 s, and costs about as much per checkout.
The sell-out is twice the release only narrowly if both have the same generator: 180,000/s against 80,000/s, each at the limit, for 10 s.

## What sets retail's tail

At 200,000/s on 5731a6a, each of the four order groups was 64% busy, and an ordinary second had a p99 of 38 to 48 ms. The worst were the start, and seconds 10, 20 and 30 (59 to 66 ms).
At those the moving hot set returns to a SKU with limited stock, which presumably sells out; the spikes end once it has passed the last such SKU. On a crowded machine the latency was the same
at all ten nodes, so it arises in the groups and not in forwarding. The largest node had 1,733 MiB.

Reads are 22% of an order group's time. Prefetching the next read's hash chains, through a new method of the store, changed their share of all samples
from 6.7, 5.7 and 6.1% to 4.7, 5.6 and 5.8%, in three concurrent pairs. That is within the noise, so it is not kept.
