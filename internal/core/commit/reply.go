package commit

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Status follows the Header of a reply.
type Status uint8

// An Applied reply continues with reconcile.Positions and one Vote for each prepare or, for the opening batch, with an Opening.
const (
	Applied Status = iota + 1
	// Gap has the number of the expected batch in its Header.
	Gap
	NotLeader
	// Superseded answers an opening batch whose term was already used. It continues with the highest such term.
	Superseded
	// ComparisonRequest is unsolicited. Its Header has the applied term and the number of the expected batch, and it continues with
	// reconcile.Evidence. The answer is a message.StreamComparison: a Header, a reconcile.Comparison and the participant's last known position.
	ComparisonRequest
	// Dequeued is unsolicited. It continues with reconcile.Positions and the final Vote of prepares that were Queued.
	Dequeued
	// WitnessRequest is unsolicited. It continues with reconcile.Positions.
	WitnessRequest
	// PaymentDigest answers a message.PaymentDigestQuery, which is only a Header. It continues with the digest of a reconcile.SalesScan.
	PaymentDigest
	// StockVerified and StockDiffers answer a message.StockQuery, which is a Header, the ID of the coordinator's restored
	// backup or 0, and the digest of its reconcile.SalesScan.
	StockVerified
	StockDiffers
	// RowsLost answers a query of a verification that needs unreadable rows. It continues with the known reconcile.Gaps.
	RowsLost
	// PartialPaymentDigest answers a message.PartialSalesQuery, which is a Header, a backup's ID as above, reconcile.Gaps and, for an
	// inventory group, reconcile.UnitCounts. It continues with those gaps and a digest.
	PartialPaymentDigest
)

// Opening is a participant's state when it has fenced a coordinator's earlier terms.
type Opening struct {
	reconcile.Evidence
	// Unresolved has the pending prepares of those terms, in order.
	Unresolved []schema.AttemptID
}

// Append appends the encoding of o.
func (o *Opening) Append(buffer []byte) []byte {
	buffer = o.Evidence.Append(buffer)
	for _, id := range o.Unresolved {
		buffer = id.Append(buffer)
	}
	return buffer
}

// ReadOpening reads a value written by Opening.Append, which extends to the end of reader.
func ReadOpening(reader *codec.Reader) Opening {
	o := Opening{Evidence: reconcile.ReadEvidence(reader)}
	for reader.HasMore() {
		o.Unresolved = append(o.Unresolved, schema.ReadAttemptID(reader))
	}
	return o
}

// Verdict is a participant's answer to a prepare.
type Verdict uint8

const (
	// Yes means that the changes are reserved, and fit however the other reservations end.
	Yes Verdict = iota + 1
	// No means that the changes fail however the other reservations end.
	No
	// Contended means neither. It is never stored or reported as an outcome.
	Contended
	// BarrierPassed answers no prepare. It precedes votes from after the barrier whose epoch is its Sequence.
	BarrierPassed
	// Queued means that the prepare reserves nothing yet, and that another vote follows unless the leader changes.
	Queued
	// LateYes is a Yes that may have been cast after the votes on later prepares: from a queue, or by a new leader.
	LateYes
)

// Vote is the verdict on one prepare.
type Vote struct {
	Sequence uint64
	Verdict  Verdict
	// Code is the decline of a No.
	Code schema.Code
	// Detail is the name of the row that caused any verdict but Yes. For a Yes it is the number of accounts created,
	// as a varint, or a series of AppendPurchaseLimit.
	Detail []byte
	// IsShortage marks such a verdict on a debit. The row then has at most MaxQuantity, however its reservations end.
	IsShortage  bool
	MaxQuantity int64
	// PurchaseLimits is a series of AppendPurchaseLimit. Only a Queued vote has it.
	PurchaseLimits []byte
	// IsStalled marks a Queued vote whose queue probably waits for a transaction in doubt. From version.Second on,
	// such a vote also follows an earlier Queued when the queue stalls.
	IsStalled bool
	// CauseVersion is equal in two votes on one request only if the cause of a No, or the purchase limits of a Yes,
	// held throughout the time between them. It is 0 if that is unknown, and if Detail is empty.
	CauseVersion uint64
	// Period has the times around Prepare.CreatedAt that give the same verdict. It is zero if no SKU has a sale, and before version.Second.
	Period schema.Interval
}

