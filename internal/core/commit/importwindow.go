package commit

import (
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// importWindow is a leader's batches of a restore that are not yet applied. A client sends several at a time, so that their
// transfer, replication and apply overlap, and they can arrive in any order.
type importWindow struct {
	term, backupID uint64
	// nextNumber is that of the first batch that the leader has not proposed.
	nextNumber uint64
	// early has the commands of later batches, by number.
	early map[uint64][]byte
}

// batchProposer is the part of replication.Proposer that a window uses.
type batchProposer interface {
	GetTerm() uint64
	Propose(command []byte)
	EndEntry()
}

// proposeBatch logs the batches in order. It omits copies, which would congest the links that made the original slow.
func (m *Maintainer) proposeBatch(proposer batchProposer, action *schema.Maintenance) {
	if m.Mode != schema.Restoring || action.BackupID != m.BackupID {
		return
	}
	w := &m.imports
	if w.early == nil || w.term != proposer.GetTerm() || w.backupID != m.BackupID {
		*w = importWindow{term: proposer.GetTerm(), backupID: m.BackupID, nextNumber: m.ImportCount, early: map[uint64][]byte{}}
	}
	if action.Number < w.nextNumber || action.Number >= m.ImportCount+schema.ImportWindowSize {
		return
	}
	for w.early[action.Number] = action.Append([]byte{command.Maintenance}); w.early[w.nextNumber] != nil; w.nextNumber++ {
		proposer.EndEntry() // The events of an entry are one value, which each page of the feed decodes.
		proposer.Propose(w.early[w.nextNumber])
		delete(w.early, w.nextNumber)
	}
}
