#!/usr/bin/env bash
# Measures PostgreSQL and then checkoutdb, and prints a Markdown table. README.md describes the method.
set -euo pipefail

print_usage() {
  cat <<'USAGE'
usage: run.sh [FLAG VALUE]...
  --single-rate N         checkoutdb's offered rate with one checkout per request (100000)
  --batched-rate N        checkoutdb's offered rate with batches of up to 100 (200000)
  --duration SECONDS      length of each measured run (10)
  --warmup SECONDS        unmeasured load before each run (1)
  --trial MILLISECONDS    length of the trial of each PostgreSQL concurrency and batch size (2000)
  --runs N                runs of each variant (3)
  --postgres-bin DIR      directory of initdb and pg_ctl (default: install from conda-forge with micromamba)
  --postgres-user NAME    user that runs PostgreSQL if this script runs as root (nobody)
  --base-port PORT        first of 40 loopback ports (24000)
  --data-directory DIR    parent of the temporary data, on the disk to measure (/var/tmp)
  --output-directory DIR  copy each variant's JSON results here (default: discard them)
USAGE
}

exit_with_error() {
  echo "run.sh: $1" >&2
  exit 1
}

log_step() { echo "== ${SECONDS}s: $1" >&2; }

single_rate=100000 batched_rate=200000 duration=10 warmup=1 trial=2000 run_count=3 base_port=24000
postgres_bin='' postgres_user=nobody data_directory=/var/tmp output_directory=''

parse_flags() {
  while (($# > 0)); do
    case $1 in
      -h | --help) print_usage; exit 0 ;;
      --single-rate | --batched-rate | --duration | --warmup | --trial | --runs | --base-port)
        [[ ${2-} =~ ^[1-9][0-9]{0,8}$ ]] || exit_with_error "$1 is '${2-}', expected a positive integer" ;;
      --postgres-bin | --postgres-user | --data-directory | --output-directory)
        [[ -n ${2-} ]] || exit_with_error "$1 needs a value" ;;
      *) exit_with_error "unknown flag '$1'; see --help" ;;
    esac
    case $1 in
      --single-rate) single_rate=$2 ;;
      --batched-rate) batched_rate=$2 ;;
      --duration) duration=$2 ;;
      --warmup) warmup=$2 ;;
      --trial) trial=$2 ;;
      --runs) run_count=$2 ;;
      --base-port) base_port=$2 ;;
      --postgres-bin) postgres_bin=$(realpath -e "$2") ;;
      --postgres-user) postgres_user=$2 ;;
      --data-directory) data_directory=$(realpath -e "$2") ;;
      --output-directory) output_directory=$(realpath -m "$2") ;;
    esac
    shift 2
  done
}

check_prerequisites() {
  command -v go >/dev/null || exit_with_error "go is not on PATH"
  if [[ -n $postgres_bin ]]; then
    [[ -x $postgres_bin/initdb ]] || exit_with_error "--postgres-bin $postgres_bin does not contain initdb"
  else
    command -v micromamba >/dev/null || exit_with_error "micromamba is not on PATH; install it or pass --postgres-bin"
  fi
  [[ $(stat -f -c %T "$data_directory") != tmpfs ]] ||
    exit_with_error "--data-directory $data_directory is on tmpfs, where fsync does nothing"
  [[ -z $output_directory ]] || mkdir -p "$output_directory"
}

run_unprivileged() (
  cd /
  if ((EUID == 0)); then
    setpriv --reuid "$postgres_user" --regid "$(id -g "$postgres_user")" --clear-groups "$@"
  else
    "$@"
  fi
)

build_binaries() {
  log_step "building"
  go build -C "$module_directory" -buildvcs=false -o "$work_directory/bin/" ./cmd/postgres-bench ./cmd/report
  go build -C "$module_directory/../.." -buildvcs=false -o "$work_directory/bin/" ./cmd/checkoutdb
}

start_postgres() {
  log_step "starting PostgreSQL"
  if [[ -z $postgres_bin ]]; then
    micromamba create -q -y -p "$work_directory/conda" --override-channels -c conda-forge postgresql=18 >&2
    postgres_bin=$work_directory/conda/bin
  fi
  postgres_version=$("$postgres_bin/postgres" --version | cut -d ' ' -f 3)
  mkdir "$work_directory/postgres"
  ((EUID != 0)) || chown "$postgres_user" "$work_directory/postgres"
  local port
  for port in "$orders_port" "$payments_port"; do
    # The script is passed as text because the unprivileged user may be unable to read the checkout.
    run_unprivileged bash -c "$(<"$module_directory/start-postgres.sh")" start-postgres.sh \
      "$postgres_bin" "$work_directory/postgres" "$port" >&2
  done
}

