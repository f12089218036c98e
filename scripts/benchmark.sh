#!/usr/bin/env bash
# Runs `bench` against a fresh local cluster with 2 ms between zones, and prints the nodes' costs.
#
# Usage: scripts/benchmark.sh BINARY [DEV FLAGS...] -- BENCH FLAGS... [-- BENCH FLAGS...]...
# Each set of bench flags is one run on the same cluster. BASE_PORT and TMPDIR choose the ports and the disk.
# NODE_CPUS and GENERATOR_CPUS are CPU lists for taskset. The costs include the audit, unless the run has --skip-audit.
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
  ${GENERATOR_CPUS:+taskset -c "$GENERATOR_CPUS"} "$binary" bench --config "$config" --prefix benchmark "$@" 2>"$directory/progress.log" || { tail -n 5 "$directory/progress.log"; return 1; }
}

# print_counters prints the time, and the nodes' CPU seconds, context switches, syncs and writes to peers.
print_counters() {
  local pid node_index=0
  for pid in $(list_node_pids); do
    cat "/proc/$pid"/task/*/status
    call_api $((node_index++)) /metrics
  done | awk -v prefix="$(date +%s.%N) $(get_cpu_seconds)" '/ctxt_switches/ {switches += $2}
    /^checkoutdb_log_syncs_total/ {syncs += $2} /^checkoutdb_peer_writes_total/ {writes += $2} END {print prefix, switches, syncs, writes}'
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
  counters=$(print_counters)
  echo "== ${bench_flags[*]}"
  run_bench --skip-load "${bench_flags[@]}" || status=1
  echo "$counters $(print_counters) $(get_peak_memory)" | awk '{seconds = $6 - $1
    printf "nodes        %.2f cores; per second %d context switches, %d syncs, %d peer writes; largest peak resident memory %d MiB\n",
      ($7 - $2) / seconds, ($8 - $3) / seconds, ($9 - $4) / seconds, ($10 - $5) / seconds, $11}'
done
exit $status
