package formats

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/golden"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// readLogs returns the logs of all cluster versions, by a name that starts with their file's.
func readLogs(t *testing.T) map[string]*sim.RecordedLog {
	paths, _ := filepath.Glob("testdata/*.zst") // The pattern is valid.
	logsByName := map[string]*sim.RecordedLog{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil {
			content, err = zstd.DecodeTo(nil, content)
		}
		var logs []*sim.RecordedLog
		if err == nil {
			err = gob.NewDecoder(bytes.NewReader(content)).Decode(&logs)
		}
		if err != nil {
			t.Fatalf("read %s: %v", path, err)
		}
		for i, log := range logs {
			logsByName[fmt.Sprintf("%s/%03d", strings.TrimSuffix(filepath.Base(path), ".zst"), i)] = log
		}
	}
	return logsByName
}

func decodeLayout(t *testing.T, log *sim.RecordedLog) (*layout.Layout, *layout.Group) {
	l, err := layout.New(nil, log.HashSeed).DecodeGroups(log.Groups)
	if err != nil {
		t.Fatal(err)
	}
	l = layout.New(l.Groups, l.HashSeed) // This adds the metadata group.
	return l, l.FindGroupByID(log.Group)
}

// replayLog returns, for the checkpoint's metadata and for each table with rows, a hash of its states after every entry.
func replayLog(t *testing.T, log *sim.RecordedLog) map[string]uint64 {
	l, group := decodeLayout(t, log)
	store, outbox, random := state.NewMemoryStore(), new(golden.Recorder).NewOutbox(), rand.New(rand.NewPCG(0, 0))
	var machine replication.StateMachine
	switch group.Kind {
	case layout.Order:
		machine = coordinator.New(l, group, store, outbox, random)
	case layout.Metadata:
		machine = metadata.NewStateMachine(nil, outbox, slog.New(slog.DiscardHandler))
	default:
		machine = participant.New(l, group, store, outbox, random)
	}
	hashes := map[string]uint64{}
	history, skipped, err := replication.ReplayLog(group, store, machine, raftlog.GroupLog{Entries: log.Entries}, func(index uint64) {
		hashes["metadata"] = xxh3.HashSeed(machine.EncodeMetadata(), hashes["metadata"])
		for table := state.Outcomes; table < state.TableCount; table++ {
			name := table.GetSpec().Name
			store.Scan(table, nil, func(key, value []byte) bool {
				hashes[name] = xxh3.HashSeed(value, xxh3.HashSeed(key, hashes[name]+index))
				return true
			})
		}
	})
	if err != nil || skipped != nil {
		t.Fatalf("ReplayLog returned %v and %v", skipped, err)
	}
	hashes["history"] = xxh3.HashString(fmt.Sprint(history.Chain, history.PeerPositions))
	return hashes
}

// Replicas with two binaries must reach the same rows and checkpoints from the same log.
func TestRecordedLogsApplyAsBefore(t *testing.T) {
	values, usedTables := golden.Values{}, map[string]bool{state.RefundIndex.GetSpec().Name: true} // Only format 1 wrote that one.
	for name, log := range readLogs(t) {
		_, group := decodeLayout(t, log)
		hashes := replayLog(t, log)
		var fields []string
		for _, table := range slices.Sorted(maps.Keys(hashes)) {
			usedTables[table], fields = true, append(fields, fmt.Sprintf("%s=%08x", table, hashes[table]>>32))
		}
		values[name+" "+group.Kind.String()] = strings.Join(fields, ", ")
	}
	golden.Require(t, "logs", values)
	for table := state.Outcomes; table < state.TableCount; table++ {
		if name := table.GetSpec().Name; !usedTables[name] {
			t.Errorf("no recorded log writes the table %q; record some with scripts/record-logs.sh", name)
		}
	}
}

func TestRecordedLogsHaveEveryCommand(t *testing.T) {
	isRecorded, values := map[string]bool{}, golden.Values{}
	for _, log := range readLogs(t) {
		for feature := range findFeatures(t, log) {
			isRecorded[feature] = true
		}
	}
	for _, kind := range []layout.Kind{layout.Order, layout.Inventory, layout.Payment, layout.Metadata} {
		for commandType := range 256 {
			definition, exists := command.Find(kind, byte(commandType))
			if !exists {
				continue
			}
			name := fmt.Sprint(kind, " ", definition.Name)
			values["command "+name] = fmt.Sprint(commandType, " since ", definition.Since)
			if !definition.IsRetired && !isRecorded[name] {
				t.Errorf("no recorded log has the command %s; record some with scripts/record-logs.sh", name)
			}
			if definition.Since <= golden.Released && !slices.Contains(golden.ListNames(t), "command "+name) {
				t.Errorf("the command %s is new, but its Since is the released version %d", name, definition.Since)
			}
		}
	}
	golden.Require(t, "commands", values)
}
