package salvage

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const (
	defaultSortBufferSize = 64 << 20
	// runBlockSize is about the memory that each run takes while the runs are merged.
	runBlockSize = 64 << 10
)

type sortKey [2]uint64

func (k sortKey) compare(other sortKey) int {
	return cmp.Or(cmp.Compare(k[0], other[0]), cmp.Compare(k[1], other[1]))
}

type bufferedItem struct {
	key          sortKey
	offset, size uint32
}

// sorter is a stable external sort. It keeps its sorted runs, compressed, in one file without a name.
type sorter struct {
	bufferSize int
	file       *os.File
	compressor *s2.Writer
	// runEnds has the offset in file after each run.
	runEnds []int64
	items   []bufferedItem
	data    []byte
	// err is the first error of add.
	err error
}

func newSorter(directory string, bufferSize int) (*sorter, error) {
	file, err := os.CreateTemp(directory, ".sort-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &sorter{bufferSize: bufferSize, file: file, compressor: s2.NewWriter(file, s2.WriterBlockSize(runBlockSize))}, nil
}

func (s *sorter) close() {
	_ = errors.Join(s.compressor.Close(), s.file.Close()) // The file's content is no longer needed.
}

// add copies value. It leaves an error in s.err.
func (s *sorter) add(key sortKey, value []byte) {
	const bufferedItemSize = 24
	if s.err != nil {
		return
	}
	s.items = append(s.items, bufferedItem{key, uint32(len(s.data)), uint32(len(value))})
	s.data = append(s.data, value...)
	if len(s.data)+bufferedItemSize*len(s.items) >= s.bufferSize {
		s.err = s.writeRun()
	}
}

func (s *sorter) writeRun() error {
	slices.SortFunc(s.items, func(a, b bufferedItem) int { return cmp.Or(a.key.compare(b.key), cmp.Compare(a.offset, b.offset)) })
	s.compressor.Reset(s.file)
	var encoded []byte
	for _, item := range s.items {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded[:0], item.key[0]), item.key[1])
		if _, err := s.compressor.Write(codec.AppendBytes(encoded, s.data[item.offset:][:item.size])); err != nil {
			return fmt.Errorf("write a temporary file: %w", err)
		}
	}
	if err := s.compressor.Close(); err != nil {
		return fmt.Errorf("write a temporary file: %w", err)
	}
	end, err := s.file.Seek(0, io.SeekCurrent)
	s.runEnds, s.items, s.data = append(s.runEnds, end), s.items[:0], s.data[:0]
	return err
}

// visitSorted follows the last call of add. value is valid until visit returns.
func (s *sorter) visitSorted(visit func(key sortKey, value []byte) error) error {
	if s.err == nil && len(s.items) > 0 {
		s.err = s.writeRun()
	}
	if s.err != nil {
		return s.err
	}
	s.items, s.data = nil, nil
	var runs runHeap
	start := int64(0)
	for index, end := range s.runEnds {
		run := &runCursor{index: index, reader: bufio.NewReader(s2.NewReader(io.NewSectionReader(s.file, start, end-start), s2.ReaderMaxBlockSize(runBlockSize)))}
		if err := run.readNext(); err != nil {
			return err
		}
		runs, start = append(runs, run), end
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
	index  int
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
	return cmp.Or(h[i].key.compare(h[j].key), cmp.Compare(h[i].index, h[j].index)) < 0
}

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
