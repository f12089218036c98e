#!/usr/bin/env bash
# Builds an archive with a static binary for each platform, and their checksums.
set -euo pipefail

if [[ ! ${1:-} =~ ^[A-Za-z0-9][A-Za-z0-9.+-]*$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY [OS/ARCH ...]]" >&2
  exit 2
fi
version=$1
root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${2:-$root/dist}
platforms=("${@:3}")
[[ ${#platforms[@]} -gt 0 ]] || platforms=(linux/amd64 linux/arm64)

mkdir -p "$output_directory"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

archives=()
for platform in "${platforms[@]}"; do
  name=checkoutdb-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -C "$root" -trimpath \
    -ldflags "-s -X main.version=$version" -o "$staging_directory/$name/checkoutdb" ./cmd/checkoutdb
  cp -R "$root"/{LICENSE,*.md,deploy,docs} "$staging_directory/$name"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
  echo "$output_directory/$name.tar.gz"
done
cd "$output_directory"
sha256sum "${archives[@]}" >"checkoutdb-$version.sha256"
