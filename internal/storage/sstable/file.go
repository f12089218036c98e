package sstable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

var (
	// ErrDamaged is wrapped by every error that reports missing, unreadable or altered contents.
	ErrDamaged = errors.New("damaged file")
	// ErrWouldBlock reports that a read in the mode Cached needs the disk.
	ErrWouldBlock = errors.New("the data is not in memory")
)

// File is an open sstable. Any number of goroutines may read it, each with its own Cursor.
type File struct {
	Descriptor
	// OnColdRead, unless it is nil, is called for each block whose read fails with ErrWouldBlock.
	OnColdRead func()

	handle *handle
	// index is nil if damage prevented Open from reading it.
	index    *index
	filter   atomic.Pointer[[]byte]
	damage   atomic.Pointer[error]
	onDamage func()
	// isSalvaged restricts reads to the page cache, where Salvage checked the blocks. The disk may have a bad copy.
	isSalvaged bool
}

// IsDamage reports whether an error of the file system concerns a file's contents, as opposed to the process's resources.
func IsDamage(err error) bool {
	for _, damage := range []error{ErrDamaged, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF, syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN} {
		if errors.Is(err, damage) {
			return true
		}
	}
	return false
}

// Open also succeeds for a damaged or missing file, whose reads then fail. It calls onDamage when damage is first found.
func Open(cache *HandleCache, path string, descriptor Descriptor, onDamage func()) (*File, error) {
	f := &File{Descriptor: descriptor, handle: &handle{cache: cache, path: path, size: descriptor.Size}, onDamage: onDamage}
	err := f.readIndex()
	if err != nil && !IsDamage(err) {
		return nil, errors.Join(err, f.Close())
	}
	if err != nil {
		_ = f.ReportDamage(err)
	}
	return f, nil
}

// NewEmptyDescriptor describes a file for NewUnreadable.
func NewEmptyDescriptor(salt uint64, ranges []KeyRange) Descriptor {
	return Descriptor{Salt: salt, Size: checksumSize, Ranges: ranges}
}

// NewUnreadable returns a file without contents, whose reads fail with cause.
func NewUnreadable(cache *HandleCache, path string, descriptor Descriptor, cause error) *File {
	f := &File{Descriptor: descriptor, handle: &handle{cache: cache, path: path}, onDamage: func() {}}
	_ = f.ReportDamage(cause)
	return f
}

// HasIndex is false if no row can be read.
func (f *File) HasIndex() bool { return f.index != nil }

func (f *File) readIndex() (err error) {
	encoded := make([]byte, f.Size-f.IndexOffset)
	if size, err := f.handle.readAt(encoded, f.IndexOffset); size < len(encoded) {
		return err
	}
	if !f.hasValidChecksum(f.IndexOffset, encoded) {
		return f.ReportDamage(errors.New("wrong checksum of the index"))
	}
	f.index, err = decodeIndex(encoded[:len(encoded)-checksumSize])
	return err
}

// Close must follow the last read.
func (f *File) Close() error {
	if filter := f.filter.Swap(nil); filter != nil {
		offheap.FreeSlice(*filter)
	}
	return f.handle.close()
}

// ReportDamage marks the file as damaged, and returns cause with ErrDamaged and the path.
func (f *File) ReportDamage(cause error) error {
	err := fmt.Errorf("%w %s: %w", ErrDamaged, f.handle.path, cause)
	if f.damage.CompareAndSwap(nil, &err) {
		f.onDamage()
	}
	return err
}

