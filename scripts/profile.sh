#!/usr/bin/env bash
# Rewrites cmd/checkoutdb/default.pgo, the CPU profile that `go build` uses for profile-guided optimization.
# Run it from the repository root after a change to the checkout's path. Needs curl and about 24 cores.
set -euo pipefail
base_port=${BASE_PORT:-17100}
directory=$(mktemp -d)
binary=$directory/checkoutdb config=$directory/config
go build -trimpath -pgo=off -o "$binary" ./cmd/checkoutdb
"$binary" dev --dir "$directory" --base-port "$base_port" --zone-rtt 2ms >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid"; wait "$dev_pid" || true; rm -rf "$directory"' EXIT
until "$binary" status --config "$config" >/dev/null 2>&1; do
  kill -0 "$dev_pid" || { cat "$directory/dev.log"; exit 1; }
  sleep 0.5
done
run_bench() { "$binary" bench --config "$config" --prefix profile --skip-audit "$@" >/dev/null; }
run_bench --duration 0

profile_pids=()
for node_index in {0..9}; do
  curl -fsS -o "$directory/$node_index.pprof" -H "Authorization: Bearer $(<"$config/admin.token")" \
    "http://127.0.0.1:$((base_port + 2 * node_index + 1))/debug/pprof/profile?seconds=12" &
  profile_pids+=($!)
done
run_bench --skip-load --duration 5s --rate 100000
run_bench --skip-load --duration 5s --rate 200000 --batch 100
wait "${profile_pids[@]}"
go tool pprof -proto "$directory"/*.pprof >cmd/checkoutdb/default.pgo
