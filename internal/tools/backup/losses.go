package backup

import (
	"context"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// unpairedOperations have the name and the participant's kind of the writes that leave no row for an audit to pair.
var unpairedOperations = map[schema.Operation]struct {
	name string
	kind layout.Kind
}{
	schema.Deposit: {"deposit", layout.Payment}, schema.Withdrawal: {"withdrawal", layout.Payment}, schema.Adjustment: {"adjustment", layout.Inventory},
}

// VisitLosses describes each loss that an operator has accepted, and then its deposits, withdrawals and adjustments.
func (c *Cluster) VisitLosses(ctx context.Context, visitLoss, visitWrite func(description string)) error {
	groups, states := c.listGroups(layout.Order), make([]schema.GroupState, len(c.layout.Groups))
	err := runConcurrently(ctx, groups, func(ctx context.Context, group *layout.Group) (err error) {
		states[group.ID], err = c.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
		return err
	})
	if err != nil {
		return err
	}
	losses := c.listLosses(states)
	currentLosses := schema.SelectCurrentLosses(losses)
	for i, loss := range losses {
		if slices.Contains(losses[:i], loss) { // The return of a restore repeats records.
			continue
		}
		visitLoss(fmt.Sprintf("trust-disk continued %s with %d and %s with %d of their shared commits",
			loss.Coordinator.Name, loss.CoordinatorCount, loss.Participant.Name, loss.ParticipantCount))
		for _, group := range groups {
			if !hasRecordsOfLoss(group, loss) || !slices.Contains(currentLosses, loss) {
				continue
			}
			if err := c.visitLostWrites(ctx, group, loss, visitWrite); err != nil {
				return err
			}
		}
	}
	return nil
}

// listLosses returns each loss once, although a restore gives it to all groups that have its records. states is by group ID.
func (c *Cluster) listLosses(states []schema.GroupState) (losses []schema.AcceptedLoss) {
	for id, state := range states {
		for _, loss := range state.Losses {
			if schema.NewGroupSpan(&c.layout.Groups[id]).ContainsSlot(loss.Coordinator.FirstSlot) {
				losses = append(losses, loss)
			}
		}
	}
	return losses
}

func hasRecordsOfLoss(group *layout.Group, loss schema.AcceptedLoss) bool {
	return group.Kind == layout.Order && group.FirstSlot < loss.Coordinator.EndSlot && loss.Coordinator.FirstSlot < group.EndSlot
}

func (c *Cluster) visitLostWrites(ctx context.Context, group *layout.Group, loss schema.AcceptedLoss, visit func(description string)) error {
	var request schema.Request
	return c.exportItems(ctx, group, schema.Maintenance{Section: schema.RecordSection, From: loss.From, To: loss.To}, nil, func(items [][]byte) error {
		for _, item := range items {
			record, err := schema.DecodeRecord(item)
			if err == nil {
				err = request.Decode(record.Request)
			}
			if err != nil {
				return fmt.Errorf("group %s exported the invalid record %x: %w", group.Name, item, err)
			}
			operation, isUnpaired := unpairedOperations[request.Operation]
			isLost := record.Code == schema.OK && loss.ContainsAttempt(record.Attempt)
			slot := layout.HashSlot(request.Owner)
			if isUnpaired && isLost && operation.kind == loss.Participant.Kind && loss.ContainsSlot(slot) {
				visit(fmt.Sprintf("the %s of %d for %q with the key %q replays as committed, but %s lost it",
					operation.name, request.Amount, request.Owner, request.Key, loss.Participant.Name))
			}
		}
		return nil
	})
}
