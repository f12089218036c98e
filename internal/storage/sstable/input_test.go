package sstable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"
)

// shortReader is a file with direct I/O, each of whose reads ends after maxSize bytes, and then continues unaligned.
type shortReader struct {
	content []byte
	maxSize int
}

func (r shortReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset%directAlignment != 0 {
		return 0, unix.EINVAL
	}
	return copy(buffer[:min(len(buffer), r.maxSize)], r.content[offset:]), unix.EINVAL
}

func TestReadDirectContinuesShortReadsAligned(t *testing.T) {
	content := make([]byte, 5*directAlignment+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for maxSize, expectedError := range map[int]error{transferSize: nil, directAlignment + 100: nil, 100: unix.EIO, 0: unix.EINVAL} {
		buffer, expected := make([]byte, transferSize), content[directAlignment:]
		size, err := readDirect(shortReader{content, maxSize}, buffer, directAlignment, len(expected))
		if !errors.Is(err, expectedError) || err == nil && !bytes.Equal(buffer[:size], expected) {
			t.Errorf("maxSize %d: got %d bytes and the error %v, expected the file's %d bytes or the error %v", maxSize, size, err, len(expected), expectedError)
		}
	}
}
