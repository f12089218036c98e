#!/usr/bin/env bash
# Runs one step of a test on one host. Give every host the same step; a host without a part in it does nothing.
#
# Usage: host.sh CLUSTER_DIRECTORY HOST STEP [ARGUMENT...]
#   start                       Start this host's nodes that are not running.
#   bootstrap                   On the first host of the cluster: create the groups, once all hosts have started.
#   stop | kill [PERCENT]       Send SIGTERM or SIGKILL to its nodes, or to each with this probability, and wait.
#   reboot                      Kill its nodes, delete what a reboot would, and start them.
#   erase                       Kill its nodes and delete their data. The next cluster needs a new create.sh.
#   load BENCH_FLAG...          Create its shards of the SKUs and accounts.
#   run NAME TIME BENCH_FLAG... Send its shards of the load from Unix time TIME, into NAME.SHARD.json for bench-merge.
#   audit                       Scan its shards of an idle cluster, into audit.SHARD.json for audit-merge.
#   sample NAME TIME SECONDS    Write the host's and its nodes' counters at TIME and SECONDS later to NAME.HOST.usage.
#   monitor NAME TIME SECONDS   Write the CPU time and the TCP counters of the host, each second, to NAME.HOST.cpu.
#   profile NAME TIME SECONDS   Write a CPU profile of each of its nodes to NAME.NODE.pprof.
# TIME can be "next": a multiple of 10 s that is 4 to 13 s ahead. Hosts that get the step within a second rarely disagree on it.
# Environment: CHECKOUTDB (the binary), DATA_DIRECTORY, RUN_DIRECTORY (memory-backed) and OUTPUT_DIRECTORY.
set -euo pipefail
directory=${1:?CLUSTER_DIRECTORY is missing}
host=${2:?HOST is missing}
step=${3:?STEP is missing}
shift 3
binary=${CHECKOUTDB:-checkoutdb}
config=$directory/config
data_directory=${DATA_DIRECTORY:-/var/tmp/checkoutdb-test/data}
run_directory=${RUN_DIRECTORY:-/dev/shm/checkoutdb-test}
output_directory=${OUTPUT_DIRECTORY:-/var/tmp/checkoutdb-test/output}
mkdir -p "$data_directory" "$run_directory" "$output_directory"
mapfile -t names < <(awk -v host="$host" '$1 == host && $2 != "load" {print $3}' "$directory/nodes")
mapfile -t shards < <(awk -v host="$host" '$1 == host && $2 == "load" {print $3}' "$directory/nodes")
shard_count=$(awk '$2 == "load" {count++} END {print count}' "$directory/nodes")

if [[ $step =~ ^(run|sample|monitor|profile)$ && ${2:-} == next ]]; then set -- "$1" $(((EPOCHSECONDS + 13) / 10 * 10)) "${@:3}"; fi

# Prints the process ID of a node, or fails if it is not running. A process ID can be reused, so the arguments must match.
find_process() {
  local pid
  pid=$(cat "$run_directory/$1.pid" 2>/dev/null) && grep -qszxF -- "$data_directory/$1" "/proc/$pid/cmdline" && echo "$pid"
}

# Succeeds once a process has released its ports and locks. It loses its command line before that, and its first thread
# can be a zombie while another still holds the files.
has_exited() {
  local status
  status=$(cat "/proc/$1/status" 2>/dev/null) || return 0
  [[ $status == *$'State:\tZ'*$'\nThreads:\t1\n'* ]]
}

start_nodes() {
  for name in "${names[@]}"; do
    find_process "$name" >/dev/null && continue
    nohup "$binary" node --config "$config" --name "$name" --data "$data_directory/$name" --run-dir "$run_directory/$name" \
      </dev/null >>"$output_directory/$name.log" 2>&1 &
    echo $! >"$run_directory/$name.pid"
  done
}

signal_nodes() {
  local signal=$1 percent=${2:-100} signalled=()
  for name in "${names[@]}"; do
    if ((RANDOM % 100 < percent)) && pid=$(find_process "$name"); then
      kill "-$signal" "$pid"
      echo "sent SIG$signal to $name"
      signalled+=("$pid")
    fi
  done
  for pid in "${signalled[@]}"; do
    until has_exited "$pid"; do sleep 0.05; done
  done
}

# Kills the nodes, and deletes their high-water marks.
clear_memory() {
  local cluster_id
  cluster_id=$(awk -F '"' '/^cluster_id/ {print $2}' "$config/cluster.toml")
  signal_nodes KILL >/dev/null
  for name in "${names[@]}"; do rm -rf "${run_directory:?}/$name" "/dev/shm/checkoutdb-node-$name@$cluster_id"; done
}

run_shards() {
  local name=$1 pids=() status=0
  shift
  for shard in "${shards[@]}"; do
    # A load host has no nodes to leave cores for.
    GOMAXPROCS=$(nproc) "$binary" "$@" --config "$config" --shard "$shard/$shard_count" --json \
      >"$output_directory/$name.$shard.json" 2>"$output_directory/$name.$shard.log" &
    pids+=($!)
  done
  for i in "${!pids[@]}"; do
    wait "${pids[i]}" || { status=1 && tail -n 1 "$output_directory/$name.${shards[i]}.log" >&2; }
  done
  return $status
}

