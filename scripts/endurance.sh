#!/usr/bin/env bash
# Runs `bench` against a fresh local cluster, kills and restarts every node, replays the oldest key, and audits.
#
# Usage: scripts/endurance.sh BINARY BENCH FLAGS...
# BASE_PORT and TMPDIR choose the ports and the disk. Needs curl.
set -euo pipefail
binary=$1 base_port=${BASE_PORT:-17100}
shift
directory=$(mktemp -d)
config=$directory/config

start_cluster() {
  "$binary" dev --dir "$directory" --base-port "$base_port" --zone-rtt 2ms >>"$directory/dev.log" 2>&1 &
  dev_pid=$!
}

# send_deposit prints the response's headers. Every call has the same key.
send_deposit() {
  curl -fsS -o /dev/null -D - -H "Authorization: Bearer $(<"$config/admin.token")" -H 'Idempotency-Key: oldest' \
    -d '{"amount": 1}' "http://127.0.0.1:$((base_port + 1))/v1/customers/first/deposits"
}

start_cluster
trap 'kill "$dev_pid"; wait "$dev_pid" || true; rm -rf "$directory"' EXIT
until "$binary" status --config "$config" >/dev/null 2>&1; do
  kill -0 "$dev_pid" || { cat "$directory/dev.log"; exit 1; }
  sleep 0.5
done
send_deposit >/dev/null
"$binary" bench --config "$config" --skip-audit "$@" 2>"$directory/progress.log"

mapfile -t node_pids < <(pgrep -P "$dev_pid")
for pid in "${node_pids[@]}"; do
  awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status"
done | sort -n | tail -n 1 | sed 's/.*/largest peak resident memory & MiB/'
echo "data directories $(du -sm "$directory" | cut -f 1) MiB"

kill -9 "${node_pids[@]}"
kill "$dev_pid"
wait "$dev_pid" || true
restarted_at=$EPOCHREALTIME
start_cluster
until headers=$(send_deposit 2>/dev/null); do
  kill -0 "$dev_pid" || { cat "$directory/dev.log"; exit 1; }
  sleep 0.1
done
grep -qi '^Idempotent-Replayed: true' <<<"$headers" || { echo "the oldest key was not replayed"; exit 1; }
awk "BEGIN {printf \"oldest key replayed %.1f s after the restart\n\", $EPOCHREALTIME - $restarted_at}"
"$binary" audit --config "$config"
