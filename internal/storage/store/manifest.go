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

func encodeManifest(sequence uint64, c *contents) []byte {
	files := c.listFiles()
	buffer := appendUints([]byte(manifestMagic), formatVersion, sequence, c.checkpoint.Index, c.checkpoint.Term, uint64(len(files)))
	for _, f := range files {
		buffer = f.descriptor.Append(appendUints(buffer, f.number, uint64(f.table), f.baseIndex, f.lastIndex, f.newestIndex))
	}
	buffer = append(buffer, c.checkpoint.Metadata...)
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
		info := fileInfo{number: reader.ReadUint(), table: readTable(&reader)}
		info.logSpan = logSpan{reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
		info.descriptor = sstable.ReadDescriptor(&reader, version == 2)
		m.files = append(m.files, info)
	}
	if reader.HasMore() {
		m.checkpoint.Metadata = reader.PeekRest()
	}
	return m, reader.Err()
}

func readTable(reader *codec.Reader) state.Table {
	table := reader.ReadUint()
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
