package api

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// runPause passes a backup's barrier within a pause of all order and inventory groups, so that no write waits for a round trip
// of the command. It responds with the duration in nanoseconds. After a failure it leaves the pause to the command or to its
// timeout, because EndPause asserts that every group has its barrier.
func (e *exchange) runPause() {
	pause, err := schema.DecodeMaintenance(e.request.Argument)
	if err != nil || pause.Action != schema.StartPause || e.request.Operation != schema.Maintain {
		e.failInvalid("all_groups needs the action StartPause")
		return
	}
	startedAt, groups := time.Now(), slices.Concat(e.server.getLayout().ListGroups(layout.Order), e.server.getLayout().ListGroups(layout.Inventory))
	getPauseAction := func(*layout.Group) schema.Maintenance { return pause }
	getBarrierAction := func(group *layout.Group) schema.Maintenance {
		if group.Kind == layout.Order {
			return schema.Maintenance{Action: schema.StartBackup, Number: pause.Number}
		}
		return schema.Maintenance{Action: schema.GetState}
	}
	_, isSuccess := e.maintainGroups(groups, pause.Number, getPauseAction)
	// The loop needs no delay, because each response waits for the group's majority.
	for waiting := groups; isSuccess && len(waiting) > 0; {
		if time.Since(startedAt)-e.Timeout > pause.Timeout {
			e.failCode(schema.Unavailable)
			return
		}
		waiting, isSuccess = e.maintainGroups(waiting, pause.Number, getBarrierAction)
	}
	if !isSuccess {
		return
	}
	pause.Action = schema.EndPause
	if _, isSuccess = e.maintainGroups(groups, pause.Number, getPauseAction); isSuccess {
		e.output, e.contentType = codec.AppendUint(e.output, uint64(time.Since(startedAt))), "application/octet-stream"
	}
}

// maintainGroups sends each group its action, and returns those whose barrier precedes epoch. Unless isSuccess, it has set a problem.
func (e *exchange) maintainGroups(groups []*layout.Group, epoch uint64, getAction func(*layout.Group) schema.Maintenance) (waiting []*layout.Group, isSuccess bool) {
	e.resetCalls()
	for _, group := range groups {
		action := getAction(group)
		e.request = schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}
		e.addCall(group.ID)
	}
	e.executeCalls()
	for i, group := range groups {
		response := &e.Calls[i].Response
		state, err := schema.DecodeGroupState(response.Body)
		if response.Code != schema.OK || err != nil {
			e.failCode(schema.Unavailable)
			return nil, false
		}
		if state.Barrier.Epoch < epoch {
			waiting = append(waiting, group)
		}
	}
	return waiting, true
}
