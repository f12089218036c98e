# shellcheck shell=bash
# Sourced by the scripts that measure a fresh local cluster with 2 ms between zones. They set binary before they start it.
# BASE_PORT and TMPDIR choose the ports and the disk, and NODE_CPUS the nodes' CPUs. The cluster and its directory are removed when the script exits.
base_port=${BASE_PORT:-17100}
directory=$(mktemp -d)
config=$directory/config
dev_flags=()
dev_pid=
trap 'stop_cluster; rm -rf "$directory"' EXIT

# start_cluster passes dev_flags to `checkoutdb dev`, and does not wait. A second call restarts the same cluster.
start_cluster() {
  ${NODE_CPUS:+taskset -c "$NODE_CPUS"} "${binary:?}" dev --dir "$directory" --base-port "$base_port" --zone-rtt 2ms "${dev_flags[@]}" >>"$directory/dev.log" 2>&1 &
  dev_pid=$!
}

stop_cluster() {
  [[ -n $dev_pid ]] || return 0
  kill "$dev_pid" 2>/dev/null || true
  wait "$dev_pid" || true
  dev_pid=
}

# wait_until takes an interval in seconds and a command. It repeats the command until it succeeds or the cluster exits.
wait_until() {
  until "${@:2}" 2>/dev/null; do
    kill -0 "$dev_pid" 2>/dev/null || { cat "$directory/dev.log"; exit 1; }
    sleep "$1"
  done
}

wait_for_leaders() { wait_until 0.5 check_leaders; }

check_leaders() { "$binary" status --config "$config" >/dev/null; }

list_node_pids() { pgrep -P "$dev_pid"; }

# get_peak_memory prints the largest peak resident memory of a node in MiB.
get_peak_memory() {
  local status_files
  mapfile -t status_files < <(list_node_pids | sed 's|.*|/proc/&/status|')
  awk '/VmHWM/ && $2 > peak {peak = $2} END {printf "%d\n", peak / 1024}' "${status_files[@]}" </dev/null
}

# get_cpu_seconds prints the sum of the nodes' CPU time.
get_cpu_seconds() {
  local stat_files
  mapfile -t stat_files < <(list_node_pids | sed 's|.*|/proc/&/stat|')
  awk -v tick_rate="$(getconf CLK_TCK)" '{sub(/.*\) /, ""); ticks += $12 + $13} END {printf "%.2f\n", ticks / tick_rate}' "${stat_files[@]}" </dev/null
}

# call_api takes a node's index, a path and curl's flags. It sends the admin token.
call_api() {
  curl -fsS -H "Authorization: Bearer $(<"$config/admin.token")" "${@:3}" "http://127.0.0.1:$((base_port + 2 * $1 + 1))$2"
}
