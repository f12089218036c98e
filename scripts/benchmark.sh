#!/usr/bin/env bash
# Runs `bench` against a fresh local cluster with 2 ms between zones, and prints the nodes' CPU time and memory.
#
# Usage: scripts/benchmark.sh BINARY [DEV FLAGS...] -- BENCH FLAGS... [-- BENCH FLAGS...]...
# Each set of bench flags is one run on the same cluster. BASE_PORT and TMPDIR choose the ports and the disk.
set -euo pipefail
binary=$1
shift
# shellcheck source=scripts/devcluster.sh
source "$(dirname "$0")/devcluster.sh"
while (($#)) && [[ $1 != -- ]]; do
  dev_flags+=("$1")
  shift
done

start_cluster
wait_for_leaders

run_bench() {
  "$binary" bench --config "$config" --prefix benchmark "$@" 2>"$directory/progress.log" || { tail -n 5 "$directory/progress.log"; return 1; }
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
  cpu_before=$(get_cpu_seconds)
  echo "== ${bench_flags[*]}"
  run_bench --skip-load "${bench_flags[@]}" || status=1
  echo "nodes: $(awk "BEGIN {print $(get_cpu_seconds) - $cpu_before}") CPU seconds, largest peak resident memory $(get_peak_memory) MiB"
done
exit $status
