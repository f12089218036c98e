#!/usr/bin/env bash
# Prints a digest of the time, route and payload of every message for each of the first SEED_COUNT simulator seeds.
# Compare the output before and after a commit that only restructures code.
# Usage: scripts/trace-digests.sh [SEED_COUNT]
set -euo pipefail
cd "$(dirname "$0")/../internal/testing/sim"
go test -run '^TestPrintTraceDigests$' -timeout 0 -digest-count "${1:-200}" | grep -Ev '^(PASS|ok)'