// GetDamage returns the first damage that was found, or nil.
func (f *File) GetDamage() error {
	if err := f.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// readChecked reads size bytes that consist of checksummed units of unitSize.
func (f *File) readChecked(input *input, offset int64, size, unitSize int) ([]byte, error) {
	data, err := input.read(f, offset, size)
	if errors.Is(err, ErrWouldBlock) {
		return nil, err
	}
	if err != nil {
		return nil, f.ReportDamage(fmt.Errorf("read %d bytes at offset %d: %w", size, offset, err))
	}
	for start := 0; start < size; start += unitSize {
		if !f.hasValidChecksum(offset+int64(start), data[start:start+unitSize]) {
			return nil, f.ReportDamage(fmt.Errorf("wrong checksum at offset %d", offset+int64(start)))
		}
	}
	return data, nil
}

func (f *File) readBlock(input *input, block int) ([]byte, error) {
	handle := f.index.blocks[block]
	data, err := f.readChecked(input, handle.offset, int(handle.size), int(handle.size))
	if err != nil && errors.Is(err, ErrWouldBlock) && f.OnColdRead != nil {
		f.OnColdRead()
	}
	return data, err
}

// ReadVerified reads the whole file from the disk, and passes its bytes to visit in order, after checking them.
func (f *File) ReadVerified(task *background.Task, visit func(data []byte) error) error {
	if f.index == nil {
		return f.GetDamage()
	}
	input := input{mode: uncached, task: task}
	defer input.close()
	return f.readParts(&input, func(data []byte, _ int, err error) error {
		if err != nil {
			return err
		}
		return visit(data)
	})
}

// ReadWithDamage is ReadVerified with zeros for each damaged part, which fail its checksum too. The file must have an index.
func (f *File) ReadWithDamage(visit func(data []byte) error) error {
	input := input{mode: Sequential}
	defer input.close()
	return f.readParts(&input, func(data []byte, size int, err error) error {
		if err != nil {
			data = make([]byte, size)
		}
		return visit(data)
	})
}

// readParts reads the blocks, the filters and the index in the order of the file, until visit returns an error.
func (f *File) readParts(input *input, visit func(data []byte, size int, err error) error) error {
	block := 0
	for _, p := range f.index.partitions {
		for ; block < p.endBlock; block++ {
			data, err := f.readBlock(input, block)
			if err := visit(data, int(f.index.blocks[block].size), err); err != nil {
				return err
			}
		}
		data, err := f.readLines(input, p.filterOffset, p.lineCount)
		if err := visit(data, p.lineCount*lineSize, err); err != nil {
			return err
		}
	}
	indexSize := int(f.Size - f.IndexOffset)
	data, err := f.readChecked(input, f.IndexOffset, indexSize, indexSize)
	return visit(data, indexSize, err)
}

// Salvage is what can still be read of a damaged file.
type Salvage struct {
	// LostRanges cover the keys of the blocks that cannot.
	LostRanges []KeyRange
	// Intact has the other blocks, or is nil. It shares the damaged file's handle, so it must not be closed.
	Intact *File
}

// Salvage reads every block. A file that was deleted while open, or is damaged only outside its blocks, has lost nothing.
func (f *File) Salvage() Salvage {
	if f.index == nil {
		return Salvage{LostRanges: f.Ranges}
	}
	intact := &index{dictionary: f.index.dictionary}
	salvage := Salvage{Intact: &File{Descriptor: f.Descriptor, handle: f.handle, index: intact, onDamage: func() {}, isSalvaged: true}}
	input := input{mode: Blocking}
	ranges, first, wasLost := f.Ranges, f.Ranges[0].First, false
	for block, handle := range f.index.blocks {
		last := f.index.getLastKey(block)
		if bytes.Compare(last, ranges[0].Last) > 0 {
			ranges, first, wasLost = ranges[1:], ranges[1].First, false
		}
		_, err := f.readBlock(&input, block)
		switch {
		case err == nil:
			intact.keys = append(intact.keys, last...)
			intact.blocks = append(intact.blocks, blockHandle{handle.offset, handle.size, uint32(len(intact.keys))})
		case wasLost:
			salvage.LostRanges[len(salvage.LostRanges)-1].Last = last
		default:
			salvage.LostRanges = append(salvage.LostRanges, KeyRange{first, last})
		}
		first, wasLost = append(last[:len(last):len(last)], 0), err != nil
	}
	intact.abbreviateKeys()
	return salvage
}

// Prefetch starts to read the file into the page cache. task counts bytes, and the error is that of its cancellation.
func (f *File) Prefetch(task *background.Task) (err error) {
	// The kernel reads at most its readahead size per request.
	for offset := int64(0); f.index != nil && offset < f.Size && err == nil; offset += readAheadSize {
		f.handle.prefetch(offset, readAheadSize)
		task.YieldCore()
		err = task.FinishStep(readAheadSize)
	}
	return err
}

// PrefetchBlock starts to read the block that a Seek of key needs into the page cache.
func (f *File) PrefetchBlock(key []byte) {
	if f.index == nil {
		return
	}
	if block := f.index.findBlock(key); block < len(f.index.blocks) {
		handle := f.index.blocks[block]
		f.handle.prefetch(handle.offset, int64(handle.size))
	}
}
