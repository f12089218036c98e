package salvage

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const (
	defaultSortBufferSize = 16 << 20
	// maxSortingCount bounds the buffers that are sorted while the next one fills.
	maxSortingCount = 4
	// runBlockSize is about the memory that each run takes while the runs are merged.
	runBlockSize = 64 << 10
)

type sortKey [2]uint64

// compareKeys orders equal keys by their ranks.
func compareKeys(a, b sortKey, rankA, rankB uint32) int {
	switch {
	case a[0] != b[0]:
		return cmp.Compare(a[0], b[0])
	case a[1] != b[1]:
		return cmp.Compare(a[1], b[1])
	}
	return cmp.Compare(rankA, rankB)
}

type bufferedItem struct {
	key          sortKey
	offset, size uint32
}

// sortBuffer is the items of one run.
type sortBuffer struct {
	items []bufferedItem
	data  []byte
}

// sorter is a stable external sort. It keeps its sorted runs, compressed, in one file without a name.
type sorter struct {
	bufferSize int
	buffer     *sortBuffer
	spares     chan *sortBuffer
	writers    errgroup.Group
	file       *os.File
	fileSize   atomic.Int64
	// runs is in the order of add. A writer sets its element.
	runs []*io.SectionReader
	// hasFailed lets add's callers stop before visitSorted returns the error.
	hasFailed atomic.Bool
}

func newSorter(directory string, bufferSize int) (*sorter, error) {
	file, err := os.CreateTemp(directory, ".sort-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &sorter{bufferSize: bufferSize, buffer: new(sortBuffer), spares: make(chan *sortBuffer, maxSortingCount+1), file: file}
	for range maxSortingCount {
		s.spares <- new(sortBuffer)
	}
	return s, nil
}

func (s *sorter) close() {
	_ = errors.Join(s.writers.Wait(), s.file.Close()) // The file's content is no longer needed.
}

// getError returns the failure to write an earlier run, if there is one.
func (s *sorter) getError() error {
	if s.hasFailed.Load() {
		return s.writers.Wait()
	}
	return nil
}

// add copies value.
func (s *sorter) add(key sortKey, value []byte) {
	const bufferedItemSize = 24
	b := s.buffer
	b.items, b.data = append(b.items, bufferedItem{key, uint32(len(b.data)), uint32(len(value))}), append(b.data, value...)
	if len(b.data)+bufferedItemSize*len(b.items) >= s.bufferSize {
		s.startRun()
	}
}

func (s *sorter) startRun() {
	b, run := s.buffer, new(io.SectionReader)
	s.runs = append(s.runs, run)
	s.writers.Go(func() error {
		compressed, err := b.encodeRun()
		offset := s.fileSize.Add(int64(len(compressed))) - int64(len(compressed))
		if err == nil {
			_, err = s.file.WriteAt(compressed, offset)
		}
		*run = *io.NewSectionReader(s.file, offset, int64(len(compressed)))
		b.items, b.data = b.items[:0], b.data[:0]
		if s.spares <- b; err != nil {
			s.hasFailed.Store(true)
			return fmt.Errorf("write a temporary file: %w", err)
		}
		return nil
	})
	s.buffer = <-s.spares
}

func (b *sortBuffer) encodeRun() ([]byte, error) {
	slices.SortFunc(b.items, func(x, y bufferedItem) int { return compareKeys(x.key, y.key, x.offset, y.offset) })
	var run bytes.Buffer
	compressor := s2.NewWriter(&run, s2.WriterBlockSize(runBlockSize), s2.WriterConcurrency(1))
	var encoded []byte
	for _, item := range b.items {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded[:0], item.key[0]), item.key[1])
		encoded = codec.AppendBytes(encoded, b.data[item.offset:][:item.size])
		if _, err := compressor.Write(encoded); err != nil {
			return nil, err
		}
	}
	err := compressor.Close()
	return run.Bytes(), err
}

// visitSorted follows the last call of add. value is valid until visit returns.
func (s *sorter) visitSorted(visit func(key sortKey, value []byte) error) error {
	if len(s.buffer.items) > 0 {
		s.startRun()
	}
	if err := s.writers.Wait(); err != nil {
		return err
	}
	s.buffer, s.spares = nil, nil
	var runs runHeap
	for index, section := range s.runs {
		run := &runCursor{index: uint32(index), reader: bufio.NewReader(s2.NewReader(section, s2.ReaderMaxBlockSize(runBlockSize)))}
		if err := run.readNext(); err != nil {
			return fmt.Errorf("read a temporary file: %w", err)
		}
		runs = append(runs, run)
	}
	for heap.Init(&runs); len(runs) > 0; {
		if err := visit(runs[0].key, runs[0].value); err != nil {
			return err
		}
		switch err := runs[0].readNext(); {
		case errors.Is(err, io.EOF):
			heap.Pop(&runs)
		case err != nil:
			return fmt.Errorf("read a temporary file: %w", err)
		default:
			heap.Fix(&runs, 0)
		}
	}
	return nil
}

// runCursor is the current item of one run.
type runCursor struct {
	index  uint32
	reader *bufio.Reader
	header [16]byte
	key    sortKey
	value  []byte
}

func (c *runCursor) readNext() error {
	if _, err := io.ReadFull(c.reader, c.header[:]); err != nil {
		return err
	}
	c.key = sortKey{binary.BigEndian.Uint64(c.header[:]), binary.BigEndian.Uint64(c.header[8:])}
	size, err := binary.ReadUvarint(c.reader)
	if err == nil {
		c.value = slices.Grow(c.value[:0], int(size))[:size]
		_, err = io.ReadFull(c.reader, c.value)
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// runHeap implements heap.Interface.
type runHeap []*runCursor

func (h runHeap) Len() int      { return len(h) }
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any) { *h = append(*h, run.(*runCursor)) }

func (h runHeap) Less(i, j int) bool {
	return compareKeys(h[i].key, h[j].key, h[i].index, h[j].index) < 0
}

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
