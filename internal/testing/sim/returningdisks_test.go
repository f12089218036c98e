package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The inventory group has lost nothing, so its log on the old disks continues that of the latest ones. The payment group is
// stopped, so no peer proves the rollback in time. One disk at a time meets a leader, and three at once meet none.
func TestLatestDisksReturnBeforeRollbackIsProven(t *testing.T) {
	for _, batchSize := range []int{1, 3} {
		t.Run(fmt.Sprint(batchSize, " at once"), func(t *testing.T) {
			runScriptOnSets(t, 1, func(s *scenario) {
				s.runFor(time.Second)
				copies := s.copyCluster()
				for _, n := range s.listMembers(paymentGroup) {
					n.stopProcess(false)
				}
				s.hasSeveralHistories = true
				read := s.executeUnsharedWrite(orderGroup)
				s.runFor(time.Second)
				members, latest := s.listMembers(orderGroup), map[*node]diskImage{}
				for _, n := range members {
					latest[n] = n.swapDisk(copies[orderGroup].images[n], false)
				}
				s.restartNodes(false, members...)
				for batch := range slices.Chunk(members, batchSize) {
					s.runFor(2 * time.Second)
					for _, n := range batch {
						n.swapDisk(latest[n], false)
					}
					s.restartNodes(false, batch...)
				}
				s.restartNodes(false, s.listMembers(paymentGroup)...)
				s.runUntil("a healthy cluster", (&timeline{scenario: s}).isHealthy)
				requireEqual("the code of "+read.String(), s.execute(read).Code, schema.OK)
				s.executeCheckouts("after", 1)
			})
		})
	}
}
