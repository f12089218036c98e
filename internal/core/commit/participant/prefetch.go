package participant

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
)

var _ replication.Prefetcher = (*Participant)(nil)

// PrefetchCommands implements replication.Prefetcher. It loads what the prepares will read, and leaves errors to Apply.
func (p *Participant) PrefetchCommands(commands [][]byte) {
	if !p.store.MayMissRows() && !p.payments.HasCardPayments() {
		return
	}
	for _, encoded := range commands {
		reader := codec.NewReader(encoded)
		switch reader.ReadUint8() {
		case command.StreamBatch:
			p.queueBatch(&reader, true)
		case command.BatchWithRows:
			p.queueUnknownRows(splitLoggedRows(&reader))
			p.queueBatch(&reader, false)
		}
	}
	p.loadQueuedRows()
	p.payments.LoadQueuedAuthorizations()
}

// queueBatch queues what the prepares of batch need. A follower reads nothing for a card, and a purchase's account only
// if needsPurchases is set.
func (p *Participant) queueBatch(batch *codec.Reader, needsPurchases bool) {
	commit.ReadHeader(batch)
	for prepare := &p.prefetched; prepare.DecodeNext(batch); {
		isPurchase := len(prepare.Changes) > 0 && prepare.Changes[0].Kind == commit.Purchase
		if p.leader != nil || len(prepare.Authorization) == 0 && (needsPurchases || !isPurchase) {
			p.queueRows(prepare)
			p.payments.QueueAuthorization(prepare)
		}
	}
}

func (p *Participant) queueRows(prepare *commit.Prepare) {
	for i := range prepare.Changes {
		p.rowNames = append(p.rowNames, prepare.Changes[i].Name)
	}
}

func (p *Participant) loadQueuedRows() {
	p.store.LoadRows(p.rowNames)
	clear(p.rowNames)
	p.rowNames = p.rowNames[:0]
}
