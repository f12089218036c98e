package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// snapshotHeader precedes the store's snapshot on a stream. The receiver replies with one byte once it has staged it.
type snapshotHeader struct {
	Group      layout.GroupID
	LeaderTerm uint64
}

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
		n.Logger.Info("snapshot transfer ended", "group", n.layout.Groups[request.Group].Name, "to", n.formatNodes([]layout.NodeID{request.To}),
			"bytes", size, "duration", time.Since(start), "error", err)
		n.router.post(message.ReplicationPort, replication.SnapshotSent{SendSnapshot: request, IsDelivered: err == nil})
	})
}

func (snapshotSender) Flush(time.Time) time.Time { return time.Time{} }

func (n *node) sendSnapshot(ctx context.Context, request replication.SendSnapshot) (size int64, err error) {
	stream, err := n.router.transport.OpenStream(ctx, request.To)
	if err != nil {
		return 0, err
	}
	defer func() { _ = stream.Close() }() // The reply has settled the result.
	if err := binary.Write(stream, binary.LittleEndian, snapshotHeader{request.Group, request.LeaderTerm}); err != nil {
		return 0, err
	}
	counter := &countingWriter{writer: stream}
	if err := n.stores[request.Group].WriteSnapshot(ctx, counter); err != nil {
		return counter.size, err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return counter.size, err
}

func (n *node) receiveSnapshot(from layout.NodeID, stream io.ReadWriter) error {
	var header snapshotHeader
	if err := binary.Read(stream, binary.LittleEndian, &header); err != nil {
		return err
	}
	store := n.stores[header.Group]
	if store == nil || n.layout.Groups[header.Group].FindMember(from) < 0 {
		return errors.New("the sender and this node do not share the snapshot's group")
	}
	snapshot, err := store.ReadSnapshot(stream)
	if err != nil {
		return fmt.Errorf("group %s: %w", n.layout.Groups[header.Group].Name, err)
	}
	n.router.post(message.GetGroupPort(header.Group), replication.SnapshotReceived{From: from, LeaderTerm: header.LeaderTerm, Snapshot: snapshot})
	_, err = stream.Write([]byte{1})
	return err
}

type countingWriter struct {
	writer io.Writer
	size   int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.size += int64(count)
	return count, err
}
