package reshard

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	// pollInterval follows a page after which the source had no more.
	pollInterval = 10 * time.Millisecond
	// pageTimeout is the silence after which a query is repeated.
	pageTimeout = routeLifetime + resendInterval
	// maxUnappliedPageCount overlaps the read of a page with the commit of the previous one, and paces the copy by the target's apply.
	maxUnappliedPageCount = 2
)

// pull is a target leader's copy of one source. It has one query at a time.
type pull struct {
	source *layout.Group
	// proposed includes the pages that are not yet applied.
	proposed position
	// nonce changes with each reply.
	nonce      uint64
	queryAt    time.Time
	isComplete bool
}

// pageQuery asks for the page after a position. The driver also takes the target's progress from it.
type pageQuery struct {
	nonce uint64
	position
	// isCaughtUp means that the last page from each source was complete.
	isCaughtUp bool
	// ready is the cutover whose final pages the target has applied, or zero.
	ready layout.Cutover
}

func (q *pageQuery) append(buffer []byte) []byte {
	buffer = codec.AppendBool(q.position.append(codec.AppendUint(buffer, q.nonce)), q.isCaughtUp)
	return codec.AppendUint(codec.AppendUint(buffer, q.ready.ID), q.ready.TermOffset)
}

func readPageQuery(reader *codec.Reader) pageQuery {
	return pageQuery{reader.ReadUint(), readPosition(reader), reader.ReadBool(), layout.Cutover{ID: reader.ReadUint(), TermOffset: reader.ReadUint()}}
}

// flushTarget has the result of Flush.
func (l *leader) flushTarget(now time.Time) (wakeAt time.Time) {
	for _, source := range l.step.Sources[len(l.pulls):] {
		imported, _ := l.findImport(source.ID)
		l.pulls = append(l.pulls, &pull{source: source, proposed: imported.position, nonce: l.Random.Uint64()})
	}
	query := pageQuery{isCaughtUp: true, ready: l.findReadyCutover(l.step.Sources)}
	for _, p := range l.pulls {
		query.isCaughtUp = query.isCaughtUp && p.isComplete
	}
	if query.ready != l.reportedCutover {
		l.reportedCutover, l.pulls[0].queryAt = query.ready, now
	}
	for _, p := range l.pulls {
		if applied, _ := l.findImport(p.source.ID); p.proposed.pageCount >= applied.pageCount+maxUnappliedPageCount {
			continue
		}
		// A source with other slots still has an Inheritance, and takes part in the freeze.
		if !now.Before(p.queryAt) {
			query.nonce, query.position, p.queryAt = p.nonce, p.proposed, now.Add(pageTimeout)
			l.send(now, p.source, query.append(l.newPayload(pageRequest)))
		}
		wakeAt = message.GetEarlier(wakeAt, p.queryAt)
	}
	return wakeAt
}

func (l *leader) receivePage(now time.Time, source *layout.Group, reader *codec.Reader) {
	nonce := reader.ReadUint()
	for _, p := range l.pulls {
		if p.source.ID != source.ID || p.nonce != nonce || l.phase != Importing {
			continue
		}
		p.nonce, p.queryAt = p.nonce+1, now.Add(pollInterval)
		if !reader.HasMore() {
			p.isComplete = true
			return
		}
		encoded := reader.PeekRest()
		received := readPage(reader)
		if reader.Err() != nil || received.pageCount != p.proposed.pageCount+1 {
			return
		}
		if p.isComplete = received.isComplete; !p.isComplete {
			p.queryAt = now
		}
		if received.itemCount > 0 || received.cutoverID != p.proposed.cutoverID || !bytes.Equal(received.cursor, p.proposed.cursor) {
			p.proposed = received.position
			l.proposer.EndEntry() // The events of an entry are one value, which each page of the feed decodes.
			l.proposer.Propose(append(codec.AppendUint(newCommand(importPage), uint64(source.ID)), encoded...))
			l.proposer.EndEntry() // In a round, the page would delay the next round of the node's serving groups.
		}
	}
}
