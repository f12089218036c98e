package store

import (
	"fmt"
	"io"
)

// History proves that the rows of a repair are from the history of the replica that takes them. Equal indexes do not show
// that, because a group that returns to older disks repeats them.
type History interface {
	// EncodeAppliedPoint identifies the last applied entry up to maxIndex. encoded is nil if it cannot.
	EncodeAppliedPoint(maxIndex uint64) (index uint64, encoded []byte)
	// CheckSourcePoint takes that result of another replica.
	CheckSourcePoint(encoded []byte) error
	// CanRequestPoints is false while a source may run the previous release. Whoever opens and accepts the streams must then compare the histories.
	CanRequestPoints() bool
}

// SetHistory must precede the repairs of a replica's store, in both roles. They may call getHistory from any goroutine.
func (t *tree) SetHistory(getHistory func() History) { t.getHistory = getHistory }

// sendHistory precedes rows that depend on the entries up to index.
func (t *tree) sendHistory(stream io.Writer, request *repairRequest, index uint64) error {
	if t.getHistory == nil || !request.needsHistory {
		return nil
	}
	appliedIndex, encoded := t.getHistory().EncodeAppliedPoint(max(request.maxIndex, index))
	if appliedIndex < index || encoded == nil {
		return fmt.Errorf("the history is unknown at index %d", index)
	}
	return writeFrame(stream, append([]byte{historyFrame}, encoded...))
}

// checkHistory takes the first frame of the reply to request.
func (t *tree) checkHistory(request *repairRequest, frame []byte) error {
	switch {
	case !request.needsHistory || len(frame) == 0 || frame[0] == errorFrame:
		return nil
	case frame[0] != historyFrame:
		return fmt.Errorf("the reply starts with a frame of type %d, expected its history", frame[0])
	}
	return t.getHistory().CheckSourcePoint(frame[1:])
}
