#!/usr/bin/env bash
# Times sell-outs, replays, reads, refunds, large carts and bulk operations against one local cluster with 2 ms between zones. Needs jq and curl.
#
# Usage: scripts/workloads.sh BINARY [PATTERN]
# PATTERN is a regular expression that selects workloads by name. SKU_COUNT and ACCOUNT_COUNT choose the data size,
# SETTLE_SECONDS the pause for compaction after loading, and BASE_PORT and TMPDIR the ports and the disk.
# The exit status is non-zero after an error or an audit mismatch.
set -euo pipefail
binary=${1:?usage: scripts/workloads.sh BINARY [PATTERN]}
pattern=${2:-.}
sku_count=${SKU_COUNT:-120000} account_count=${ACCOUNT_COUNT:-3000000}
start_delay_seconds=2 warmup_seconds=1 duration_seconds=3 page_count=30 exit_status=0
standard_data=(--prefix standard --skus "$sku_count" --accounts "$account_count")

# shellcheck source=scripts/devcluster.sh
source "$(dirname "$0")/devcluster.sh"
start_cluster
wait_for_leaders

is_selected() { [[ $1 =~ $pattern ]]; }

# read_usage prints the time and the sum of the nodes' CPU seconds.
read_usage() { echo "$EPOCHREALTIME $(get_cpu_seconds)"; }

# print_row takes a name, operations per second, a p99, two results of read_usage and a note.
print_row() {
  awk -v name="$1" -v rate="$2" -v p99="$3" -v note="${6-}" '{
    cores = ($4 - $2) / ($3 - $1)
    printf "%-19s %7.0f %5s %5.1f %6.1f%s\n", name, rate, p99, cores, rate ? cores / rate * 1e6 : 0, note
  }' <<<"$4 $5"
}

# print_bulk_row takes a name, a row count and the result of read_usage from before the work.
print_bulk_row() {
  local after
  after=$(read_usage)
  print_row "$1" "$(awk -v row_count="$2" '{print row_count / ($3 - $1)}' <<<"$3 $after")" - "$3" "$after"
}

report_failure() {
  echo "$1 failed: $(tail -n 1 "$directory/error.log" | cut -c 1-120)"
  exit_status=1
}

run_command() { "$binary" "$@" --config "$config" --json >"$directory/result.json" 2>"$directory/error.log"; }

