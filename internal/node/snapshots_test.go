package node

import (
	"bytes"
	"io"
	"testing"

	"heathmoor.example/checkoutdb/internal/storage/store"
)

func openHostedStore(t *testing.T) *hostedStore {
	directory, err := store.OpenDirectory(store.Options{Directory: t.TempDir(), Identity: store.Identity{ClusterID: "cluster", NodeName: "node"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.Close() })
	groupStore, err := directory.OpenStore("group", func() {})
	if err != nil {
		t.Fatal(err)
	}
	return &hostedStore{Store: groupStore, failedTransfers: make(chan failedTransfer, 10)}
}

// startTransfer returns once s is reading a manifest of 255 bytes. wait returns the transfer's error.
func startTransfer(t *testing.T, s *hostedStore, leaderTerm uint64) (sender io.WriteCloser, wait func() error) {
	receiver, sender := io.Pipe()
	result := make(chan error, 1)
	go func() {
		result <- s.receiveSnapshot(0, leaderTerm, struct {
			io.Reader
			io.Writer
		}{receiver, io.Discard})
		_ = receiver.Close()
	}()
	if _, err := sender.Write([]byte{255, 0, 0, 0}); err != nil {
		t.Fatalf("the snapshot of term %d was refused: %v", leaderTerm, <-result)
	}
	return sender, func() error { return <-result }
}

func TestSecondSnapshotIsRefusedUntilFirstEnds(t *testing.T) {
	s := openHostedStore(t)
	for range 2 {
		sender, wait := startTransfer(t, s, 2)
		for leaderTerm := range uint64(3) {
			stream := bytes.NewBufferString("snapshot")
			if err := s.receiveSnapshot(1, leaderTerm, stream); err == nil || stream.String() != "snapshot" || len(s.failedTransfers) > 0 {
				t.Fatalf("a second snapshot of term %d gave %v and %d failures, expected an unread stream and none", leaderTerm, err, len(s.failedTransfers))
			}
		}
		_ = sender.Close()
		if err := wait(); err == nil || len(s.failedTransfers) != 1 {
			t.Fatalf("a truncated snapshot gave %v and %d failures, expected an error and 1", err, len(s.failedTransfers))
		}
		<-s.failedTransfers
	}
}

func TestSnapshotOfHigherTermEndsCurrentOne(t *testing.T) {
	s := openHostedStore(t)
	oldSender, waitForOld := startTransfer(t, s, 2)
	newSender, waitForNew := startTransfer(t, s, 3)
	defer func() { _, _ = newSender.Close(), waitForNew() }()
	_, _ = oldSender.Write([]byte{0}) // A read may already be waiting.
	if _, err := oldSender.Write([]byte{0}); err == nil {
		t.Fatal("the snapshot of term 2 continues beside that of term 3")
	}
	if err := waitForOld(); err == nil || len(s.failedTransfers) > 0 {
		t.Fatalf("the replaced snapshot gave %v and %d failures, expected an error and none", err, len(s.failedTransfers))
	}
}
