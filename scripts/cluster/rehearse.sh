#!/usr/bin/env bash
# Rehearses a large cluster on this machine, with loopback addresses as its hosts: it forms, idles, and carries RATE while
# zone a and then 2% of the nodes are killed and return. Prints the cost of each phase, and audits.
#
# Usage: rehearse.sh DIRECTORY HOST_COUNT ORDER_NODES_PER_HOST PAYMENT_NODES_PER_HOST RATE [TOPOLOGY_LINE...]
# HOST_COUNT is a multiple of 3. CHECKOUTDB and BASE_PORT are as for create.sh. An idle node needs about 2% of a core.
set -euo pipefail
directory=${1:?DIRECTORY is missing}
host_count=${2:?HOST_COUNT is missing}
rate=${5:?RATE is missing}
scripts=$(dirname "$0")
binary=${CHECKOUTDB:-checkoutdb}
cluster=$directory/cluster
zones=(a b c)
mkdir "$directory"
RUN_DIRECTORY=$(mktemp -d /dev/shm/checkoutdb-rehearsal.XXXXXX)
export RUN_DIRECTORY DATA_DIRECTORY=$directory/data OUTPUT_DIRECTORY=$directory/output
{
  for ((i = 0; i < host_count; i++)); do
    echo "127.0.1.$((i + 1)) ${zones[i % 3]} order $3"
    echo "127.0.1.$((i + 1)) ${zones[i % 3]} payment $4"
  done
  echo "127.0.2.1 load load"
} >"$directory/hosts"

# Runs a step of host.sh on the hosts whose zone matches a pattern.
run_step() {
  local pids=() status=0 host pid
  while read -r host; do
    "$scripts/host.sh" "$cluster" "$host" "${@:2}" </dev/null &
    pids+=($!)
  done < <(awk -v pattern="^$1\$" '$2 ~ pattern && !is_listed[$1]++ {print $1}' "$directory/hosts")
  for pid in "${pids[@]}"; do wait "$pid" || status=1; done
  return $status
}

# Prints the nodes' CPU time in ticks, resident pages and threads. Unlike /metrics, it makes no node probe the order groups.
sum_usage() { sed 's,.*,/proc/&/stat,' "$RUN_DIRECTORY"/*.pid | { xargs cat 2>/dev/null || true; } | awk '$3 != "Z" {t += $14 + $15; p += $24; n += $20} END {print t, p, n}'; }

# Waits for SECONDS, and prints the nodes' usage in that time.
measure_phase() {
  local start_ticks ticks page_count thread_count
  read -r start_ticks _ < <(sum_usage)
  sleep "$2"
  read -r ticks page_count thread_count < <(sum_usage)
  echo "$SECONDS s, $1: $(((ticks - start_ticks) * 100 / $(getconf CLK_TCK) / $2))% CPU, $((page_count * $(getconf PAGESIZE) >> 20)) MiB," \
    "$thread_count threads, $(awk '$1 == "TCP:" {print $3}' /proc/net/sockstat) sockets on the machine"
}

trap 'run_step ".*" erase; rm -rf "$RUN_DIRECTORY"' EXIT
"$scripts/create.sh" "$directory/hosts" "$cluster" "${@:6}" | sed -n 1p
run_step '.*' start
run_step '.*' bootstrap >/dev/null
"$binary" status --config "$cluster/config" --wait 2m >/dev/null
measure_phase idle 3
run_step load load
run_step load run faults $((EPOCHSECONDS + 2)) --rate "$rate" --warmup 4s --ramp-up --duration 40s &
load_pid=$!
sleep 8
measure_phase load 4
run_step a kill >/dev/null
measure_phase "without zone a" 8
run_step a reboot
measure_phase "its return" 12
run_step '.*' kill 2 | wc -l | xargs printf '%s nodes killed\n'
measure_phase "without those" 6
run_step '.*' start
wait "$load_pid" || true
"$scripts/summarize-run.py" "$cluster" faults "$OUTPUT_DIRECTORY" | sed -n 1,2p
"$binary" bench-merge --config "$cluster/config" "$OUTPUT_DIRECTORY"/faults.*.json | grep -E '^(generator|audit)'
