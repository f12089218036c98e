#!/bin/sh
# Runs a command in new mount and network namespaces, which --loop-disks and the faults power-loss and cut need. Requires root.
exec unshare --mount --net sh -c 'ip link set lo up && HISTORYCHECK_ISOLATED=1 exec "$@"' sh "$@"
