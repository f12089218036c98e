package httpclient

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"

	"golang.org/x/net/http2/hpack"
)

// Representations of RFC 7541: two fields of the static table, and the names of literals that are not indexed.
const (
	getField           = "\x82"
	postField          = "\x83"
	methodName         = "\x02"
	pathName           = "\x04"
	contentLengthName  = "\x0f\x0d"
	ifMatchName        = "\x0f\x18"
	preferName         = "\x00\x06prefer"
	idempotencyKeyName = "\x00\x0fidempotency-key"
)

// maxPrefix is the largest value of the first byte of a length.
const maxPrefix = 127

// headerEncoder passes only the constant fields through hpack.Encoder, which would add every path and key to the
// dynamic table and Huffman-code it, at a cost to both ends.
type headerEncoder struct {
	encoder         *hpack.Encoder
	block           bytes.Buffer
	pseudo, regular constantFields
	// cluster is the last Request.Cluster, which seldom changes on a connection. Unless it is empty, it ends regular.
	cluster string
}

type constantFields struct {
	fields []hpack.HeaderField
	// encoded is the latest encoding of fields.
	encoded []byte
}

// isIndexed reports whether each field took one byte, which is a reference to a table.
func (f *constantFields) isIndexed() bool { return len(f.encoded) == len(f.fields) }

func (e *headerEncoder) initialize(h *Host) {
	e.encoder = hpack.NewEncoder(&e.block)
	e.pseudo.fields = []hpack.HeaderField{{Name: ":scheme", Value: h.scheme}, {Name: ":authority", Value: h.address}}
	e.regular.fields = []hpack.HeaderField{{Name: "authorization", Value: h.pool.Authorization}, {Name: "content-type", Value: "application/json"}}
}

func (e *headerEncoder) setTableLimit(size uint32) {
	e.encoder.SetMaxDynamicTableSizeLimit(size)
	e.pseudo.encoded = nil
}

func (e *headerEncoder) setCluster(cluster string) {
	if e.cluster != "" {
		e.regular.fields = e.regular.fields[:len(e.regular.fields)-1]
	}
	if cluster != "" {
		e.regular.fields = append(e.regular.fields, hpack.HeaderField{Name: "checkoutdb-cluster", Value: cluster})
	}
	e.cluster, e.regular.encoded = cluster, e.regular.encoded[:0]
}

// encode returns a header block that is valid until the next call.
func (e *headerEncoder) encode(r *Request) []byte {
	if r.Cluster != e.cluster {
		e.setCluster(r.Cluster)
	}
	// A block that added nothing to the dynamic table has indexes that stay valid.
	isTableStable := e.pseudo.isIndexed() && e.regular.isIndexed()
	e.block.Reset()
	e.writeConstants(&e.pseudo, isTableStable)
	block := e.block.AvailableBuffer()
	switch r.Method {
	case http.MethodGet:
		block = append(block, getField...)
	case http.MethodPost:
		block = append(block, postField...)
	default:
		block = appendLiteral(block, methodName, r.Method)
	}
	e.block.Write(appendLiteral(block, pathName, r.Path))
	e.writeConstants(&e.regular, isTableStable)
	block = e.block.AvailableBuffer()
	if r.IdempotencyKey != "" {
		block = appendLiteral(block, idempotencyKeyName, r.IdempotencyKey)
	}
	if r.IfMatch != "" {
		block = appendLiteral(block, ifMatchName, r.IfMatch)
	}
	if r.PrefersMinimal {
		block = appendLiteral(block, preferName, "return=minimal")
	}
	if len(r.Body) > 0 {
		var digits [20]byte
		block = appendLiteral(block, contentLengthName, strconv.AppendInt(digits[:0], int64(len(r.Body)), 10))
	}
	e.block.Write(block)
	return e.block.Bytes()
}

func (e *headerEncoder) writeConstants(constants *constantFields, isTableStable bool) {
	if isTableStable {
		e.block.Write(constants.encoded)
		return
	}
	start := e.block.Len()
	for _, field := range constants.fields {
		_ = e.encoder.WriteField(field)
	}
	constants.encoded = append(constants.encoded[:0], e.block.Bytes()[start:]...)
}

func appendLiteral[T string | []byte](block []byte, name string, value T) []byte {
	block = append(append(block, name...), byte(min(len(value), maxPrefix)))
	if len(value) >= maxPrefix {
		block = binary.AppendUvarint(block, uint64(len(value)-maxPrefix))
	}
	return append(block, value...)
}
