package control

import (
	"errors"
	"fmt"
	"strings"
)

// Probe is the result of following a checkout's path from one node through one order group to its participants.
type Probe struct {
	Group string `json:"group"`
	// IsAnswered means that the node reached the group's leader, and that the leader committed a log entry.
	IsAnswered bool `json:"answered"`
	// Leader names the node that this one takes for the group's leader. IsLeaderSilent means that it has not responded since
	// the previous probe started, even late or with a failure, which tells a cut from a slow path.
	Leader         string `json:"leader"`
	IsLeaderSilent bool   `json:"leader_silent,omitzero"`
	// FailedParticipants names the inventory and payment groups that committed nothing for that leader.
	FailedParticipants []string `json:"failed_participants,omitempty"`
	// AreWritesStopped means that the leader has refused the probe because of stop-writes.
	AreWritesStopped bool `json:"-"`
	// WorkingShare estimates the share of the group's one-line checkouts that can commit.
	WorkingShare float64 `json:"working_share"`
}

// DescribeFailure returns "" if the whole path works.
func (p Probe) DescribeFailure() string {
	switch {
	case !p.IsAnswered:
		return fmt.Sprintf("group %s has no reachable leader that commits in time", p.Group)
	case len(p.FailedParticipants) > 0:
		return fmt.Sprintf("group %s gets no commits from %s in time", p.Group, strings.Join(p.FailedParticipants, ", "))
	}
	return ""
}

// Readiness holds one node's probes of the order groups.
type Readiness []Probe

// Check returns an error unless most checkouts can commit. It tolerates the rest, because one failed group of a large
// cluster would otherwise take every node out of a load balancer.
func (r Readiness) Check() error {
	var shareSum float64
	var causes []string
	for _, probe := range r {
		shareSum += probe.WorkingShare
		if cause := probe.DescribeFailure(); cause != "" {
			causes = append(causes, cause)
		}
	}
	if len(causes) == 0 || shareSum > float64(len(r))/2 {
		return nil
	}
	return errors.New(strings.Join(causes, "; "))
}
