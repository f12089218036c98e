package api

import (
	"net/http"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestNodeEndsPauseOnlyAfterAllBarriers(t *testing.T) {
	const epoch = 5
	for name, failingAction := range map[string]schema.Action{"success": 0, "failed start": schema.StartPause, "failed barrier": schema.GetState} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nil)
			l := f.config.Layout
			groupCount, slowGroup := len(l.ListGroups(layout.Order))+len(l.ListGroups(layout.Inventory)), l.ListGroups(layout.Inventory)[0].ID
			var startCount, pollCount, endCount int
			barriers := map[layout.GroupID]schema.Barrier{}
			f.backend.setResponder(func(group layout.GroupID, request *schema.Request) schema.Response {
				action, _ := schema.DecodeMaintenance(request.Argument)
				switch {
				case group == slowGroup && action.Action == failingAction:
					return schema.Response{Code: schema.Unavailable}
				case action.Action == schema.StartPause:
					startCount++
				case action.Action == schema.EndPause:
					if endCount++; len(barriers) != groupCount {
						t.Errorf("EndPause followed %d barriers, expected %d", len(barriers), groupCount)
					}
				case startCount != groupCount:
					t.Errorf("a barrier followed %d pauses, expected %d", startCount, groupCount)
				case group == slowGroup && pollCount < 3:
					pollCount++
				default:
					barriers[group] = schema.Barrier{Epoch: epoch}
				}
				return schema.Response{Body: (&schema.GroupState{MaintenanceState: schema.MaintenanceState{Barrier: barriers[group]}}).Append(nil)}
			})
			pause := schema.Maintenance{Action: schema.StartPause, BackupID: 1, Number: epoch, Timeout: time.Minute}
			request := schema.Request{Operation: schema.Maintain, Argument: pause.Append(nil)}
			response := f.send("POST /v1/groups/order-0/maintenance?all_groups=true", string(request.Append(nil)), "Content-Type", "application/octet-stream")
			f.backend.setResponder(nil) // Its lock orders the reads of the counts.
			expectedCode, expectedEndCount := http.StatusServiceUnavailable, 0
			if failingAction == 0 {
				expectedCode, expectedEndCount = http.StatusOK, groupCount
			}
			response.expectResponse(expectedCode)
			expectEqual(t, "EndPause count", expectedEndCount, endCount)
		})
	}
}
