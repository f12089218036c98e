package store

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.ListFields[identityFile]("json")
	golden.AddSamples(values, "store.manifest", func(m *manifest) []byte {
		c := contents{checkpoint: m.checkpoint}
		for _, info := range m.files {
			info.table = state.Rows
			c.addFiles([]*file{{fileInfo: info, File: &sstable.File{Descriptor: info.descriptor}}})
		}
		return encodeManifest(m.sequence, &c)
	})
	golden.AddSamples(values, "store.repairRequest", func(request *repairRequest) []byte {
		var stream bytes.Buffer
		_ = writeFrame(&stream, request.encode()) // A buffer never fails.
		return stream.Bytes()
	})
	golden.Require(t, "store", values)
}
