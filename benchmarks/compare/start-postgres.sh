#!/usr/bin/env bash
# Starts one PostgreSQL cluster: a primary on PRIMARY_PORT and 4 quorum standbys on the next ports.
# Each server's data is in DATA_DIRECTORY/PORT. PostgreSQL refuses to run as root.
set -euo pipefail
usage='usage: start-postgres.sh BINARY_DIRECTORY DATA_DIRECTORY PRIMARY_PORT'
binary_directory=${1:?$usage}
data_directory=${2:?$usage}
primary_port=${3:?$usage}

start_server() {
  local port=$1
  "$binary_directory/pg_ctl" -s -w -D "$data_directory/$port" -l "$data_directory/$port.log" -o "-p $port" start ||
    { tail "$data_directory/$port.log" >&2; return 1; }
}

"$binary_directory/initdb" -D "$data_directory/$primary_port" -U benchmark -A trust --locale=C -E UTF8 >/dev/null
cat >>"$data_directory/$primary_port/postgresql.conf" <<CONFIGURATION
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
max_prepared_transactions = 600
shared_buffers = 2GB
wal_buffers = 64MB
min_wal_size = 1GB
max_wal_size = 1536MB
checkpoint_timeout = 30min
jit = off
hot_standby = off
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 2 (standby1, standby2, standby3, standby4)'
CONFIGURATION
start_server "$primary_port"
for index in 1 2 3 4; do
  "$binary_directory/pg_basebackup" -D "$data_directory/$((primary_port + index))" -R -c fast -C -S "standby$index" \
    -d "host=127.0.0.1 port=$primary_port user=benchmark application_name=standby$index"
  start_server "$((primary_port + index))"
done
