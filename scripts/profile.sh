#!/usr/bin/env bash
# Rewrites cmd/checkoutdb/default.pgo, the CPU profile that `go build` uses for profile-guided optimization.
# Run it from the repository root after a change to the checkout's path. Needs curl and about 24 cores.
set -euo pipefail
# shellcheck source=scripts/devcluster.sh
source "$(dirname "$0")/devcluster.sh"
binary=$directory/checkoutdb
go build -trimpath -pgo=off -o "$binary" ./cmd/checkoutdb
start_cluster
wait_for_leaders
run_bench() { "$binary" bench --config "$config" --prefix profile --skip-audit "$@" >/dev/null; }
run_sale() { run_bench --prefix sale --sellout-skus 20 --sellout-stock 5000 "$@"; }
run_bench --duration 0
run_sale --duration 0

profile_pids=()
for node_index in {0..9}; do
  call_api "$node_index" '/debug/pprof/profile?seconds=44' -o "$directory/$node_index.pprof" &
  profile_pids+=($!)
done
run_bench --skip-load --duration 8s --rate 200000
run_bench --skip-load --duration 6s --rate 80000 --random-nodes --cards 0.5 --unfunded 0.03 --refunds 0.02 --duplicates 0.05 --reads 1
run_sale --skip-load --duration 12s --rate 100000 --random-nodes --cards 0.5 --unfunded 0.03 --refunds 0.02 --partial-refunds 0.5 --duplicates 0.05 --reads 1 \
  --holds 0.3 --abandoned-holds 0.3 --hold-ttl 3s
run_bench --skip-load --duration 3s --rate 40000 --random-nodes --reads 5 --read-kinds hot-sku,availability
run_bench --skip-load --duration 4s --rate 50000 --http1 --random-nodes
run_bench --skip-load --duration 3s --rate 200000 --batch 100
wait "${profile_pids[@]}"
go tool pprof -proto "$directory"/*.pprof >cmd/checkoutdb/default.pgo
