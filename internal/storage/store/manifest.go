package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const manifestMagic = "CKDB-MAN"

// A file's table number has flags above it, which need cluster version 2. The bits from transferShift on are a transferKind.
const (
	changeFileFlag = 1 << 8
	transferShift  = 9
)

var (
	// manifestNames are two copies, because no peer can supply a replica's list of files.
	manifestNames = []string{"MANIFEST-A", "MANIFEST-B"}
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
)

// manifest is the stored form of contents.
type manifest struct {
	// sequence increases with each write.
	sequence   uint64
	checkpoint state.Checkpoint
	files      []fileInfo
}

func newManifest(sequence uint64, c *contents) manifest {
	m := manifest{sequence: sequence, checkpoint: c.checkpoint}
	for _, f := range c.listFiles() {
		info := f.fileInfo
		info.transfer = intactTransfer
		m.files = append(m.files, info)
	}
	return m
}

func encodeManifest(sequence uint64, c *contents) []byte { return newManifest(sequence, c).encode() }

func (m manifest) encode() []byte {
	buffer := appendUints([]byte(manifestMagic), formatVersion, m.sequence, m.checkpoint.Index, m.checkpoint.Term, uint64(len(m.files)))
	for _, f := range m.files {
		tableAndFlags := uint64(f.table) | uint64(f.transfer)<<transferShift
		if f.deferredRows != nil {
			tableAndFlags |= changeFileFlag
		}
		buffer = f.descriptor.Append(appendUints(buffer, f.number, tableAndFlags, f.baseIndex, f.lastIndex, f.newestIndex))
		for _, row := range f.deferredRows {
			buffer = codec.AppendBytes(codec.AppendUint(buffer, row.firstIndex), row.changes)
		}
	}
	buffer = append(buffer, m.checkpoint.Metadata...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer, castagnoli))
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

func decodeManifest(encoded []byte) (m manifest, err error) {
	end := len(encoded) - crc32.Size
	if end < len(manifestMagic) || !bytes.HasPrefix(encoded, []byte(manifestMagic)) ||
		crc32.Checksum(encoded[:end], castagnoli) != binary.LittleEndian.Uint32(encoded[end:]) {
		return m, fmt.Errorf("%w: wrong checksum of the manifest", sstable.ErrDamaged)
	}
	reader := codec.NewReader(encoded[len(manifestMagic):end])
	version := reader.ReadUint()
	if version > formatVersion {
		return m, fmt.Errorf("%w: manifest version %d, but this release reads up to %d", ErrNewerFormat, version, formatVersion)
	}
	m.sequence, m.checkpoint.Index, m.checkpoint.Term = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	for range reader.ReadCount() {
		number, tableAndFlags := reader.ReadUint(), reader.ReadUint()
		info := fileInfo{number: number, table: checkTable(&reader, tableAndFlags%changeFileFlag), transfer: transferKind(tableAndFlags >> transferShift)}
		if tableAndFlags>>transferShift > uint64(omittedTransfer) {
			reader.Fail()
		}
		info.logSpan = logSpan{reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
		info.descriptor = sstable.ReadDescriptor(&reader, version == 2)
		for i := 0; i < len(info.descriptor.Ranges) && tableAndFlags&changeFileFlag != 0; i++ {
			info.deferredRows = append(info.deferredRows, deferredRow{reader.ReadUint(), bytes.Clone(reader.ReadBytes())})
		}
		m.files = append(m.files, info)
	}
	if reader.HasMore() {
		m.checkpoint.Metadata = reader.PeekRest()
	}
	return m, reader.Err()
}

func readTable(reader *codec.Reader) state.Table { return checkTable(reader, reader.ReadUint()) }

func checkTable(reader *codec.Reader, table uint64) state.Table {
	if table == 0 || table >= uint64(state.TableCount) {
		reader.Fail()
	}
	return state.Table(table)
}

func (t *tree) readManifest(name string) (m manifest, err error) {
	path := filepath.Join(t.path, name)
	encoded, err := readFile(t.directory.fileSystem, path)
	if err == nil {
		m, err = decodeManifest(encoded)
	}
	if err != nil {
		return m, fmt.Errorf("read %s: %w", path, err)
	}
	return m, nil
}

// writeManifests makes c durable. The caller holds commitMutex.
func (t *tree) writeManifests(c *contents) error {
	fileSystem := t.directory.fileSystem
	if err := syncDirectory(fileSystem, t.path); err != nil { // The names of new files must be durable first.
		return err
	}
	encoded := encodeManifest(t.manifestSequence+1, c)
	for _, name := range manifestNames {
		if err := replaceFile(fileSystem, filepath.Join(t.path, name), encoded); err != nil {
			return err
		}
	}
	if err := syncDirectory(fileSystem, t.path); err != nil {
		return err
	}
	t.manifestSequence++
	t.manifestDamage.Store(nil)
	t.removeUnlistedEntries()
	return nil
}
