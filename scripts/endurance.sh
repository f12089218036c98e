#!/usr/bin/env bash
# Runs `bench` against a fresh local cluster, kills and restarts every node, replays the oldest key, and audits.
#
# Usage: scripts/endurance.sh BINARY BENCH FLAGS...
# BASE_PORT and TMPDIR choose the ports and the disk. Needs curl.
set -euo pipefail
binary=$1
shift
# shellcheck source=scripts/devcluster.sh
source "$(dirname "$0")/devcluster.sh"

# send_deposit saves the response's headers. Every call has the same key.
send_deposit() {
  call_api 0 /v1/customers/first/deposits -o /dev/null -D "$directory/headers" -H 'Idempotency-Key: oldest' -d '{"amount": 1}'
}

start_cluster
wait_for_leaders
send_deposit
"$binary" bench --config "$config" --skip-audit "$@" 2>"$directory/progress.log"

echo "largest peak resident memory $(get_peak_memory) MiB"
echo "data directories $(du -sm "$directory" | cut -f 1) MiB"

mapfile -t node_pids < <(list_node_pids)
kill -9 "${node_pids[@]}"
stop_cluster
restarted_at=$EPOCHREALTIME
start_cluster
wait_until 0.1 send_deposit
grep -qi '^Idempotent-Replayed: true' "$directory/headers" || { echo "the oldest key was not replayed"; exit 1; }
awk "BEGIN {printf \"oldest key replayed %.1f s after the restart\n\", $EPOCHREALTIME - $restarted_at}"
"$binary" audit --config "$config"
