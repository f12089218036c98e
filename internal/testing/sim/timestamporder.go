package sim

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// timeSetBack is a committed command.TimeSetBack, which ends term, the term of its proposer's attempts.
type timeSetBack struct {
	term      uint64
	timestamp int64
}

func (s *Simulation) listTimeSetBacks(group *layout.Group) (setBacks []timeSetBack) {
	termOffset := group.Cutover.TermOffset
	for _, entry := range s.Groups[group.ID].Committed {
		for _, encoded := range listCommands(entry) {
			switch reader := codec.NewReader(encoded[1:]); encoded[0] {
			case command.TermOffset:
				termOffset = max(termOffset, reader.ReadUint())
			case command.TimeSetBack:
				setBacks = append(setBacks, timeSetBack{entry.Term + termOffset, reader.ReadInt()})
			}
		}
	}
	return setBacks
}

// checkTimestampOrder takes the records of group in the order of their attempts. Their timestamps may decrease only across
// a command.TimeSetBack, and not below its timestamp.
func (c *checker) checkTimestampOrder(group *layout.Group, records []schema.Record) {
	setBacks := c.listTimeSetBacks(group)
	isSetBackBetween := func(earlier, later *schema.Record) bool {
		return slices.ContainsFunc(setBacks, func(setBack timeSetBack) bool {
			return earlier.Attempt.Term <= setBack.term && setBack.term < later.Attempt.Term && setBack.timestamp <= later.CreatedAt
		})
	}
	// A refund or the end of a hold never precedes its subject, so it can inherit a timestamp from before a set-back.
	isInherited := map[schema.AttemptID]bool{}
	inheritsFrom := func(o, subject *outcome) bool {
		return subject != nil && subject.CreatedAt == o.CreatedAt && isSetBackBetween(&subject.Record, &o.Record)
	}
	for _, o := range c.outcomes {
		subjects := []*outcome{o.order, o.hold}
		if o.Code == schema.Cancelled { // It takes over the attempt of a checkout, which may have named any of its customer's holds.
			for _, other := range c.outcomes {
				if other.Code == schema.OK && other.request.Operation == schema.Hold && bytes.Equal(other.request.Owner, o.request.Owner) {
					subjects = append(subjects, other)
				}
			}
		}
		for _, subject := range subjects {
			// An order can itself have inherited the timestamp of its hold.
			if o.request.Group == group.ID && (inheritsFrom(o, subject) || subject != nil && subject.CreatedAt == o.CreatedAt && inheritsFrom(subject, subject.hold)) {
				isInherited[o.Attempt] = true
			}
		}
	}
	var previous schema.Record
	for _, record := range records {
		if record.CreatedAt < previous.CreatedAt {
			if !isSetBackBetween(&previous, &record) {
				Failf("decreasing time: attempt %v has %d, and attempt %v has %d", previous.Attempt, previous.CreatedAt, record.Attempt, record.CreatedAt)
			}
			c.Counters["timestamps that follow a set-back"]++
		}
		if !isInherited[record.Attempt] {
			previous = record
		}
	}
}
