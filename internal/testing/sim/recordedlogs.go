package sim

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

var logDirectory = flag.String("record-logs", "", "the directory that gets the committed log of each group of each run, for package formats")

// RecordedLog is the committed log of one group. Files have it in the encoding of package gob, so its names are final.
type RecordedLog struct {
	HashSeed uint64
	// Groups is the result of layout.Layout.AppendGroups.
	Groups  []byte
	Group   layout.GroupID
	Entries []raftlog.Entry
}

func (s *Simulation) recordLogs() error {
	if *logDirectory == "" || s.HasSeveralHistories {
		return nil
	}
	var err error
	for id, history := range s.Groups {
		if len(history.Committed) > 0 {
			var content bytes.Buffer
			log := RecordedLog{s.Layout.HashSeed, s.Layout.AppendGroups(nil), layout.GroupID(id), history.Committed}
			if id >= len(s.Layout.Groups) {
				log.Group = layout.MetadataGroupID
			}
			path := filepath.Join(*logDirectory, fmt.Sprintf("%x-%d", s.traceHash, id))
			err = errors.Join(err, gob.NewEncoder(&content).Encode(log), os.WriteFile(path, content.Bytes(), 0o644))
		}
	}
	return err
}
