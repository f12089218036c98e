package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ReplayedHistory is the position of a stopped replica whose whole log has been applied.
type ReplayedHistory struct {
	// Chain has the points from which each history ID and term holds.
	Chain []HistoryPoint `json:"chain"`
	// Last is the last entry, and Committed the last one that the replica knew to be committed.
	Last      HistoryPoint `json:"last"`
	Committed HistoryPoint `json:"committed"`
	// ServedTerm is the last term whose leader is known to have matched all its peers and been confirmed, or 0.
	// A rolled-back group elects leaders too, but they never get that far.
	ServedTerm uint64 `json:"served_term,omitempty"`
	// PeerPositions has the last known entry of each peer's log. Only a leader that serves sends one.
	PeerPositions map[layout.GroupID]HistoryPoint `json:"peer_positions,omitempty"`
}

// Summarize returns the Chain and the Last entry of the applied history. The caller must not modify Chain.
func (h History) Summarize() ReplayedHistory {
	return ReplayedHistory{Chain: h.replica.getChain(), Last: h.GetPosition()}
}

// MayContain reports whether h reaches the index of point, and has no other entry there as far as Chain shows.
func (h *ReplayedHistory) MayContain(point HistoryPoint) bool {
	return point.Index <= h.Last.Index && !historyChain(h.Chain).contradicts(point, h.Last.Index)
}

// Proves reports whether h is known to have the entry at point. The first release's entries have no ID, and so no proof.
func (h *ReplayedHistory) Proves(point HistoryPoint) bool {
	return point.ID != 0 && h.FindPoint(point.Index).ID == point.ID && h.MayContain(point)
}

// FindPoint returns the point of the entry at index, with the ID and the term 0 if Chain starts after it.
func (h *ReplayedHistory) FindPoint(index uint64) HistoryPoint {
	point, _ := historyChain(h.Chain).findPoint(index)
	return point
}

// ReplayLog applies to machine the entries of log that follow the checkpoint of store. It includes the uncommitted ones,
// since a leader may have committed and acknowledged them. skipped says why it has left out entries, and is otherwise nil.
// onApplied follows each entry.
func ReplayLog(
	group *layout.Group, store state.Store, machine StateMachine, log raftlog.GroupLog, onApplied func(index uint64),
) (history ReplayedHistory, skipped, err error) {
	r, err := NewReplica(ReplicaOptions{Group: group, Store: store, Random: rand.New(rand.NewPCG(0, 0)), CheckpointInterval: time.Hour}, machine)
	if err != nil {
		return history, nil, err
	}
	r.restoreMachine()
	checkpoint, entries := r.applied, log.Entries
	if last := r.getLastPoint(); last.Term == 0 && checkpoint.Index > 0 { // Earlier releases' checkpoints have no chain, and an unknown term matches any.
		r.extendChain(HistoryPoint{Index: checkpoint.Index, ID: last.ID, Term: checkpoint.Term})
	}
	isOverwritten := func(entry raftlog.Entry) bool {
		return entry.Index == checkpoint.Index && entry.Term != checkpoint.Term
	}
	if log.BaseIndex > checkpoint.Index {
		entries = nil
		skipped = fmt.Errorf("the log ends at entry %d, but lacks entries %d to %d", log.BaseIndex+uint64(len(log.Entries)), checkpoint.Index+1, log.BaseIndex)
	} else if slices.ContainsFunc(entries, isOverwritten) { // The process ended between installing a snapshot and resetting its log.
		entries = nil
	}
	for _, entry := range entries {
		if r.applyEntry(time.Time{}, r.decodeEntry(entry)); r.isDiverged.Load() {
			skipped = fmt.Errorf("the log has another history than the store from entry %d on", entry.Index)
			break
		}
		onApplied(r.applied.Index)
	}
	history.Chain = r.getChain()
	history.Last = HistoryPoint{Index: r.applied.Index, ID: history.FindPoint(r.applied.Index).ID, Term: r.applied.Term}
	history.Committed = history.FindPoint(min(max(log.State.Commit, checkpoint.Index), r.applied.Index))
	r.publishReconciliation()
	history.ServedTerm, history.PeerPositions = r.reconciledTerm.Load(), r.peerPositions
	if log.State.IsUnconfirmed() {
		history.ServedTerm = min(history.ServedTerm, log.State.ConfirmedTerm)
	}
	return history, skipped, nil
}
