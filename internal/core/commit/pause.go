package commit

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Groups pass a backup's barrier at different times. If one acknowledged a write after its barrier, the client's next write
// could still precede another group's. So each leader logs no write from its barrier until the command has seen all barriers.

// MaxPauseTimeout bounds the delay that a failed command can cause.
const MaxPauseTimeout = time.Minute

// BackupLeaseDuration is how long a participant's leader keeps any number of a backup's rows without a renewal.
const BackupLeaseDuration = 20 * time.Second

// pause is the state of one leader. One that ends with its term or at its deadline is not completed, and the command starts again.
type pause struct {
	id, epoch, term uint64
	// deadline is zero once the pause has ended.
	deadline    time.Time
	completedID uint64
}

// GetPausedEpoch returns the epoch whose barrier no write may follow yet, or 0.
func (m *Maintainer) GetPausedEpoch(now time.Time, proposer *replication.Proposer) uint64 {
	if m.pause.deadline.IsZero() {
		return 0
	}
	if m.pause.term != proposer.GetTerm() || !now.Before(m.pause.deadline) {
		m.pause.deadline = time.Time{}
		return 0
	}
	return m.pause.epoch
}

func (m *Maintainer) startPause(now time.Time, proposer *replication.Proposer, action *schema.Maintenance) {
	id := action.BackupID
	if id == m.pause.id && proposer.GetTerm() == m.pause.term || action.Number <= m.Barrier.Epoch {
		return
	}
	m.pause = pause{id: id, epoch: action.Number, term: proposer.GetTerm(), deadline: now.Add(min(action.Timeout, MaxPauseTimeout))}
	proposer.ConfirmRead(func(time.Time, bool) {
		if m.pause.id == id && m.pause.epoch <= m.Barrier.Epoch { // The barrier was already proposed, and perhaps later writes.
			m.pause.deadline, m.pause.completedID = time.Time{}, 0
		}
	})
}

func (m *Maintainer) endPause(now time.Time, proposer *replication.Proposer, action *schema.Maintenance) {
	if m.pause.id == action.BackupID && m.GetPausedEpoch(now, proposer) != 0 {
		m.pause.deadline, m.pause.completedID = time.Time{}, m.pause.id
	}
}
