package store

// A follower's files bypass the page cache, so a new leader's reads would each move to another goroutine and wait for the
// disk. A file is read ahead once such reads have cost about as much (journal/decisions/performance/cold-files.md).
const (
	// bytesPerColdRead are read ahead in the CPU time of one of those reads.
	bytesPerColdRead = 256 << 10
	// maxPrefetchedFileSize covers the files of checkpoints and of their first merges. Larger ones would displace them.
	maxPrefetchedFileSize = 32 << 20
	// prefetchRate, in bytes per second for all stores of a node, leaves most of a disk to the log.
	prefetchRate = 128 << 20
)

// countColdRead starts to read f into the page cache, at most once. The caller has a reference.
func (f *file) countColdRead() {
	if f.Size > maxPrefetchedFileSize || f.coldReadCount.Add(1) != 2+f.Size/bytesPerColdRead {
		return
	}
	f.referenceCount.Add(1)
	if !f.tree.startTask(f.prefetchAndRelease) {
		f.release()
	}
}

func (f *file) prefetchAndRelease() {
	defer f.release()
	t := f.tree
	select {
	case t.directory.prefetchSlot <- struct{}{}:
		defer func() { <-t.directory.prefetchSlot }()
	case <-t.ctx.Done():
		return
	}
	_ = t.directory.background.RunTask(t.ctx, func() float64 { return prefetchRate }, f.Prefetch) // It fails only if the store closes.
}
