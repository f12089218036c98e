//go:build !resize

package control

// IsResizeEnabled is true only with the build tag resize; see docs/known-issues.md.
const IsResizeEnabled = false
