package participant

import (
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The unshared writes of a participant are the creations and patches of SKUs. Any coordinator can have them witnessed, and
// answers with a commit.WitnessedItem.

// witnessTimeout is the time after which a request for a witness is repeated, to the next order group.
const witnessTimeout = 100 * time.Millisecond

// witnessRequests is a leader's state for its commit.WitnessRequest replies.
type witnessRequests struct {
	requiredIndex uint64
	// timeoutAt is zero unless a request is unanswered. timeoutCount selects the order group.
	timeoutAt    time.Time
	timeoutCount int
}

func (p *Participant) addUnsharedWrite(sku []byte) { p.gate.AddWrite(xxh3.Hash(sku)) }

// findUnwitnessedIndex returns the index that must be witnessed before a row is revealed, or 0.
func (p *Participant) findUnwitnessedIndex(name []byte) uint64 {
	if p.gate.GetRequiredIndex() == 0 {
		return 0
	}
	return p.gate.FindWrite(xxh3.Hash(name))
}

// respondWhenWitnessed answers a read of the row with name.
func (p *Participant) respondWhenWitnessed(caller rpc.Caller, name []byte, response schema.Response) {
	p.gate.Respond(p.now, p.findUnwitnessedIndex(name), caller, response, schema.NotLeader)
}

// respondToCatalogWrite also holds a refusal and a count of zero, which reveal earlier writes. Its failure code is not
// schema.NotLeader, which the gateway would take to mean that the write was not applied.
func (p *Participant) respondToCatalogWrite(caller rpc.Caller, request *schema.Request, response schema.Response) {
	var index uint64
	if request.Operation == schema.PatchSKU {
		index = p.findUnwitnessedIndex(request.Owner)
	}
	for i := range request.Rows {
		index = max(index, p.findUnwitnessedIndex(request.Rows[i].Name))
	}
	if p.leader != nil {
		p.leader.catalogIndex = max(p.leader.catalogIndex, index)
	}
	p.gate.Respond(p.now, index, caller, response, schema.Unavailable)
}

func (p *Participant) getPositions(coordinator layout.GroupID) reconcile.Positions {
	own, requiredIndex := p.state.History.GetPosition(), p.gate.GetRequiredIndex()
	own.Index = max(own.Index, requiredIndex) // That can be the entry being applied.
	return reconcile.Positions{
		CoordinatorIndex: p.state.History.GetPeerPosition(coordinator).Index, Participant: own, RequiredIndex: requiredIndex, NeedsSalvage: p.state.NeedsSalvage,
	}
}

// applyPosition executes a commit.PositionItem.
func (p *Participant) applyPosition(coordinator layout.GroupID, packed uint64) {
	received, position := commit.UnpackPosition(packed), p.state.History.GetPeerPosition(coordinator)
	position.Index = received.Index
	p.state.History.SetPeerPosition(coordinator, position)
	if received.HasSuccessor && p.leader != nil {
		p.leader.proposer.ExpectCommand()
	}
}

// applyWitnessed executes a commit.WitnessedItem.
func (p *Participant) applyWitnessed(position replication.HistoryPoint) {
	if !p.state.History.ContainsPoint(position) {
		return
	}
	if p.leader != nil && p.gate.GetWitnessedIndex() < position.Index {
		p.leader.witnessRequests.timeoutAt = time.Time{}
	}
	p.gate.ApplyWitnessed(p.now, position.Index)
}

// requestWitness has the result of Flush. It asks all members of an order group, whose leader may be unknown here.
func (p *Participant) requestWitness(now time.Time) (wakeAt time.Time) {
	r, requiredIndex := &p.leader.witnessRequests, p.gate.GetRequiredIndex()
	if requiredIndex == 0 || p.getRefusal() != schema.OK {
		return time.Time{}
	}
	isOverdue := !r.timeoutAt.IsZero() && !now.Before(r.timeoutAt)
	if isOverdue {
		r.timeoutCount++
	}
	if isOverdue || r.timeoutAt.IsZero() {
		r.timeoutAt = now.Add(witnessTimeout)
	}
	if isOverdue || r.requiredIndex < requiredIndex {
		r.requiredIndex = requiredIndex
		coordinators := p.layout.ListPeers(p.group.ID)
		coordinator := &p.layout.Groups[coordinators[r.timeoutCount%len(coordinators)]]
		term, body := p.prepares.peekSource(coordinator.ID).term, p.getPositions(coordinator.ID).Append(nil)
		for _, member := range coordinator.Members {
			p.sendReply(message.Address{Node: member, Port: message.GetGroupPort(coordinator.ID)}, term, 0, commit.WitnessRequest, body)
		}
	}
	return r.timeoutAt
}