# measure_traffic takes a name and bench flags. CPU time is sampled at the ends of the measurement.
measure_traffic() {
  local name=$1 start_at bench_pid before after rate p99 note
  shift
  is_selected "$name" || return 0
  start_at=$(date -u -d "$start_delay_seconds seconds" +%Y-%m-%dT%H:%M:%S.%NZ)
  run_command bench --skip-load --skip-audit --start-at "$start_at" --timeout 5s \
    --ramp-up --warmup "${warmup_seconds}s" --duration "${duration_seconds}s" "$@" &
  bench_pid=$!
  sleep "$start_delay_seconds" "$warmup_seconds"
  before=$(read_usage)
  sleep "$duration_seconds"
  after=$(read_usage)
  wait "$bench_pid" || exit_status=1
  [[ -s $directory/result.json ]] || { report_failure "$name"; return; }
  # The counts include the linear ramp, which sends half as much as the same time at the full rate.
  IFS='|' read -r rate p99 note < <(jq -r '
    ([.declined[]] | add // 0) as $declined | [
      (.committed + $declined + .replays + .reads + .refunds) / (.options.duration_ns + .options.warmup_ns / 2) * 1e9,
      ([.latency, .read_latency, .refund_latency] | map(.p99_ms) | max | round),
      (if $declined > 0 then " \($declined * 100 / ($declined + .committed) | round)% declined" else "" end) +
      (if .errors > 0 then " \(.errors) errors, \(.wrong_answers) wrong" else "" end)
    ] | map(tostring) | join("|")' "$directory/result.json")
  print_row "$name" "$rate" "$p99" "$before" "$after" "$note"
}

# measure_sellout loads its own rows, so that the stock runs out during the warm-up.
measure_sellout() {
  local data=(--prefix "$1" --accounts 500000 --sellout-skus 100 --sellout-stock 100)
  is_selected "$1" || return 0
  run_command bench --duration 0 --skip-audit "${data[@]}" || { report_failure "$1"; return; }
  measure_traffic "$@" "${data[@]}" --hot-sku-share 0.9 --unfunded 0.3
}

measure_checkouts() { measure_traffic "$@" "${standard_data[@]}"; }

# measure_pages takes a name, a path and a field that occurs once per row. One consumer reads the pages in sequence.
measure_pages() {
  local before after page_index page_file cursor_flags=() row_count
  is_selected "$1" || return 0
  before=$(read_usage)
  for ((page_index = 0; page_index < page_count; page_index++)); do
    page_file=$directory/page-$page_index.json
    call_api 0 "$2" -G -o "$page_file" -d limit=10000 "${cursor_flags[@]}" 2>"$directory/error.log" || { report_failure "$1"; return; }
    [[ $(tail -c 4096 "$page_file") =~ \"next_cursor\":\"([^\"]+)\" ]] || break
    cursor_flags=(--data-urlencode "cursor=${BASH_REMATCH[1]}")
  done
  after=$(read_usage)
  row_count=$(cat "$directory"/page-*.json | tr , '\n' | grep -c "\"$3\"" || true)
  rm "$directory"/page-*.json
  print_row "$1" "$(awk -v row_count="$row_count" '{print row_count / ($3 - $1)}' <<<"$before $after")" - "$before" "$after"
}

measure_audit() {
  local before
  is_selected audit || return 0
  before=$(read_usage)
  run_command audit || { report_failure audit; return; }
  print_bulk_row audit "$(jq '.orders + .charges + .skus + .accounts' "$directory/result.json")" "$before"
}

# measure_import takes the kind, the row count, the CSV header and a seq format for a row.
measure_import() {
  local before
  is_selected "import-$1" || return 0
  { echo "$3"; seq -f "$4" "$2"; } >"$directory/import.csv"
  before=$(read_usage)
  run_command import "$1" "$directory/import.csv" || { report_failure "import-$1"; return; }
  print_bulk_row "import-$1" "$2" "$before"
}

echo "workload              ops/s p99ms cores  us/op"
initial_usage=$(read_usage)
run_command bench --duration 0 --skip-audit "${standard_data[@]}" || { report_failure bulk-load; exit 1; }
print_bulk_row bulk-load $((sku_count + account_count + account_count / 100)) "$initial_usage"
sleep "${SETTLE_SECONDS:-0}"

measure_checkouts single-base --rate 20000
measure_checkouts single-standard --rate 80000
measure_sellout single-sellout --rate 80000
measure_checkouts single-replays --rate 20000 --replays 3.3
measure_checkouts single-reads --rate 20000 --reads 3
measure_checkouts single-hot-reads --rate 20000 --reads 3 --read-kinds hot-sku
measure_checkouts single-list-reads --rate 20000 --reads 3 --read-kinds orders,charges
measure_checkouts single-refunds --rate 20000 --refunds 1
measure_checkouts single-moving --rate 80000 --hot-set-period 500ms

measure_checkouts batch-base --batch 100 --rate 20000
measure_checkouts batch-standard --batch 100 --rate 150000
measure_sellout batch-sellout --batch 100 --rate 150000
measure_checkouts batch-replays --batch 100 --rate 20000 --replays 7.15
measure_checkouts batch-moving --batch 100 --rate 150000 --hot-set-period 500ms
measure_checkouts batch-lines-1 --batch 100 --rate 150000 --cart-lines 1
measure_checkouts batch-lines-10 --batch 100 --rate 50000 --cart-lines 10
measure_checkouts batch-lines-100 --batch 100 --rate 5000 --cart-lines 100
measure_checkouts batch-hot-accounts --batch 100 --rate 150000 --hot-account-share 0.5

measure_pages event-feed /v1/events event_id
measure_pages order-list /v1/orders order_id
measure_audit
measure_import skus "$sku_count" sku,price,stock 'imported-%.0f,1290,1000'
measure_import accounts "$account_count" customer_id,balance 'imported-%.0f,100000'
echo "largest peak resident memory $(get_peak_memory) MiB"
exit "$exit_status"
