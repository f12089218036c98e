package participant

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
)

var _ replication.Prefetcher = (*Participant)(nil)

// PrefetchCommands implements replication.Prefetcher. It loads what the prepares will read, and leaves errors to Apply.
func (p *Participant) PrefetchCommands(commands [][]byte) {
	if !p.store.MayMissRows() && !p.hasCardPayments {
		return
	}
	for _, command := range commands {
		if items := codec.NewReader(command); message.Type(items.ReadUint8()) == message.StreamBatch {
			for commit.ReadHeader(&items); p.prefetched.DecodeNext(&items); {
				// A follower reads nothing for a card.
				if p.leader != nil || len(p.prefetched.Authorization) == 0 {
					p.queueRows(&p.prefetched)
					p.queueAuthorization(&p.prefetched)
				}
			}
		}
	}
	p.loadQueuedRows()
	p.loadQueuedAuthorizations()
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
