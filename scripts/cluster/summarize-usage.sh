#!/usr/bin/env bash
# Summarizes the files of "host.sh sample" by role: rates for counters, last values for gauges, as sum, mean and maximum.
#
# Usage: summarize-usage.sh CLUSTER_DIRECTORY USAGE_FILE...
set -euo pipefail
awk '
  NR == FNR { roles[$1] = $2; roles[$3] = $2; next }
  $3 == "time" { if ($1 == 0) start_time = $4; else seconds = $4 - start_time; next }
  $1 == 0 { first[$2, $3] = $4; next }
  {
    is_counter = $3 ~ /_(total|seconds)/
    if (is_counter && !(($2, $3) in first)) next
    value = is_counter ? ($4 - first[$2, $3]) / seconds : $4
    name = $3
    key = roles[$2]
    if (match(name, /\{group="[a-z]+/)) { key = substr(name, RSTART + 8, RLENGTH - 8); name = substr(name, 1, RSTART - 1) }
    key = sprintf("%-9s %s%s", key, name, is_counter ? "/s" : "")
    sums[key] += value
    if (++counts[key] == 1 || value > maxima[key]) { maxima[key] = value; sources[key] = $2 }
  }
  END { for (key in sums) printf "%-44s sum %13.2f  mean %11.3f  max %12.2f  %s\n", key, sums[key], sums[key] / counts[key], maxima[key], sources[key] }
' "${1:?CLUSTER_DIRECTORY is missing}/nodes" "${@:2}" | sort
