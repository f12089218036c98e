// Package commit defines the messages between a coordinator and a participant.
//
// Each coordinator term has one ordered stream of batches to each participant, numbered from 1. The participant's
// replicated state records its position: a duplicate changes nothing and a gap is refused, so a prepare can never follow
// its own decision. Batch 1 changes no row. It fences older terms, and its reply is an Opening.
package commit

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// UnknownSequence bounds the attempts of a term in a checkpoint that has only the stream's term.
const UnknownSequence = 1<<64 - 1

// OpeningNumber is the number of a stream's first batch.
const OpeningNumber = 1

// Header starts a batch, where Group is the coordinator, and a reply, where Group is the participant.
type Header struct {
	Group        layout.GroupID
	Term, Number uint64
}

// NewPayload returns a payload that starts with h and has room for bodySize more bytes.
func (h Header) NewPayload(messageType message.Type, bodySize int) []byte {
	payload := append(make([]byte, 0, 20+bodySize), byte(messageType))
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(payload, uint64(h.Group)), h.Term), h.Number)
}

// ReadHeader reads the Header after a payload's type.
func ReadHeader(reader *codec.Reader) Header {
	return Header{Group: layout.GroupID(reader.ReadUint()), Term: reader.ReadUint(), Number: reader.ReadUint()}
}

// ItemType is the first byte of each item of a batch. Batches are stored in participants' logs.
type ItemType uint8

// A PrepareItem continues with a length-prefixed Prepare, and a decision with a schema.AttemptID.
const (
	PrepareItem ItemType = iota + 1
	CommitItem
	AbortItem
	// A DigestItem is retired. It continues with the reconcile.CommitDigest that the participant adopted after an accepted loss.
	DigestItem
	// A BarrierItem continues with a schema.Barrier.
	BarrierItem
	// An AbortFormat1Item ends the remaining prepares of format 1, which sent no decision after a refusal.
	AbortFormat1Item
	// A HistoryItem starts the second batch. It continues with a StreamStart.
	HistoryItem
	// A ProbeItem is all of the opening batch. It continues with the participant's last position that the coordinator has logged.
	// Earlier releases also put it in later batches, where it has no effect.
	ProbeItem
	// A LossItem is retired. It continues with a list of schema.AcceptedLoss.
	LossItem
	// A PositionItem continues with the result of Position.Pack.
	PositionItem
	// A WitnessedItem continues with a replication.HistoryPoint of the participant that a group on other disks has stored.
	WitnessedItem
	// A SalvageItem sets reconcile.State.NeedsSalvage.
	SalvageItem
	// A ServiceTimeItem continues with the coordinator's reconcile.ServiceTime in the stream's history. It needs version.Second.
	ServiceTimeItem
)

// StreamStart is what a participant remembers of the coordinator that has last used its stream.
type StreamStart struct {
	Position replication.HistoryPoint
	// AdoptedBackupID is retired and 0. Earlier releases gave it to a participant whose loss of that restore was accepted.
	AdoptedBackupID uint64
}

// Append appends the encoding of s.
func (s StreamStart) Append(buffer []byte) []byte {
	return codec.AppendUint(s.Position.Append(buffer), s.AdoptedBackupID)
}

// ReadStreamStart reads a value written by StreamStart.Append.
func ReadStreamStart(reader *codec.Reader) StreamStart {
	return StreamStart{replication.ReadHistoryPoint(reader), reader.ReadUint()}
}

// Position is the content of a PositionItem.
type Position struct {
	// Index is the coordinator's applied one, in the leadership of the stream's HistoryItem.
	Index uint64
	// HasSuccessor predicts a batch in the coordinator's next round, which can confirm the participant's reads.
	HasSuccessor bool
}

// Pack returns p as one number.
func (p Position) Pack() uint64 {
	if p.HasSuccessor {
		return p.Index<<1 | 1
	}
	return p.Index << 1
}

// UnpackPosition reverses Position.Pack.
func UnpackPosition(packed uint64) Position { return Position{packed >> 1, packed&1 == 1} }

// AppendDecision appends a CommitItem or an AbortItem.
func AppendDecision(items []byte, id schema.AttemptID, isCommit bool) []byte {
	if isCommit {
		return id.Append(append(items, byte(CommitItem)))
	}
	return id.Append(append(items, byte(AbortItem)))
}

// ChangeKind says what a Change does to an account or a SKU.
type ChangeKind uint8

// The values are stored on disk.
const (
	Purchase     ChangeKind = iota + 1 // debit; checks a SKU's price and sale status; creates an account's charge
	Withdraw                           // debit
	Return                             // credit for a refund; marks an account's charge as refunded
	Supply                             // credit; opens an absent account
	Create                             // opens an absent account with a balance, and ignores an existing one
	WriteOff                           // counts the units of a refund without restock
	CardPurchase                       // creates a charge and uses its authorization; needs no account
	CardReturn                         // marks a card's charge as refunded
	changeKindEnd
)

