package backupfile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.ListFields[Manifest]("json")
	directory, err := Create(t.TempDir())
	requireNoError(t, err)
	defer directory.Close()
	record := schema.Record{Attempt: schema.AttemptID{Term: 11, Sequence: 12}, Request: (&schema.Request{Operation: schema.Checkout, Owner: []byte("owner")}).Append(nil)}
	part := &Part{PartKey: PartKey{Kind: layout.Order, EndSlot: layout.SlotCount, Section: schema.RecordSection}}
	writer := directory.NewPartWriter(part)
	requireNoError(t, writer.Add(record.Append(nil)))
	requireNoError(t, writer.Flush())
	path := directory.getChunkPath(part.Chunks[0])
	compressed, err := os.ReadFile(path)
	requireNoError(t, err)
	items, err := zstd.DecodeTo(nil, compressed)
	requireNoError(t, err)
	values.Add("backupfile.chunk", items)

	part.Chunks[0].SHA256, part.Chunks[0].Size = "checksum", 13 // They depend on the compressor.
	values["backupfile.chunkPath"] = filepath.Base(filepath.Dir(path)) + "/" + filepath.Base(directory.getChunkPath(part.Chunks[0]))
	manifest := &Manifest{ClusterID: "cluster", Parts: []*Part{part}}
	encoded, err := encodeManifest(manifest)
	requireNoError(t, err)
	values.Add("backupfile.manifest", encoded)
	values["backupfile.IDs"] = fmt.Sprint(manifest.ID, " ", manifest.ComputeContentID())
	golden.Require(t, "backupfile", values)
}
