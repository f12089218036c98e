package scheduler

import "heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"

// Forecast is what recent votes suggest about one branch of an attempt.
type Forecast struct {
	IsPayment bool
	// Each is true if it holds for any line of the branch. IsStalled means that a queue waits for a transaction in doubt.
	IsSoldOut, IsStalled, IsContended bool
	// HasDeferredPrepares means that an earlier attempt of the customer has yet to send its prepare to the participant.
	HasDeferredPrepares bool
}

// PlanStages appends one stage for each branch to the empty slice stages. It is a pure function. By default all are in stage 0.
//
// A SKU that is probably sold out goes first, so that the decline reserves nothing. So does one whose queue is stalled,
// so that the wait reserves no stock at other groups. Otherwise retries, and carts with a contended SKU, all take one order:
// payment, then inventory. An attempt that reserves the stock then has the funds and commits. After contention a retry
// prepares one participant at a time, so that it may wait in any queue.
//
// A payment group has no queue. So after a contended payment, a SKU that is probably sold out is prepared together with it.
// Otherwise the customer's carts would need the same funds or authorization, one after another, only to be declined.
func PlanStages(stages []twophase.Stage, branches []Forecast, retry Retry, hasAuthorization bool) []twophase.Stage {
	stages, isContended := markHintedBranches(stages, branches, retry)
	// A card cart that only has to prove its excess of a purchase limit needs inventory's vote, even if its authorization is contended.
	isLimitRetry := retry.IsProvingLimit && hasAuthorization && !retry.Reason.isContention()
	isContended = isContended || retry.Count > 0 && !isLimitRetry
	var areHintedFirst, wouldAlternate bool
	for i, stage := range stages {
		areHintedFirst, wouldAlternate = areHintedFirst || stage.IsHinted, wouldAlternate || stage.IsHinted && branches[i].HasDeferredPrepares
	}
	// Alternating orders would make each of a customer's carts wait for both stages of the previous one.
	if wouldAlternate && !retry.Reason.isPaymentContention() {
		areHintedFirst, isContended = false, true
	}
	for i := range stages {
		switch stage := &stages[i]; {
		case branches[i].IsPayment && hasAuthorization: // Any decline needs this vote, and its reservation blocks no other cart.
		case branches[i].IsPayment && retry.Reason.isPaymentContention(): // The customer's orders of stages do not alternate.
		case areHintedFirst && !stage.IsHinted:
			stage.Number = 1
		case areHintedFirst:
		case retry.Reason.isContention():
			stage.Number = int16(i)
		case isContended && i > 0 && branches[0].IsPayment:
			stage.Number = 1
		}
	}
	return stages
}

// markHintedBranches appends stages that say only which branches are expected to fail. isContended means that a SKU is contended.
func markHintedBranches(stages []twophase.Stage, branches []Forecast, retry Retry) (_ []twophase.Stage, isContended bool) {
	hasSeveralQueues, lastStalledIndex := len(branches) > 2 || !branches[0].IsPayment, -1
	for i, branch := range branches {
		stages = append(stages, twophase.Stage{IsHinted: branch.IsSoldOut})
		isContended = isContended || branch.IsContended || branch.IsStalled && !hasSeveralQueues
		if branch.IsStalled && hasSeveralQueues {
			lastStalledIndex = i
		}
	}
	// An earlier queue may be stalled only by the carts that wait in a later one, and reserving its SKU would keep it so.
	// A cart that has yielded anywhere else needs the participants' order to get its turn there.
	if lastStalledIndex >= 0 && (!retry.Reason.isContention() || int(retry.QueuedBranchIndex) == lastStalledIndex) {
		stages[lastStalledIndex] = twophase.Stage{IsHinted: true, IsStalled: true}
	}
	return stages, isContended
}
