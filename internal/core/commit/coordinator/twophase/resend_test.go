package twophase_test

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestProbesOfSilentParticipantDoNotRepeatLargeBatch(t *testing.T) {
	const batchSize = 100 << 10
	f := twophasetest.NewFixture()
	s := f.GetStream(twophasetest.FirstInventory)
	takeSentSize := func() (size int) {
		for _, m := range f.Sent {
			if messageType, _ := m.Open(); messageType == message.StreamBatch {
				size += len(m.Payload)
			}
		}
		f.Sent = nil
		return size
	}
	s.AddItem(f.Now, make([]byte, batchSize))
	s.SendBatch(f.Now)
	takeSentSize()
	for range 2 * time.Second / twophase.SweepInterval {
		f.Now = f.Now.Add(twophase.SweepInterval)
		s.Sweep(f.Now)
	}
	if size, count := takeSentSize(), s.GetNextNumber()-s.GetFirstNumber(); size == 0 || size > batchSize/100 || count != 2 {
		t.Errorf("the probes have %d bytes and %d batches are unanswered, expected 1 to %d bytes and 2 batches", size, count, batchSize/100)
	}
	s.MarkAnswered(f.Now, s.GetNextNumber()-1)
	if size := takeSentSize(); size < batchSize {
		t.Errorf("%d bytes follow the probe's reply, expected the batch of %d whose reply is lost", size, batchSize)
	}
}