// The tags take the position of a ChangeKind, after the changes: before Prepare.QueueTimeout and Prepare.Request.
const (
	queueTag   = 254
	requestTag = 255
)

// Change is one row's part of a transaction. A Prepare names each row at most once.
type Change struct {
	Kind          ChangeKind
	Name          []byte
	Amount, Price int64
}

// Prepare asks a participant to reserve Changes for the attempt with a Sequence in the stream's term.
type Prepare struct {
	Sequence uint64
	// CreatedAt completes the charge of a Purchase or the record of Request, and Order identifies the charge of a Return.
	CreatedAt int64
	Order     schema.AttemptID
	Changes   []Change
	// Authorization is that of a CardPurchase, which is then the only change.
	Authorization []byte
	// Request is the encoded schema.Request of a transfer, which the participant stores with the commit. It is empty for
	// other operations, and in the logs of earlier releases.
	Request []byte
	// QueueTimeout is set, from version.Second on, for a cart that prepares its inventory groups one at a time in their order.
	// It is how many milliseconds its coordinator waits in a queue. HasPriority adds that it has reserved an earlier one.
	// For a credit, QueueTimeout is the wait after which it passes the debits. HasPriority adds that it has other
	// participants, and must therefore also pass debits that have waited for long.
	QueueTimeout uint32
	HasPriority  bool
}

// Append appends the encoding of p.
func (p *Prepare) Append(buffer []byte) []byte {
	buffer = p.Order.Append(codec.AppendInt(codec.AppendUint(buffer, p.Sequence), p.CreatedAt))
	for _, change := range p.Changes {
		buffer = codec.AppendInt(codec.AppendInt(codec.AppendBytes(append(buffer, byte(change.Kind)), change.Name), change.Amount), change.Price)
		if change.Kind == CardPurchase {
			buffer = codec.AppendBytes(buffer, p.Authorization)
		}
	}
	if p.QueueTimeout > 0 || p.HasPriority {
		buffer = codec.AppendBool(codec.AppendUint(append(buffer, queueTag), uint64(p.QueueTimeout)), p.HasPriority)
	}
	if len(p.Request) > 0 {
		buffer = codec.AppendBytes(append(buffer, requestTag), p.Request)
	}
	return buffer
}

// Decode replaces p, reusing the capacity of Changes.
func (p *Prepare) Decode(data []byte) error {
	reader := codec.NewReader(data)
	// The compiler would build a composite literal on the stack and copy it, which stalls on the stores just before.
	p.Sequence, p.CreatedAt, p.Order = reader.ReadUint(), reader.ReadInt(), schema.ReadAttemptID(&reader)
	p.Changes, p.Authorization, p.Request, p.QueueTimeout, p.HasPriority = p.Changes[:0], nil, nil, 0, false
	for reader.HasMore() {
		kind := ChangeKind(reader.ReadUint8())
		if kind == requestTag {
			p.Request = reader.ReadBytes()
			continue
		}
		if kind == queueTag {
			p.QueueTimeout, p.HasPriority = uint32(reader.ReadUint()), reader.ReadBool()
			continue
		}
		if kind == 0 || kind >= changeKindEnd {
			return fmt.Errorf("unknown change kind %d", kind)
		}
		p.Changes = slices.Grow(p.Changes, 1)[:len(p.Changes)+1]
		change := &p.Changes[len(p.Changes)-1]
		change.Kind, change.Name, change.Amount, change.Price = kind, reader.ReadBytes(), reader.ReadInt(), reader.ReadInt()
		if kind == CardPurchase {
			p.Authorization = reader.ReadBytes()
		}
	}
	return reader.Err()
}

// DecodeNext skips to the next prepare among a batch's items and decodes it. It returns false if there is none.
func (p *Prepare) DecodeNext(items *codec.Reader) bool {
	return SkipToItem(items, PrepareItem) && p.Decode(items.ReadBytes()) == nil
}

// SkipToItem advances items beyond the type of the next item that has itemType. It returns false if there is none.
func SkipToItem(items *codec.Reader, itemType ItemType) bool {
	for items.HasMore() {
		switch ItemType(items.ReadUint8()) {
		case itemType:
			return true
		case PrepareItem:
			items.ReadBytes()
		case AbortFormat1Item, SalvageItem:
		case DigestItem:
			reconcile.ReadCommitDigest(items)
		case HistoryItem:
			ReadStreamStart(items)
		case PositionItem:
			items.ReadUint()
		case ServiceTimeItem:
			reconcile.ReadServiceTime(items)
		case ProbeItem, WitnessedItem:
			replication.ReadHistoryPoint(items)
		case LossItem:
			schema.ReadAcceptedLosses(items)
		case BarrierItem:
			schema.ReadBarrier(items)
		default:
			schema.ReadAttemptID(items)
		}
	}
	return false
}