// MinStallTimeout is the lowest age of a reservation that causes Vote.IsStalled.
const MinStallTimeout = 500 * time.Millisecond

// The flags of an encoded Vote.
const (
	shortageFlag = 1 << iota
	periodFlag
)

// HasPeriod reports whether the verdict depends on the time.
func (v *Vote) HasPeriod() bool { return v.Period != schema.Interval{} }

// Append appends the encoding of v.
func (v *Vote) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(codec.AppendUint(buffer, v.Sequence), byte(v.Verdict), byte(v.Code)), v.Detail)
	if buffer = codec.AppendBool(buffer, v.IsShortage); v.HasPeriod() {
		buffer[len(buffer)-1] |= periodFlag
		buffer = codec.AppendInt(codec.AppendInt(buffer, v.Period.StartsAt), v.Period.EndsAt)
	}
	buffer = codec.AppendInt(buffer, v.MaxQuantity)
	if v.Verdict == Queued {
		buffer = codec.AppendBool(codec.AppendBytes(buffer, v.PurchaseLimits), v.IsStalled)
	}
	if len(v.Detail) > 0 {
		buffer = codec.AppendUint(buffer, v.CauseVersion)
	}
	return buffer
}

// ReadVote reads a value written by Vote.Append.
func ReadVote(reader *codec.Reader) Vote {
	v := Vote{
		Sequence: reader.ReadUint(), Verdict: Verdict(reader.ReadUint8()), Code: schema.Code(reader.ReadUint8()), Detail: reader.ReadBytes(),
	}
	flags := reader.ReadUint8()
	if flags&periodFlag != 0 {
		v.Period = schema.Interval{StartsAt: reader.ReadInt(), EndsAt: reader.ReadInt()}
	}
	v.IsShortage, v.MaxQuantity = flags&shortageFlag != 0, reader.ReadInt()
	if v.Verdict == Queued {
		v.PurchaseLimits, v.IsStalled = reader.ReadBytes(), reader.ReadBool()
	}
	if len(v.Detail) > 0 {
		v.CauseVersion = reader.ReadUint()
	}
	return v
}

// AppendPurchaseLimit appends the number of units of a SKU that the customer may already have bought.
func AppendPurchaseLimit(detail, sku []byte, maxEarlierCount int64) []byte {
	return AppendIntervalLimit(detail, sku, maxEarlierCount, schema.AllTime)
}

// AppendIntervalLimit is AppendPurchaseLimit for a limit that counts only the units from interval.
func AppendIntervalLimit(detail, sku []byte, maxEarlierCount int64, interval schema.Interval) []byte {
	if detail = codec.AppendBool(codec.AppendInt(codec.AppendBytes(detail, sku), maxEarlierCount), interval != schema.AllTime); interval == schema.AllTime {
		return detail
	}
	return codec.AppendInt(codec.AppendInt(detail, interval.StartsAt), interval.EndsAt)
}

// ReadPurchaseLimit reads a value written by AppendPurchaseLimit or AppendIntervalLimit.
func ReadPurchaseLimit(reader *codec.Reader) (sku []byte, maxEarlierCount int64, interval schema.Interval) {
	if sku, maxEarlierCount = reader.ReadBytes(), reader.ReadInt(); !reader.ReadBool() {
		return sku, maxEarlierCount, schema.AllTime
	}
	return sku, maxEarlierCount, schema.Interval{StartsAt: reader.ReadInt(), EndsAt: reader.ReadInt()}
}
