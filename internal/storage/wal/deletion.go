package wal

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

// EraseDeletedGroups removes all records from the log of a node without Groups, if they are all of DeletedGroups. The log keeps
// its position, because its mark would accuse an empty directory. One that is damaged or rolled back stays as that evidence.
func EraseDeletedGroups(options Options) error {
	r := newRecovery(options)
	if hasRecords, err := r.mayHaveRecords(); err != nil || !hasRecords {
		return err
	}
	voidNames, err := r.replayFiles()
	if err == nil {
		err = r.assessDamage(voidNames)
	}
	if err != nil || len(r.groups) > 0 || r.damage != nil {
		return err
	}
	l, _, err := Open(options)
	if err != nil {
		return err
	}
	// Open may have recycled a file, which the header after its own still needs.
	for range 2 {
		for l.releaseSegments(); err == nil && len(l.spares) > 0; l.spares = l.spares[1:] {
			err = l.removeFile(l.spares[0].name)
		}
		if err == nil {
			err = l.startSegment()
		}
	}
	if err == nil {
		err = l.writeMark(l.segments[0].number)
	}
	return errors.Join(err, l.Close())
}

// mayHaveRecords is false if no segment has a group or data after its header.
func (r *recovery) mayHaveRecords() (bool, error) {
	stored, _, err := r.readHeaders()
	if err != nil || slices.ContainsFunc(stored, func(s storedSegment) bool { return len(s.groups) > 0 }) {
		return true, err
	}
	for _, s := range stored {
		data, err := r.readSegment(s.name, math.MaxInt)
		if header, _ := parseFrame(data[min(preambleSize, len(data)):], 0); err != nil || len(bytes.TrimLeft(header.rest, "\x00")) > 0 {
			return true, err
		}
	}
	return false, nil
}
