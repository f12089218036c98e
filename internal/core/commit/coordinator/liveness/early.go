package liveness

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// In a sell-out, queries that follow the votes would cost each decline a round. An early check runs during the vote instead.
// It follows another cart's vote on an equal line, and counts only if the attempt's own vote has the same cause and version.
// The cause then held from before the gateway's reply until after the request's arrival, and so during the request.

const maxLineCauseCount = 1 << 16

type cartLine struct {
	sku      string
	quantity int64
}

// lineCause is the immutable result of a vote that refused a cartLine.
type lineCause struct {
	sku     []byte
	code    schema.Code
	version uint64
}

// findLineVersion returns the commit.Vote.CauseVersion of a decline that depends only on one cartLine, or 0.
func findLineVersion(a *twophase.Attempt) (version uint64, branch *twophase.Branch) {
	if a.Code != schema.OutOfStock && a.Code != schema.NotOnSale || a.VoterSequence != a.Sequence {
		return 0, nil
	}
	if branch = a.FindCauseBranch(); branch == nil || branch.Verdict != commit.No {
		return 0, nil
	}
	return branch.CauseVersion, branch
}

// isRepeatedBy is false for a nil cause.
func (cause *lineCause) isRepeatedBy(a *twophase.Attempt) bool {
	version, _ := findLineVersion(a)
	return cause != nil && cause.version == version && cause.code == a.Code && bytes.Equal(cause.sku, a.SKU)
}

// recordLineCause follows the votes of a.
func (c *Checker) recordLineCause(a *twophase.Attempt) {
	version, branch := findLineVersion(a)
	if version == 0 {
		return
	}
	for i := range branch.Changes {
		change := &branch.Changes[i]
		if !bytes.Equal(change.Name, a.SKU) || c.lineCauses[cartLine{string(change.Name), change.Amount}].isRepeatedBy(a) {
			continue
		}
		if c.lineCauses == nil || len(c.lineCauses) == maxLineCauseCount {
			c.lineCauses = map[cartLine]*lineCause{}
		}
		c.lineCauses[cartLine{string(change.Name), change.Amount}] = &lineCause{bytes.Clone(a.SKU), a.Code, version}
	}
}

// StartEarlyChecks visits the attempts that have started since its last call. One call per round batches their queries.
func (c *Checker) StartEarlyChecks(now time.Time) {
	endSequence := c.attempts.GetNextSequence()
	for sequence := max(c.unvisitedSequence, c.attempts.GetFirstSequence()); sequence < endSequence && len(c.lineCauses) > 0; sequence++ {
		if a := c.attempts.FindVoting(sequence); a != nil {
			if cause := c.findExpectedCause(a); cause != nil {
				t, check := c.host.GetLivenessState(a)
				*check = Check{expectedCause: cause}
				c.sendQueries(now, a, t, check)
			}
		}
	}
	c.unvisitedSequence = endSequence
}

// findExpectedCause considers only the branches that the scheduler expects to fail, so other carts cost no query.
func (c *Checker) findExpectedCause(a *twophase.Attempt) *lineCause {
	for i := range a.Branches {
		branch := &a.Branches[i]
		for j := 0; j < len(branch.Changes) && branch.Stage.IsHinted && !branch.Stage.IsStalled; j++ {
			if cause := c.lineCauses[cartLine{string(branch.Changes[j].Name), branch.Changes[j].Amount}]; cause != nil {
				return cause
			}
		}
	}
	return nil
}
