package storage

import "golang.org/x/sys/unix"

// adviseHugePages reduces page faults and TLB misses, which are expensive in virtual machines.
func adviseHugePages(data []byte) {
	if len(data) >= 2<<20 {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // The mapping works without the advice.
	}
}
