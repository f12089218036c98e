package formats

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/golden"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var candidateDirectory = flag.String("select-logs", "", "the output of the simulator's -record-logs, from which TestSelectLogs writes this version's file")

// maxLogSize keeps the file small and the replay quick.
const maxLogSize = 48 << 10

// findFeatures returns the commands of a log and their variants.
func findFeatures(t *testing.T, log *sim.RecordedLog) map[string]bool {
	_, group := decodeLayout(t, log)
	features, previous := map[string]bool{}, ""
	for _, entry := range log.Entries {
		commands := entry.Data
		if block, isCompressed := bytes.CutPrefix(commands, []byte{0x80, 0, 2}); isCompressed {
			commands, _ = s2.Decode(nil, block) // The simulator has applied it.
			features["compressed"] = true
		}
		for reader := codec.NewReader(commands); reader.HasMore(); {
			if encoded := reader.ReadBytes(); len(encoded) > 0 {
				definition, _ := command.Find(group.Kind, encoded[0])
				name := fmt.Sprint(group.Kind, " ", definition.Name)
				features[name], features[previous+" before "+name], previous = true, true, name
				for _, variant := range listVariants(group.Kind, encoded) {
					features[name+" "+variant] = true
				}
			}
		}
	}
	return features
}

func listVariants(kind layout.Kind, encoded []byte) (variants []string) {
	reader := codec.NewReader(encoded[1:])
	switch commandType := encoded[0]; {
	case commandType == command.Maintenance:
		return []string{fmt.Sprint(encoded[1], encoded[2])}
	case commandType == command.Reshard:
		return []string{fmt.Sprint(encoded[1])}
	case kind == layout.Order && (commandType == command.Commit || commandType == command.Record):
		if commandType == command.Commit {
			for range reader.ReadCount() {
				reader.ReadUint()
			}
		}
		record, _ := schema.DecodeRecord(reader.PeekRest()) // The simulator has applied it.
		return []string{fmt.Sprint(record.Code, describeRequest(record.Request))}
	case kind == layout.Order:
	case commandType == command.CatalogWrite:
		reader.ReadUint()
		return []string{describeRequest(reader.PeekRest())}
	case commandType == command.StreamBatch:
		_, items := sim.ParseBatch(message.Message{Payload: encoded})
		for _, item := range items {
			variants = append(variants, fmt.Sprint("item ", item.Type))
		}
		commit.ReadHeader(&reader)
		for prepare := new(commit.Prepare); prepare.DecodeNext(&reader); {
			for _, change := range prepare.Changes {
				variants = append(variants, fmt.Sprint("change ", change.Kind, describeRequest(prepare.Request)))
			}
		}
	}
	return variants
}

func describeRequest(encoded []byte) string {
	var r schema.Request
	if r.Decode(encoded) != nil {
		return ""
	}
	return fmt.Sprint(r.Operation, r.Cart.Hold != nil, r.Cart.Payment.IsCard(), r.Restock, r.Refunded != nil, r.Patch.HasSale, r.Patch.HasPurchaseLimit)
}

// canReplay is false for the logs of a test that has added its own kind of write.
func canReplay(t *testing.T, log *sim.RecordedLog) (isReplayed bool) {
	defer func() { isReplayed = recover() == nil }()
	replayLog(t, log)
	return true
}

// TestSelectLogs takes the log with the most new features until none has any. Each feature counts for three logs, because
// a command's effect depends on the state that it meets.
func TestSelectLogs(t *testing.T) {
	if *candidateDirectory == "" {
		t.Skip("scripts/record-logs.sh runs it")
	}
	if version.Supported.Max <= golden.Released {
		t.Fatalf("cluster version %d is released, so its logs are final", version.Supported.Max)
	}
	paths, _ := filepath.Glob(filepath.Join(*candidateDirectory, "*")) // The pattern is valid.
	candidates := map[*sim.RecordedLog]map[string]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		log := new(sim.RecordedLog)
		if err = cmp.Or(err, gob.NewDecoder(bytes.NewReader(content)).Decode(log)); err != nil {
			t.Fatal(err)
		}
		if len(content) <= maxLogSize && canReplay(t, log) {
			candidates[log] = findFeatures(t, log)
		}
	}
	var selected []*sim.RecordedLog
	for useCounts := map[string]int{}; ; {
		scores := map[*sim.RecordedLog]int{}
		for log, features := range candidates {
			for feature := range features {
				scores[log] += max(3-useCounts[feature], 0)
			}
		}
		best := slices.MaxFunc(slices.Collect(maps.Keys(candidates)), func(a, b *sim.RecordedLog) int {
			return cmp.Or(scores[a]-scores[b], len(b.Entries)-len(a.Entries))
		})
		if scores[best] == 0 {
			break
		}
		for feature := range candidates[best] {
			useCounts[feature]++
		}
		selected = append(selected, best)
		delete(candidates, best)
	}
	var content bytes.Buffer
	compressor, err := zstd.NewWriter(&content, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		t.Fatal(err)
	}
	path := fmt.Sprintf("testdata/version-%d.zst", version.Supported.Max)
	if err := cmp.Or(gob.NewEncoder(compressor).Encode(selected), compressor.Close(), os.WriteFile(path, content.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
	t.Logf("%s has %d logs in %d bytes; %d of %d were usable", path, len(selected), content.Len(), len(selected)+len(candidates), len(paths))
}
