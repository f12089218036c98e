package participant

import (
	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/message"
	"heathmoor.example/checkoutdb/internal/replication"
	"heathmoor.example/checkoutdb/internal/stream"
)

var _ replication.Prefetcher = (*Participant)(nil)

// PrefetchCommands implements replication.Prefetcher. It loads the rows of all prepares, and leaves errors to Apply.
func (p *Participant) PrefetchCommands(commands [][]byte) {
	if !p.store.MayMissRows() {
		return
	}
	for _, command := range commands {
		if items := codec.NewReader(command); message.Type(items.ReadUint8()) == message.StreamBatch {
			for stream.ReadHeader(&items); p.prefetched.DecodeNext(&items); {
				p.queueRows(&p.prefetched)
			}
		}
	}
	p.loadQueuedRows()
}

func (p *Participant) queueRows(prepare *stream.Prepare) {
	for i := range prepare.Changes {
		p.rowNames = append(p.rowNames, prepare.Changes[i].Name)
	}
}

func (p *Participant) loadQueuedRows() {
	p.store.LoadRows(p.rowNames)
	clear(p.rowNames)
	p.rowNames = p.rowNames[:0]
}
