package node

import (
	"context"
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/storage/background"
)

const (
	damagedLog control.ProblemKind = "damaged_log"
	// segmentVerificationInterval limits the reads to about 3 MiB/s.
	segmentVerificationInterval = 5 * time.Second
	// verificationPause spreads the reads of a segment, so that no log write queues behind all of them.
	verificationPause = 50 * time.Millisecond
	// While checkouts leave less than minVerificationIdlePercent of the cores, the log and the stores are verified
	// contendedSlowdown times as slowly. Their fixed rates take 4% of two cores that ten nodes share.
	minVerificationIdlePercent, contendedSlowdown = 25, 8
)

// verifyLog reports the damage that the log had at the start, and then finds and repairs new damage until ctx ends.
func (n *node) verifyLog(ctx context.Context) {
	if n.log.AsyncLog == nil {
		return
	}
	if err := n.log.GetDamage(); err != nil {
		n.reportLogDamage(err, "the replicas recover the lost entries from their groups")
	}
	verifier := n.log.NewVerifier()
	verifier.Pause = func() { _ = background.Sleep(ctx, verificationPause) }
	nameTicks, segmentTicks := time.Tick(time.Second), time.Tick(segmentVerificationInterval)
	meter, slowdown, skippedCount := n.newContentionMeter(minVerificationIdlePercent), 1, 0
	meter.isContended(time.Now())
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-nameTicks:
			if slowdown = 1; meter.isContended(time.Now()) {
				slowdown = contendedSlowdown
			}
			n.directory.SetVerificationSlowdown(slowdown)
			err = verifier.VerifyNames()
		case <-segmentTicks:
			if skippedCount++; skippedCount >= slowdown {
				skippedCount, err = 0, verifier.VerifyNextSegment()
			}
		}
		if err != nil {
			n.reportLogDamage(err, "the node writes its entries again from memory")
			n.router.post(message.ReplicationPort, replication.RewriteLog{})
		}
	}
}

// reportLogDamage records a problem for the life of the process. A repair that stalls is reported by its replica or as a storage error.
func (n *node) reportLogDamage(cause error, repair string) {
	detail := fmt.Sprintf("the log in %s was damaged (%v); %s; check the disk", n.directory.GetLogDirectory(), cause, repair)
	n.problems.Set(control.Problem{Kind: damagedLog, Detail: detail, IsRepaired: true})
}
