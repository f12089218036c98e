package wal

import (
	"errors"
	"slices"
	"syscall"
)

// maxUnreadableBlockCount bounds the failed reads of one file, each of which can take seconds.
const maxUnreadableBlockCount = 256

// readSegment is ReadFile, but returns zeros for bad sectors, so that they count like any other corruption.
// It fails if the device itself seems to fail, because the data may then be readable later.
func (r *recovery) readSegment(name string, maxSize int) ([]byte, error) {
	return readSegment(r.options.Files, name, maxSize, r.unreadableEnds)
}

func readSegment(files FileSystem, name string, maxSize int, unreadableEnds map[string]int) ([]byte, error) {
	data, readError := files.ReadFile(name, maxSize)
	if !errors.Is(readError, syscall.EIO) {
		return data, readError
	}
	block, unreadableCount := allocateAligned(files.GetBlockSize(), files.GetBlockSize()), 0
	for data = nil; len(data) < maxSize; {
		size, err := files.ReadUncached(name, block, len(data))
		if errors.Is(err, syscall.EIO) && unreadableCount < maxUnreadableBlockCount {
			clear(block)
			size, unreadableCount = len(block), unreadableCount+1
			unreadableEnds[name] = max(unreadableEnds[name], len(data)+size)
		} else if err != nil {
			return nil, err
		}
		data = append(data, block[:size]...)
		if size < len(block) {
			if unreadableCount > 1 && unreadableCount*len(block) == len(data) {
				return nil, readError
			}
			break
		}
	}
	return data[:min(len(data), maxSize)], nil
}

// mayHaveUnreadableFrames reports whether a bad sector is where a frame after the last valid one could be.
func (r *recovery) mayHaveUnreadableFrames(voidNames []string) bool {
	return len(r.segments) > 0 && r.unreadableEnds[r.getLastSegment().name] > r.offset ||
		slices.ContainsFunc(voidNames, func(name string) bool { return r.unreadableEnds[name] > 0 })
}
