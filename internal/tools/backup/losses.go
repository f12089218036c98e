package backup

import (
	"context"
	"fmt"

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
	for _, group := range groups {
		for _, loss := range states[group.ID].Losses {
			visitLoss(fmt.Sprintf("trust-disk continued %s with %d and %s with %d of their shared commits",
				group.Name, loss.CoordinatorCount, c.layout.Groups[loss.Participant].Name, loss.ParticipantCount))
			if err := c.visitLostWrites(ctx, group, loss, visitWrite); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) visitLostWrites(ctx context.Context, group *layout.Group, loss schema.AcceptedLoss, visit func(description string)) error {
	var request schema.Request
	return c.exportItems(ctx, group, schema.Maintenance{Section: schema.RecordSection, From: loss.From, To: loss.To}, func(items [][]byte) error {
		for _, item := range items {
			record, err := schema.DecodeRecord(item)
			if err == nil {
				err = request.Decode(record.Request)
			}
			if err != nil {
				return fmt.Errorf("group %s exported the invalid record %x: %w", group.Name, item, err)
			}
			operation, isUnpaired := unpairedOperations[request.Operation]
			isCounted := record.Code == schema.OK && !record.Attempt.IsFromFormat1()
			if isUnpaired && isCounted && c.layout.FindGroup(operation.kind, layout.HashSlot(request.Owner)) == loss.Participant {
				visit(fmt.Sprintf("the %s of %d for %q with the key %q replays as committed, but %s lost it",
					operation.name, request.Amount, request.Owner, request.Key, c.layout.Groups[loss.Participant].Name))
			}
		}
		return nil
	})
}
