# What the fixes since the second release cost together

Three runs of each commit, alternating, on an otherwise idle machine with 32 vCPUs (AMD EPYC). Each lasted 15 s, without an audit:

```sh
scripts/benchmark.sh ./checkoutdb -- --skip-audit --duration 15s
scripts/benchmark.sh ./checkoutdb -- --skip-audit --rate 250000 --warmup 3s --ramp-up --duration 15s
```

| | 665f19a | db23d5c |
|---|---|---|
| p99 at 15,000/s, ms | 19.2, 20.0, 19.5 | 19.7, 20.0, 20.0 |
| p99 at 250,000/s, ms | 80.9 (6.6% steal time), 28.2, 31.5 | 30.7, 34.8, 34.3 |