stop_postgres() {
  local pid_file
  for pid_file in "$work_directory"/postgres/*/postmaster.pid; do
    [[ -f $pid_file ]] || continue
    run_unprivileged "$postgres_bin/pg_ctl" -s -D "${pid_file%/*}" -m immediate stop || exit_status=1
  done
  rm -rf "$work_directory/postgres"
}

# begin_variant creates the result file, so that a variant that fails still has a row in the table.
begin_variant() {
  log_step "$1"
  result_file=$work_directory/$1.json
  result_files+=("$result_file")
  : >"$result_file"
}

measure_postgres() {
  local variant=$1 protocol=$2 settings=$3
  begin_variant "postgres-$variant"
  "$work_directory/bin/postgres-bench" --orders-port "$orders_port" --payments-port "$payments_port" --protocol "$protocol" \
    --settings "$settings" --trial-duration "${trial}ms" --runs "$run_count" \
    --warmup "${warmup}s" --duration "${duration}s" >"$result_file" || exit_status=1
}

start_checkoutdb() {
  local log_file=$work_directory/checkoutdb.log deadline=$((SECONDS + 60))
  : >"$log_file"
  "$work_directory/bin/checkoutdb" dev --dir "$work_directory/checkoutdb" --base-port "$checkoutdb_port" --zone-rtt 2ms >"$log_file" 2>&1 &
  checkoutdb_pid=$!
  until grep -q 'The cluster is ready' "$log_file"; do
    if ! kill -0 "$checkoutdb_pid" 2>/dev/null || ((SECONDS > deadline)); then
      echo "checkoutdb dev exited or was not ready within 60 s:" >&2
      tail "$log_file" >&2
      return 1
    fi
    sleep 0.2
  done
}

stop_checkoutdb() {
  if [[ -n $checkoutdb_pid ]]; then
    kill "$checkoutdb_pid" 2>/dev/null || true
    wait "$checkoutdb_pid" || exit_status=1
    checkoutdb_pid=''
  fi
  rm -rf "$work_directory/checkoutdb"
}

measure_checkoutdb() {
  local variant=$1 run_index load_flags=()
  shift
  begin_variant "checkoutdb-$variant"
  sync -f "$work_directory" # Excludes the writeback of the previous variant from this one.
  if start_checkoutdb; then
    for ((run_index = 0; run_index < run_count; run_index++)); do
      "$work_directory/bin/checkoutdb" bench --config "$work_directory/checkoutdb/config" --prefix compare "${load_flags[@]}" \
        --warmup "${warmup}s" --duration "${duration}s" --json "$@" >>"$result_file" || exit_status=1
      load_flags=(--skip-load)
    done
  else
    exit_status=1
  fi
  stop_checkoutdb
}

remove_resources() {
  stop_checkoutdb
  stop_postgres
  rm -rf "$work_directory"
}

format_report() {
  echo "PostgreSQL $postgres_version; $(nproc) cores, $(sed -n 's/^model name\s*: //p' /proc/cpuinfo | sort -u);" \
    "$run_count runs of $duration s each; total time $SECONDS s."
  echo
  "$work_directory/bin/report" --runs "$run_count" "${result_files[@]}"
}

parse_flags "$@"
check_prerequisites
umask 022 # The unprivileged user must be able to read the installation.
module_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
orders_port=$base_port payments_port=$((base_port + 10)) checkoutdb_port=$((base_port + 20))
checkoutdb_pid='' result_files=() exit_status=0
work_directory=$(mktemp -d "$data_directory/checkoutdb-compare.XXXXXX")
trap remove_resources EXIT
trap 'exit 130' INT TERM HUP
chmod 755 "$work_directory"

build_binaries
start_postgres
measure_postgres two-phase two-phase 4x1,8x1,16x1,32x1
measure_postgres last-agent last-agent 8x1,16x1,32x1,64x1
measure_postgres two-phase-batched two-phase 4x256,4x1024,8x1024,4x4096
measure_postgres last-agent-batched last-agent 4x256,4x1024,8x1024,4x4096
stop_postgres
measure_checkoutdb single --rate "$single_rate"
measure_checkoutdb batched --rate "$batched_rate" --batch 100

[[ -z $output_directory ]] || cp "${result_files[@]}" "$output_directory"
report=$(format_report)
remove_resources
echo "$report"
exit "$exit_status"