# Prints a node's response to an operator's request.
fetch_path() {
  local name=$1 path=$2 timeout_seconds=$3 address scheme=https
  address=$(awk -v name="$name" '$3 == name {print $4}' "$directory/nodes")
  if grep -q '^api_tls = false' "$config/cluster.toml" || [[ $address == 127.* ]]; then scheme=http; fi
  curl -sf --max-time "$timeout_seconds" --cacert "$config/ca.pem" -H @<(echo "Authorization: Bearer $(<"$config/admin.token")") "$scheme://$address$path"
}

# Prints lines of "SAMPLE_INDEX HOST_OR_NODE COUNTER VALUE".
print_counters() {
  local ticks
  ticks=$(getconf CLK_TCK)
  echo "$1 $host time $(date +%s.%N)"
  echo "$1 $host cores $(nproc)"
  awk -v prefix="$1 $host" -v ticks="$ticks" '/^cpu / {print prefix, "host_cpu_seconds", ($2 + $3 + $4 + $7 + $8) / ticks
    print prefix, "host_steal_seconds", $9 / ticks}' /proc/stat
  for name in "${names[@]}"; do
    pid=$(find_process "$name") || continue
    awk -v prefix="$1 $name" -v ticks="$ticks" -v page_size="$(getconf PAGESIZE)" \
      '{print prefix, "cpu_seconds", ($14 + $15) / ticks; print prefix, "resident_mib", $24 * page_size / 2^20}' "/proc/$pid/stat"
    fetch_path "$name" /metrics 2 |
      awk -v prefix="$1 $name" 'sub(/^checkoutdb_/, "") && /^(peer_|log_sync|group_busy|loop_busy)/ {print prefix, $0}' || true
  done
}

# Prints "TIME HOST", the host's busy and steal ticks, its nodes' user and system ticks, and its TCP segments, retransmissions,
# dials and connections. It starts no process, to stay cheap beside the nodes.
print_ticks() {
  local user nice system irq softirq steal node_user=0 node_system=0 pid fields tcp
  read -r _ user nice system _ _ irq softirq steal _ </proc/stat
  for name in "${names[@]}"; do
    { read -r pid <"$run_directory/$name.pid" && read -ra fields <"/proc/$pid/stat"; } 2>/dev/null || continue
    node_user=$((node_user + fields[13])) node_system=$((node_system + fields[14]))
  done
  tcp=$(</proc/net/snmp)
  read -ra fields <<<"${tcp##*Tcp:}"
  echo "$EPOCHREALTIME $host $((user + nice + system + irq + softirq)) $steal $node_user $node_system $((fields[9] + fields[10])) ${fields[11]} ${fields[4]} ${fields[8]}"
}

# The directory is a copy, so bootstrap first refuses, and prints the code that confirms the present disks.
bootstrap_cluster() {
  local output code
  output=$("$binary" bootstrap --config "$config" 2>&1) && echo "$output" && return
  code=$(grep -m 1 -oP -- '--confirm-disks\s+\K[0-9a-f]+' <<<"$output") || { echo "$output" >&2 && return 1; }
  "$binary" bootstrap --config "$config" --confirm-disks "$code"
}

sleep_until() { sleep "$(awk -v time="$1" -v now="$(date +%s.%N)" 'BEGIN {print (time > now ? time - now : 0)}')"; }

case $step in
start) start_nodes ;;
bootstrap) [[ $host != "$(awk '{print $1; exit}' "$directory/nodes")" ]] || bootstrap_cluster ;;
stop) signal_nodes TERM "$@" ;;
kill) signal_nodes KILL "$@" ;;
reboot) clear_memory && start_nodes ;;
erase)
  clear_memory
  for name in "${names[@]}"; do rm -rf "${data_directory:?}/$name"; done
  ;;
load) run_shards load bench --allow-test-orders --prefix scale --skip-audit --duration 0 "$@" ;;
run)
  start_time=$(date -u -d "@${2:?TIME is missing}" +%FT%TZ)
  run_shards "$1" bench --allow-test-orders --prefix scale --skip-audit --skip-load --start-at "$start_time" "${@:3}"
  ;;
audit) run_shards audit audit ;;
sample)
  {
    sleep_until "${2:?TIME is missing}" && print_counters 0
    sleep_until $(($2 + ${3:?SECONDS is missing})) && print_counters 1
  } >"$output_directory/${1:?NAME is missing}.$host.usage"
  ;;
monitor)
  sleep_until "${2:?TIME is missing}"
  while ((EPOCHSECONDS <= $2 + ${3:?SECONDS is missing})); do print_ticks && sleep 1; done >"$output_directory/${1:?NAME is missing}.$host.cpu"
  ;;
profile)
  sleep_until "${2:?TIME is missing}"
  for name in "${names[@]}"; do
    fetch_path "$name" "/debug/pprof/profile?seconds=${3:?SECONDS is missing}" $(($3 + 10)) >"$output_directory/$1.$name.pprof" &
  done
  wait
  ;;
*)
  echo "step \"$step\" is not start, bootstrap, stop, kill, reboot, erase, load, run, audit, sample, monitor or profile" >&2
  exit 2
  ;;
esac
