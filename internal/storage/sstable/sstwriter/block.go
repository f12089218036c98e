package sstwriter

import "encoding/binary"

const (
	// keyTrailer is the sequence number 0 and the kind SET. Ingestion assigns one sequence number to the whole file.
	keyTrailer     = 1
	keyTrailerSize = 8
)

// blockBuilder encodes entries, then the offsets of the restart points, which are the entries that have their whole key.
type blockBuilder struct {
	data, restarts []byte
}

func (b *blockBuilder) addRestart() {
	b.restarts = binary.LittleEndian.AppendUint32(b.restarts, uint32(len(b.data)))
}

// addEntry adds a row whose key is the first sharedSize bytes of the previous key, then keySuffix.
func (b *blockBuilder) addEntry(sharedSize int, keySuffix, value []byte) {
	data, keySize := b.data, len(keySuffix)+keyTrailerSize
	if sharedSize|keySize|len(value) < 0x80 {
		data = append(data, byte(sharedSize), byte(keySize), byte(len(value)))
	} else {
		data = appendUvarints(data, sharedSize, keySize, len(value))
	}
	data = binary.LittleEndian.AppendUint64(append(data, keySuffix...), keyTrailer)
	if len(value) > 0 {
		data = append(data, value...)
	}
	b.data = data
}

// addProperty adds an entry of a metadata block, whose keys have no trailer.
func (b *blockBuilder) addProperty(name string, value []byte) {
	b.addRestart()
	b.data = append(append(appendUvarints(b.data, 0, len(name), len(value)), name...), value...)
}

// finishBlock returns the block, which is valid until the next entry is added.
func (b *blockBuilder) finishBlock() []byte {
	block := binary.LittleEndian.AppendUint32(append(b.data, b.restarts...), uint32(len(b.restarts)/4))
	b.data, b.restarts = block[:0], b.restarts[:0]
	return block
}

func appendUvarints(buffer []byte, values ...int) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}
