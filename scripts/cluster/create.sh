#!/usr/bin/env bash
# Creates a cluster directory for host.sh from a list of hosts: hosts, topology.toml, nodes and config/.
#
# Usage: create.sh HOSTS_FILE CLUSTER_DIRECTORY [TOPOLOGY_LINE...]
# Each line of HOSTS_FILE is "HOST ZONE ROLE [COUNT]". ROLE is order, payment, gateway or load, and COUNT (default 1) is
# the number of its processes on HOST. A host may have several lines. A TOPOLOGY_LINE is, for example, 'api_tls = false'.
# CHECKOUTDB is the binary (default: checkoutdb), and BASE_PORT the first port on each host (default: 7100).
set -euo pipefail
hosts_file=${1:?HOSTS_FILE is missing}
directory=${2:?CLUSTER_DIRECTORY is missing}
shift 2
mkdir "$directory"
cp "$hosts_file" "$directory/hosts"
# nodes has one line per process: "HOST ROLE NAME API_ADDRESS", or "HOST load SHARD_INDEX".
{
  printf '%s\n' "$@"
  awk -v base_port="${BASE_PORT:-7100}" -v nodes_file="$directory/nodes" '
    { sub(/\r$/, ""); sub(/#.*/, "") }
    NF == 0 { next }
    NF < 3 || NF > 4 || $3 !~ /^(order|payment|gateway|load)$/ || (NF == 4 && $4 !~ /^[1-9][0-9]*$/) {
      printf "%s:%d: \"%s\" is not HOST ZONE order|payment|gateway|load [COUNT]\n", FILENAME, FNR, $0 > "/dev/stderr"
      exit 1
    }
    {
      for (i = 0; i < (NF == 4 ? $4 : 1); i++) {
        if ($3 == "load") { print $1, $3, shard_count++ > nodes_file; continue }
        name = $3 "-" ++role_counts[$3]
        port = base_port + 2 * host_counts[$1]++
        print $1, $3, name, $1 ":" port + 1 > nodes_file
        printf "\n[[nodes]]\nname = \"%s\"\nrole = \"%s\"\nzone = \"%s\"\n", name, $3, $2
        printf "peer_address = \"%s:%d\"\napi_address = \"%s:%d\"\n", $1, port, $1, port + 1
      }
    }' "$hosts_file"
} >"$directory/topology.toml"
"${CHECKOUTDB:-checkoutdb}" init --topology "$directory/topology.toml" --out "$directory/config"
rm -f "$directory/config/bootstrap.permit" # host.sh bootstraps from a copy, which no permit authorizes.
