#!/usr/bin/env bash
# Runs `bench` against a fresh local cluster with 2 ms between zones, and prints the nodes' CPU time and memory.
#
# Usage: scripts/benchmark.sh BINARY [DEV FLAGS...] -- BENCH FLAGS... [-- BENCH FLAGS...]...
# Each set of bench flags is one run on the same cluster. BASE_PORT and TMPDIR choose the ports and the disk.
set -euo pipefail
binary=$1
shift
dev_flags=()
while (($#)) && [[ $1 != -- ]]; do
  dev_flags+=("$1")
  shift
done

directory=$(mktemp -d)
"$binary" dev --dir "$directory" --base-port "${BASE_PORT:-17100}" --zone-rtt 2ms "${dev_flags[@]}" >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid"; wait "$dev_pid" || true; rm -rf "$directory"' EXIT
until "$binary" status --config "$directory/config" >/dev/null 2>&1; do
  kill -0 "$dev_pid" || { cat "$directory/dev.log"; exit 1; }
  sleep 0.5
done

# Prints the sum over all nodes of their CPU seconds, and the largest peak resident memory in MiB.
read_usage() {
  for pid in $(pgrep -P "$dev_pid"); do
    echo "$(cut -d')' -f2 "/proc/$pid/stat" | cut -d' ' -f13,14) $(awk '/VmHWM/ {print $2}' "/proc/$pid/status")"
  done | awk -v ticks="$(getconf CLK_TCK)" '{cpu += $1 + $2; if ($3 > peak) peak = $3} END {printf "%.1f %d\n", cpu / ticks, peak / 1024}'
}

run_bench() {
  "$binary" bench --config "$directory/config" --prefix benchmark "$@" 2>"$directory/progress.log" || { tail -n 5 "$directory/progress.log"; return 1; }
}

status=0
is_loaded=false
while (($#)); do
  shift
  bench_flags=()
  while (($#)) && [[ $1 != -- ]]; do
    bench_flags+=("$1")
    shift
  done
  if ! $is_loaded; then
    data_flags=$(grep -oE -- '--(skus|accounts|sellout-skus|sellout-stock)[= ][0-9]+' <<<"${bench_flags[*]}" || true)
    # shellcheck disable=SC2086 # data_flags holds several words.
    run_bench --duration 0 $data_flags >/dev/null
    is_loaded=true
  fi
  read -r cpu_before _ < <(read_usage)
  echo "== ${bench_flags[*]}"
  run_bench --skip-load "${bench_flags[@]}" || status=1
  read -r cpu_after peak_mib < <(read_usage)
  echo "nodes: $(awk "BEGIN {print $cpu_after - $cpu_before}") CPU seconds, largest peak resident memory $peak_mib MiB"
done
exit $status
