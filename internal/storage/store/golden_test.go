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
			info.table, info.deferredRows = state.Rows, nil
			c.addFiles([]*file{{fileInfo: info, File: &sstable.File{Descriptor: info.descriptor}}})
		}
		return encodeManifest(m.sequence, &c)
	})
	golden.AddSamples(values, "store.manifest with changes and damage", func(m *manifest) []byte {
		for i := range m.files {
			m.files[i].table, m.files[i].transfer = state.Rows, damagedTransfer+transferKind(i)
		}
		return m.encode()
	})
	golden.AddSamples(values, "store.repairRequest", func(request *repairRequest) []byte {
		var stream bytes.Buffer
		request.needsHistory = false
		_ = writeFrame(&stream, request.encode()) // A buffer never fails.
		return stream.Bytes()
	})
	values.Add("store.repairRequest with needsHistory", (&repairRequest{needsHistory: true}).encode())
	golden.Require(t, "store", values)
}
