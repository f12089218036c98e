package coordinator

import (
	"math"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func (l *leader) receiveMaintenance(caller rpc.Caller, request *schema.Request) {
	action, isValid := l.maintainer.Decode(request)
	switch {
	case !isValid || action.Action == schema.StartRestore && action.Number > math.MaxInt32: // A key has 32 bits for the term.
		l.responder.RespondCode(caller, schema.InvalidRequest)
		return
	case action.Action == schema.ExportItems:
		l.exportItems(caller, *request, &action)
		return
	case l.resharder.GetPhase() != reshard.Serving:
		l.responder.RespondCode(caller, schema.NotLeader) // No target could inherit its effect.
		return
	case action.Action == schema.StartBackup:
		l.startBarrier(action.Number)
	case action.Action == schema.StartRestore && (!l.maintainer.Mode.CanStartRestore() || l.countTransactions() > 0):
		// A transaction could commit after the command has found the store empty.
	default:
		l.maintainer.Propose(l.now, l.proposer, &action)
	}
	l.maintainer.RespondWithState(l.proposer, l.state.History, caller, &action, func(result *schema.GroupState) {
		result.PendingCount, result.Losses = uint64(l.countPossibleWrites()), l.losses
		for _, s := range l.streams {
			if s.IsPayment() {
				result.CommitCount += l.digests.GetDigest(s.group).Count
			}
		}
	})
}

// refuseStoppedWrite confirms the leadership, because a later leader may have stored an outcome under the key.
func (l *leader) refuseStoppedWrite(t *transaction, code schema.Code) {
	for _, w := range t.ListWaiters() {
		l.confirmRead(w.Caller, func() { l.responder.RespondCode(w.Caller, code) })
	}
	l.removeTransaction(t)
}

func (l *leader) countTransactions() int { return l.transactions.Len() + len(l.creations) }

// countPossibleWrites omits the lookups of a group whose writes are stopped, each of which ends with a replay or a refusal.
func (l *leader) countPossibleWrites() int {
	count := l.countTransactions()
	if l.maintainer.Mode == schema.ReadOnly {
		for t := range l.transactions.All() {
			if t.GetState() == scheduler.LookingUp {
				count--
			}
		}
	}
	return count
}

// startBarrier puts all attempts so far into the backup with epoch, and all later ones outside it. Those that are still
// voting are retried, since their next vote could depend on another coordinator's commit from after its barrier.
func (l *leader) startBarrier(epoch uint64) {
	if epoch <= max(l.proposedEpoch, l.maintainer.Barrier.Epoch) {
		return
	}
	l.proposedEpoch = epoch
	for a := range l.attempts.ListVoting() {
		l.ConcludeAttempt(l.now, a, twophase.AbortCode)
	}
	boundary := schema.AttemptID{Term: l.term, Sequence: l.attempts.GetNextSequence()}
	l.maintainer.Propose(l.now, l.proposer, &schema.Maintenance{Action: schema.StartBackup, Number: epoch, To: boundary})
}

// isHoldingDecisions reports whether decisions wait for a DecisionFailpoint, or for the other groups' barriers.
func (l *leader) isHoldingDecisions() bool {
	epoch := l.maintainer.GetPausedEpoch(l.now, l.proposer)
	return l.failpoint.Decisions || epoch != 0 && epoch <= max(l.proposedEpoch, l.maintainer.Barrier.Epoch)
}

func (l *leader) proposeHeldDecisions() {
	if len(l.heldAttempts) == 0 || l.isHoldingDecisions() {
		return
	}
	held := l.heldAttempts
	l.heldAttempts = nil
	for _, a := range held {
		l.attempts.Advance(&a.Attempt)
	}
}

// addBarrier must precede the decision of every attempt from the boundary on.
func (s *outgoingStream) addBarrier(now time.Time) {
	if barrier := s.leader.maintainer.Barrier; barrier.Epoch > 0 {
		s.AddItem(now, barrier.Append([]byte{byte(commit.BarrierItem)}))
	}
}

func (l *leader) exportItems(caller rpc.Caller, request schema.Request, action *schema.Maintenance) {
	if firstUndecided := (schema.AttemptID{Term: l.term, Sequence: l.attempts.GetFirstSequence()}); firstUndecided.Compare(action.To) < 0 {
		l.responder.RespondCode(caller, schema.NotLeader) // The gateway asks again, and this leader may be deposed.
		return
	}
	table := l.maintainer.GetTable(action)
	l.reads.Serve(caller, request.Limit, func(reader state.Reader) schema.Response {
		if table.GetSpec().Scope == state.FeedScope {
			return l.table.NewView(reader).ExportEvents(&request, action.From, action.To)
		}
		return commit.ExportAttempts(reader, table, action, &request)
	})
}

func (c *Coordinator) applyMaintenance(now time.Time, encoded []byte) {
	switch action := c.maintainer.Apply(encoded); {
	case action.Action == schema.StartBackup && c.leader != nil:
		for _, s := range c.leader.streams {
			if s.IsOpen() {
				s.addBarrier(now)
			}
		}
	case action.Action == schema.StartRestore:
		// New attempts must sort after the restored ones.
		c.termOffset += action.Number
		c.table.Holds.Unpaired = holds.UnpairedCounts{}
		if c.leader != nil {
			c.leader.advanceTerm(c.proposer.GetTerm() + c.termOffset + 1)
		}
	case action.Action == schema.FinishRestore:
		c.areSalesVerified = false // The backup can have a loss that no release recorded.
		reader := codec.NewReader(action.Items)
		c.addLosses(schema.ReadAcceptedLosses(&reader))
		c.holdsActiveFrom = 0 // It says nothing of the restored holds.
		if unpaired := c.table.Holds.Unpaired; unpaired != nil && c.getRefusal() == schema.OK {
			c.leader.skipEndedHolds(now, unpaired)
		} else if c.leader != nil {
			c.leader.expirer.restartScans(0)
		}
		c.table.Holds.Unpaired = nil
	case action.Action == schema.ImportItems || action.Action == schema.ImportItemsWithEvents:
		for reader := codec.NewReader(action.Items); reader.HasMore(); {
			c.importItem(&action, reader.ReadBytes())
		}
	}
}

func (c *Coordinator) importItem(action *schema.Maintenance, item []byte) {
	switch {
	case action.Section == schema.EventSection:
		c.table.ImportEvent(item)
	case action.Action == schema.ImportItemsWithEvents:
		c.table.RestoreRecord(item)
	default:
		c.table.ImportRecord(item)
	}
}
