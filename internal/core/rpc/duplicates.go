package rpc

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// A gateway counts refusals to learn that no copy of a request was executed. That needs each copy to be executed or
// refused once, and each refusal to arrive once. So every Requests and Responses message starts with an ID, by which its
// receiver drops duplicates. A restart loses those IDs; see ResponseHeader.Uptime.

// A sender's IDs are consecutive, so a bitmap for each block of them keeps the maps small enough for the CPU's cache.
const idsPerBlock = 512

type blockKey struct {
	from   message.Address
	number uint64
}

type blockBitmap [idsPerBlock / 64]uint64

// DuplicateFilter remembers the messages of at least maxRemainingTime, after which their calls have completed. It must
// last as long as the actor's Responder. The zero value is ready for use.
type DuplicateFilter struct {
	current, previous map[blockKey]blockBitmap
	rotateAt          time.Time
}

// Admit returns false if m is a Requests or Responses message that it has admitted before.
func (f *DuplicateFilter) Admit(now time.Time, m message.Message) bool {
	messageType, reader := m.Open()
	if messageType != message.Requests && messageType != message.Responses {
		return true
	}
	id := readFixedUint(&reader)
	key, wordIndex, bit := blockKey{m.From, id / idsPerBlock}, id%idsPerBlock/64, uint64(1)<<(id%64)
	bitmap, isCurrent := f.current[key]
	if !isCurrent {
		bitmap = f.previous[key]
	}
	if bitmap[wordIndex]&bit != 0 {
		return false
	}
	if !now.Before(f.rotateAt) {
		f.previous, f.current, f.rotateAt = f.current, map[blockKey]blockBitmap{}, now.Add(maxRemainingTime)
	}
	bitmap[wordIndex] |= bit
	f.current[key] = bitmap
	return true
}
