package node

import (
	"errors"
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
)

const (
	// catchUpTimeout exceeds the interval of an idle group's log entries.
	catchUpTimeout      = 800 * time.Millisecond
	catchUpPollInterval = 10 * time.Millisecond
)

// catchUpCheck decides whether a replica has applied what its leader had committed when the check began.
// A follower that lags does not know so: a heartbeat announces no more than the follower has, and no append arrives while
// it waits for a snapshot. The check therefore takes its target from an announcement that has risen since it began.
type catchUpCheck struct{ initialIndex, targetIndex uint64 }

// observeStatus returns nil once the replica has caught up.
func (c *catchUpCheck) observeStatus(status control.GroupStatus) error {
	if status.IsStandby { // No checkout needs an importing or retired group, which also has no periodic entries.
		return nil
	}
	if status.State != "leader" && (status.State != "follower" || status.Leader == "") {
		*c = catchUpCheck{}
		return fmt.Errorf("the replica of %s is in state %s, and follows no leader or does not vote", status.Group, status.State)
	}
	if status.VoteObstacle != "" {
		return fmt.Errorf("the replica of %s does not vote: %s", status.Group, status.VoteObstacle)
	}
	announcedIndex := status.LeaderCommitIndex
	if status.State == "leader" {
		announcedIndex = status.CommitIndex
	}
	if c.initialIndex == 0 {
		c.initialIndex = announcedIndex
	}
	if c.targetIndex == 0 && announcedIndex > c.initialIndex {
		c.targetIndex = announcedIndex
	}
	switch {
	case c.targetIndex == 0:
		return fmt.Errorf("the replica of %s receives no new commits", status.Group)
	case status.AppliedIndex < c.targetIndex:
		return fmt.Errorf("the replica of %s has applied index %d, but its leader has committed %d", status.Group, status.AppliedIndex, c.targetIndex)
	}
	return nil
}

// CheckVoting implements api.Backend.
func (n *node) CheckVoting() error {
	// The others can bind a spare seconds before it knows, so having no replicas does not show that none is missing.
	if len(n.engine.Replicas) == 0 && n.self.Role != config.RoleGateway {
		return errors.New("the node runs as a spare, and votes in no group")
	}
	if status := n.GetStatus(); !status.CanWriteLog() { // A follower applies committed entries before it has stored them.
		return errors.New("the node cannot write its log; its status has the cause")
	}
	checks, errs := make([]catchUpCheck, len(n.engine.Replicas)), make([]error, len(n.engine.Replicas))
	for deadline := time.Now().Add(catchUpTimeout); ; time.Sleep(catchUpPollInterval) {
		for i, replica := range n.engine.Replicas {
			errs[i] = checks[i].observeStatus(replica.GetStatus(time.Now()))
		}
		if err := errors.Join(errs...); err == nil || time.Now().After(deadline) {
			return err
		}
		n.ProbeReadiness() // A probe commits an entry in each group.
	}
}
