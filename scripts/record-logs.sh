#!/usr/bin/env bash
# Records the logs of simulator runs, and keeps a few that together have every command and variant, for the unreleased
# cluster version. Then it writes that version's golden values.
# Usage: scripts/record-logs.sh
set -euo pipefail
cd "$(dirname "$0")/.."
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
go test ./internal/testing/sim -run '^TestSeedRange$' -seed-count 150 -record-logs "$directory"
go test ./internal/testing/sim/{backup,commit,declines,operations,resize,topology} -short -record-logs "$directory"
go test ./internal/testing/sim/rollback -run 'Salvage|Restore|Verif|ProvenLoss|Mismatch' -record-logs "$directory"
go test ./internal/testing/formats -run '^TestSelectLogs$' -v -select-logs "$directory"
UPDATE_GOLDEN=1 go test -count 1 ./internal/... -run 'Frozen$|^TestRecordedLogs'
