package escrow

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// step is an operation at its position in the row's serial order. Credits precede the reads with their serial, and backdated debits precede them.
type step struct {
	serial, rank uint64
	delta        int64
	// lowest and highest are what an answer has claimed about the quantity after the step.
	lowest, highest int64
}

const backdatedRank, declineRank, reservationRank, readRank = 0, 1, 2, 3

type waitingDebit struct {
	serial uint64
	amount int64
}

// timelineModel runs random operations on one row, and records the serial order that the timeline claims for them.
type timelineModel struct {
	book                                Book
	random                              *rand.Rand
	serial                              uint64
	quantity                            int64
	reservations                        []*Reservation
	debits                              []waitingDebit
	steps                               []step
	pendingReadCount, pointDeclineCount int
}

func (m *timelineModel) openRow() *Row {
	if row := m.book.FindRow(rowHint.Hash, rowName); row != nil {
		return row
	}
	row := m.book.NewRow(rowName, rowHint)
	row.Quantity, row.Exists = m.quantity, true
	return row
}

func (m *timelineModel) reserve(row *Row, effect Effect, arrivalSerial uint64) {
	r := m.book.NewReservation(1)
	r.Changes, r.ArrivalSerial = append(r.Changes, ReservedChange{row, effect}), arrivalSerial
	m.book.Reserve(r, m.serial)
	m.reservations = append(m.reservations, r)
}

func (m *timelineModel) release(index int, isCommit bool) {
	r := m.reservations[index]
	m.reservations = slices.Delete(m.reservations, index, index+1)
	if change := r.Changes[0]; isCommit {
		change.ChangeRow(&change.Row.Row)
		committed := step{r.serial, reservationRank, change.Row.Quantity - m.quantity, 0, math.MaxInt64}
		if timeline := change.Row.timeline; timeline != nil && timeline.backdatedSerials[r] > 0 {
			committed.serial, committed.rank = timeline.backdatedSerials[r], backdatedRank
			if committed.serial <= r.ArrivalSerial {
				panic(fmt.Sprintf("a debit that arrived at %d is backdated to %d", r.ArrivalSerial, committed.serial))
			}
		}
		m.quantity, m.steps = change.Row.Quantity, append(m.steps, committed)
	}
	m.book.Release(r, isCommit).Run()
}

// voteOnDebit takes the waiting debits in any order, as priorities and timeouts can.
func (m *timelineModel) voteOnDebit(row *Row, index int) {
	debit := m.debits[index]
	switch lowest, highest := row.GetBounds(); {
	case debit.amount <= lowest:
		m.reserve(row, Effect{commit.Purchase, debit.amount}, debit.serial)
	case debit.amount > highest:
		m.steps = append(m.steps, step{m.serial, readRank, 0, 0, highest})
	case debit.amount > row.GetHighestSince(debit.serial):
		highest = row.GetHighestSince(debit.serial)
		point := row.timeline.points[slices.IndexFunc(row.timeline.points, func(p readPoint) bool { return p.serial > debit.serial && p.highest == highest })]
		m.steps = append(m.steps, step{point.serial, declineRank, 0, 0, highest})
		m.pointDeclineCount++
	default:
		return
	}
	m.debits = slices.Delete(m.debits, index, index+1)
}

func (m *timelineModel) read(row *Row) {
	serial := m.serial
	lowest, highest := row.GetVisibleBounds()
	if m.steps = append(m.steps, step{serial, readRank, 0, lowest, highest}); row.CountReservations() == 0 {
		return
	}
	m.pendingReadCount++
	row.GetReadList().Wait(serial, &row.Row, true, WaitCallback{Run: func(row *schema.Row, _ bool) {
		m.pendingReadCount--
		m.steps = append(m.steps, step{serial, readRank, 0, row.Quantity, row.Quantity})
	}})
}

func (m *timelineModel) runOperation() {
	m.serial++
	choice, amount := m.random.IntN(20), 1+m.random.Int64N(3)
	if choice < 6 && len(m.reservations) > 0 {
		m.release(m.random.IntN(len(m.reservations)), m.random.IntN(5) > 0)
		return
	}
	row := m.openRow()
	switch {
	case choice < 13 && len(m.debits) > 0:
		m.voteOnDebit(row, m.random.IntN(len(m.debits)))
	case choice < 16:
		m.debits = append(m.debits, waitingDebit{m.serial, amount})
	case choice < 19:
		if len(m.debits) > 0 && m.random.IntN(4) > 0 { // Beyond maxReadPointCount, a credit gets no point.
			row.AddReadPoint(m.serial, m.debits[len(m.debits)-1].serial)
		}
		m.reserve(row, Effect{commit.Return, amount}, m.serial)
	default:
		m.read(row)
	}
	if len(m.debits) > 0 {
		row.RemoveReadPoints(m.debits[0].serial, nil).Run()
	}
	m.book.CloseRow(row)
}

func TestAnswersAtReadPointsHaveOneSerialOrder(t *testing.T) {
	pointDeclineCount := 0
	for seed := range uint64(2000) {
		m := timelineModel{random: rand.New(rand.NewPCG(seed, 0))}
		for range 300 {
			m.runOperation()
		}
		for len(m.reservations) > 0 {
			m.release(0, true)
		}
		if pointDeclineCount += m.pointDeclineCount; m.pendingReadCount > 0 {
			t.Fatalf("seed %d: %d reads wait for a row without reservations", seed, m.pendingReadCount)
		}
		slices.SortFunc(m.steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.rank, b.rank)) })
		var quantity int64
		for _, s := range m.steps {
			if quantity += s.delta; quantity < s.lowest || quantity > s.highest {
				t.Fatalf("seed %d: the quantity is %d after %+v", seed, quantity, s)
			}
		}
	}
	if pointDeclineCount < 1000 {
		t.Errorf("%d debits were declined at a read point, expected at least 1000", pointDeclineCount)
	}
}

func TestAnswerThatDependsOnOrderForbidsBackdating(t *testing.T) {
	for _, test := range []struct {
		name            string
		answer          func(*Book, *Row)
		expectedHighest int64
	}{
		{"none", func(*Book, *Row) {}, 0},
		{"patch", (*Book).CountPatch, 1},
		{"credit beyond the limit", func(b *Book, _ *Row) { tryReserve(b, 4, commit.Supply, schema.MaxAmount) }, 1},
	} {
		m := timelineModel{serial: 3, quantity: 10}
		row := m.openRow()
		row.AddReadPoint(3, 2)
		m.reserve(row, Effect{commit.Return, 1}, 3)
		test.answer(&m.book, row)
		m.serial = 5
		m.reserve(row, Effect{commit.Purchase, 10}, 1)
		if m.release(1, true); row.GetHighestSince(2) != test.expectedHighest {
			t.Errorf("%s: a waiting debit can get %d units, expected %d", test.name, row.GetHighestSince(2), test.expectedHighest)
		}
	}
}
