#!/bin/sh
# Usage: with_memory_limit.sh MEBIBYTES COMMAND...
# Runs COMMAND in a private mount namespace in which a mock of the cgroup v1 files reports that limit. Nodes then shrink their
# budgets, but the kernel enforces nothing. It needs root.
set -eu
# shellcheck disable=SC2016 # The inner shell expands the variables.
exec unshare --mount --propagation private sh -euc '
directory=/sys/fs/cgroup/memory$(sed -n "s/^[0-9]*:memory://p" /proc/self/cgroup)
mount -t tmpfs mock /sys/fs/cgroup/memory
mkdir -p "$directory"
echo $(($1 << 20)) > "$directory/memory.limit_in_bytes"
echo hierarchical_memory_limit $(($1 << 20)) > "$directory/memory.stat"
shift
exec "$@"' sh "$@"
