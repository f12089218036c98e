//go:build !linux

package wal

// On macOS only F_FULLFSYNC, which os.File.Sync issues, flushes the drive's cache.
const writeThroughFlags = 0
