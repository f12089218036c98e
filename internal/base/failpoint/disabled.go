//go:build !failpoints

package failpoint

// Active equals no planted bug.
const Active Name = ""
