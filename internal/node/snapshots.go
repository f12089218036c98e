package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// snapshotSender is the actor at message.SnapshotPort.
type snapshotSender struct {
	ctx  context.Context
	node *node
}

func (s snapshotSender) Receive(_ time.Time, m message.Message) {
	request, isRequest := m.Event.(replication.SendSnapshot)
	if !isRequest {
		return
	}
	n := s.node
	n.goroutines.Go(func() {
		start := time.Now()
		size, err := n.sendSnapshot(s.ctx, request)
		level := slog.LevelInfo
		if err != nil {
			level = slog.LevelWarn
		}
		n.Logger.Log(s.ctx, level, "snapshot transfer ended", "group", n.layout.FindGroupByID(request.Group).Name, "to", n.formatNodes([]layout.NodeID{request.To}),
			"bytes", size, "duration", time.Since(start), "error", err)
		n.router.post(message.ReplicationPort, replication.SnapshotSent{SendSnapshot: request, IsDelivered: err == nil})
	})
}

func (snapshotSender) Flush(time.Time) time.Time { return time.Time{} }

func (n *node) sendSnapshot(ctx context.Context, request replication.SendSnapshot) (size int64, err error) {
	stream, err := n.openStream(ctx, request.To, streamHeader{Kind: pushSnapshot, Group: request.Group, Term: request.LeaderTerm})
	if err != nil {
		return 0, err
	}
	defer func() { _ = stream.Close() }() // The reply has settled the result.
	counter := &throttledWriter{throttle: n.getSnapshotThrottle(), writer: stream}
	if err := n.stores[request.Group].WriteSnapshot(ctx, counter); err != nil {
		return counter.size, err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return counter.size, err
}

func (s *hostedStore) receiveSnapshot(from layout.NodeID, leaderTerm uint64, stream io.ReadWriter) (err error) {
	event := replication.SnapshotReceived{From: from, LeaderTerm: leaderTerm}
	event.Snapshot, err = s.transferSlot.runTransfer(pushSnapshot, leaderTerm, stream, s.ReadSnapshot)
	if errors.Is(err, errOtherTransfer) {
		return err
	}
	if err != nil {
		select {
		case s.failedTransfers <- failedTransfer{event, err}:
		default: // The sender tries again.
		}
		return err
	}
	s.deliverSnapshot(s.getReplica().AttributeToLeader(event))
	_, err = stream.Write([]byte{1})
	return err
}

func (s *hostedStore) deliverSnapshot(event replication.SnapshotReceived) {
	if replica := s.getReplica(); event.Snapshot.GetIndex() > replica.GetAppliedIndex() && replica.CheckSnapshot(event) == nil {
		s.ReplaceIfBlocked(event.Snapshot)
	}
	s.node.router.post(message.GetGroupPort(s.group.ID), event)
}

// pullSnapshot delivers event with the checkpoint of any other member that is ahead. A checkpoint is committed state,
// so it is as good as the leader's.
func (s *hostedStore) pullSnapshot(ctx context.Context, event replication.SnapshotReceived) error {
	var errs []error
	kind, leaderHistoryID := pullSnapshot, uint64(0)
	if replica := s.getReplica(); event.LeaderTerm != 0 && replica.CanRequestPoints() {
		if leaderHistoryID = replica.GetCommittedHistoryID(event.From); leaderHistoryID != 0 {
			kind = pullLeadersSnapshot
		}
	}
	for _, openStream := range s.listSources(ctx, kind) {
		stream, err := openStream()
		if err == nil {
			if kind == pullLeadersSnapshot {
				err = binary.Write(stream, binary.LittleEndian, leaderHistoryID)
			}
			if err == nil {
				event.Snapshot, err = s.transferSlot.runTransfer(pullSnapshot, event.LeaderTerm, stream, s.ReadSnapshot)
			}
			_ = stream.Close() // The snapshot marks its own end.
		}
		if err == nil {
			if err = s.getReplica().CheckSnapshot(event); err != nil {
				event.Snapshot.Discard()
			}
		}
		if err == nil {
			s.node.Logger.Info("fetched a snapshot from another member", "group", s.group.Name, "index", event.Snapshot.GetIndex())
			s.deliverSnapshot(event)
			return nil
		}
		if errors.Is(err, errOtherTransfer) {
			return err
		}
		errs = append(errs, err)
	}
	return fmt.Errorf("no member supplied a snapshot: %q", errs)
}
