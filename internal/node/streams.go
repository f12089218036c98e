package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

// streamKind is what the node that opens a stream does with it.
type streamKind uint8

const (
	// pushSnapshot sends a snapshot. The receiver replies with one byte once it has staged it.
	pushSnapshot streamKind = iota + 1
	pullSnapshot
	pullRows
	// pullLeadersSnapshot is pullSnapshot with a history ID after the header, for Replica.CheckAppliedHistoryID. It needs cluster version 2.
	pullLeadersSnapshot
)

// streamHeader starts a stream between two stores of a group.
type streamHeader struct {
	Kind  streamKind
	Group layout.GroupID
	// Term is SendSnapshot.LeaderTerm for pushSnapshot, and otherwise the sender's current term.
	Term uint64
	// AppliedIndex is the index that a pulled snapshot must exceed.
	AppliedIndex uint64
}

// cancellableStream is closed when its context ends.
type cancellableStream struct {
	io.ReadWriteCloser
	stopWatching func() bool
}

func (s cancellableStream) Close() error {
	s.stopWatching()
	return s.ReadWriteCloser.Close()
}

func (n *node) openStream(ctx context.Context, to layout.NodeID, header streamHeader) (io.ReadWriteCloser, error) {
	stream, err := n.router.transport.OpenStream(ctx, to)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(stream, binary.LittleEndian, header); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return cancellableStream{stream, context.AfterFunc(ctx, func() { _ = stream.Close() })}, nil
}

func (n *node) serveStream(from layout.NodeID, stream io.ReadWriter) error {
	var header streamHeader
	if err := binary.Read(stream, binary.LittleEndian, &header); err != nil {
		return err
	}
	s := n.stores[header.Group]
	if s == nil || s.group.FindMember(from) < 0 {
		return fmt.Errorf("the sender and this node do not share group %d", header.Group)
	}
	var err error
	if header.Kind == pushSnapshot {
		err = s.receiveSnapshot(from, header.Term, stream)
	} else {
		err = s.servePull(from, header, stream)
	}
	if errors.Is(err, store.ErrCheckpointTooOld) {
		s.requestCheckpoint()
	}
	if err != nil {
		return fmt.Errorf("group %s: %w", s.group.Name, err)
	}
	return nil
}

// checkMember runs on both sides of a pull. Rows that name their history need no earlier message between the two.
func (s *hostedStore) checkMember(member layout.NodeID, kind streamKind) error {
	if kind == pullRows && s.getReplica().CanRequestPoints() {
		return nil
	}
	return s.getReplica().CheckMember(member)
}

func (s *hostedStore) servePull(from layout.NodeID, header streamHeader, stream io.ReadWriter) error {
	if err := s.checkMember(from, header.Kind); err != nil {
		return err
	}
	if header.Kind == pullLeadersSnapshot {
		var leaderHistoryID uint64
		if err := binary.Read(stream, binary.LittleEndian, &leaderHistoryID); err != nil {
			return err
		}
		if err := s.getReplica().CheckAppliedHistoryID(leaderHistoryID); err != nil {
			return err
		}
	}
	index, term := s.GetDurablePosition()
	switch {
	case s.getReplica().IsDiverged():
		return errors.New("this replica has writes that its group has lost")
	case recovery.HasTermGap(term, header.Term):
		return fmt.Errorf("%w: term %d, while the group is in term %d", store.ErrCheckpointTooOld, term, header.Term)
	case header.Kind == pullRows:
		return s.ServeRepair(stream)
	case header.Kind != pullSnapshot && header.Kind != pullLeadersSnapshot:
		return fmt.Errorf("unknown stream kind %d", header.Kind)
	case index <= header.AppliedIndex:
		return fmt.Errorf("%w: index %d, expected more than %d", store.ErrCheckpointTooOld, index, header.AppliedIndex)
	}
	return s.WriteIntactSnapshot(context.Background(), &throttledWriter{throttle: s.node.getSnapshotThrottle(), writer: stream})
}
