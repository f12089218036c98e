package api

import (
	"slices"
	"time"
)

// arrivalResolution bounds the length of an arrivalLog, and is the most that it adds to a request's age.
const arrivalResolution = 50 * time.Millisecond

// arrivalLog dates a connection's input, of which a session can queue a part behind the current request.
type arrivalLog struct {
	arrivals     []arrival
	receivedSize int64
}

// arrival says that no input from offset on reached the socket before earliest.
type arrival struct {
	offset   int64
	earliest time.Time
}

// addInput records size bytes that follow the session's queuedSize bytes.
func (l *arrivalLog) addInput(earliest time.Time, size, queuedSize int) {
	if len(l.arrivals) == 0 || earliest.Sub(l.arrivals[len(l.arrivals)-1].earliest) >= arrivalResolution {
		l.arrivals = append(l.arrivals, arrival{l.receivedSize, earliest})
		l.discardConsumed(queuedSize)
	}
	l.receivedSize += int64(size)
}

// getEarliest dates the first of the last queuedSize bytes or, if there are none, the last input.
func (l *arrivalLog) getEarliest(queuedSize int) time.Time {
	l.discardConsumed(queuedSize)
	return l.arrivals[0].earliest
}

func (l *arrivalLog) discardConsumed(queuedSize int) {
	for len(l.arrivals) > 1 && l.arrivals[1].offset <= l.receivedSize-int64(queuedSize) {
		l.arrivals = slices.Delete(l.arrivals, 0, 1)
	}
}
