package gateway

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const probePollInterval = time.Millisecond

// ClientProbe tests whether a client still waits. Any goroutine may finish it.
type ClientProbe struct {
	isFinished  atomic.Bool
	isConfirmed bool
}

// Finish must be called once.
func (p *ClientProbe) Finish(isConfirmed bool) {
	p.isConfirmed = isConfirmed
	p.isFinished.Store(true)
}

// GetResult returns false twice until Finish.
func (p *ClientProbe) GetResult() (isFinished, isConfirmed bool) {
	isFinished = p.isFinished.Load()
	return isFinished, isFinished && p.isConfirmed
}

type probedQuery struct {
	rpc.WaitQuery
	probe *ClientProbe
}

// answerWaitQuery forwards the query for a relayed call to the gateway that has its client.
func (g *Gateway) answerWaitQuery(query rpc.WaitQuery) {
	p := g.findPending(query.RequestID)
	if p != nil && p.submission.origin != nil {
		if g.round.isCongested() { // The reply then shares the packets of requests, instead of reaching the leader alone.
			token := codec.AppendUint(codec.AppendUint(nil, uint64(query.ReplyTo.Node)), uint64(query.ReplyTo.Port))
			query.Token, query.ReplyTo = codec.AppendBytes(token, query.Token), message.Address{Node: g.self, Port: g.round.port}
		}
		g.selectWaitSender(p).SendQuery(*p.submission.origin, query.ReplyTo, query.Token)
		return
	}
	if p != nil && p.submission.ProbeClient != nil {
		if probe := p.submission.ProbeClient(); probe != nil {
			query.Token = bytes.Clone(query.Token)
			g.probedQueries = append(g.probedQueries, probedQuery{query, probe})
			return
		}
	}
	g.sendWaitReply(query, p)
}

// forwardWaitReplies takes the replies to queries in whose tokens answerWaitQuery has put the leader's address.
func (g *Gateway) forwardWaitReplies(reader *codec.Reader) {
	for encoded, isWaiting := range rpc.ReadWaitReplies(reader) {
		token := codec.NewReader(encoded)
		query := rpc.WaitQuery{ReplyTo: message.Address{Node: layout.NodeID(token.ReadUint()), Port: message.Port(token.ReadUint())}, Token: token.ReadBytes()}
		if token.Err() == nil {
			g.round.hasRelayTraffic = true
			g.round.waitSender.SendReply(query, isWaiting)
		}
	}
}

// sendWaitReply takes nil if the client is not known to wait.
func (g *Gateway) sendWaitReply(query rpc.WaitQuery, p *pendingCall) {
	isWaiting := p != nil && !g.checkAbandoned(p)
	if isWaiting && p.livenessCheckedAt == 0 {
		f := g.getFlow(p)
		p.livenessCheckedAt, f.lastCheckedStart = g.now, max(f.lastCheckedStart, p.startedAt)
	}
	g.selectWaitSender(p).SendReply(query, isWaiting)
}

func (g *Gateway) answerProbedQueries() {
	if g.now < g.probePollAt {
		return
	}
	g.probePollAt = g.now + probePollInterval
	g.probedQueries = slices.DeleteFunc(g.probedQueries, func(q probedQuery) bool {
		switch isFinished, isConfirmed := q.probe.GetResult(); {
		case isConfirmed:
			g.sendWaitReply(q.WaitQuery, g.findPending(q.RequestID))
		case isFinished:
			g.sendWaitReply(q.WaitQuery, nil)
		default:
			return false
		}
		return true
	})
}
