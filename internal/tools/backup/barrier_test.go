package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// slowMemberGroup is an order group whose member at port 0 responds after 2 s.
type slowMemberGroup struct {
	mutex         sync.Mutex
	state         schema.GroupState
	pausedAt      time.Time
	pauseTimeout  time.Duration
	pauseDuration time.Duration
	// startCount and endCount are the numbers of StartPause and EndPause requests.
	startCount, endCount int
	// nodeDuration is the response to a delegated pause, which has no other effect. Zero makes it fail.
	nodeDuration time.Duration
	// onAction, if set, runs after each action and before its response.
	onAction func(schema.Action)
	// isSilent, if set, selects requests that get no response.
	isSilent func(port string, argument []byte) bool
}

func (g *slowMemberGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	var request schema.Request
	body, _ := io.ReadAll(r.Body)
	if err := request.Decode(body); err != nil {
		return nil, err
	}
	if g.isSilent != nil && g.isSilent(r.URL.Port(), request.Argument) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	action, _ := schema.DecodeMaintenance(request.Argument)
	if r.URL.Query().Has("all_groups") {
		response := httptest.NewRecorder()
		if g.nodeDuration == 0 {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		response.Body.Write(codec.AppendUint(nil, uint64(g.nodeDuration)))
		return response.Result(), nil
	}
	g.mutex.Lock()
	switch action.Action {
	case schema.StartPause:
		g.pausedAt, g.pauseTimeout = time.Now(), min(action.Timeout, commit.MaxPauseTimeout)
		g.startCount++
	case schema.StartBackup:
		g.state.Barrier.Epoch = action.Number
	case schema.EndPause:
		g.endCount++
		if g.pauseDuration = time.Since(g.pausedAt); g.pauseDuration < g.pauseTimeout {
			g.state.CompletedPauseID = action.BackupID
		}
	}
	if g.onAction != nil {
		g.onAction(action.Action)
	}
	response := httptest.NewRecorder()
	response.Body.Write(g.state.Append(nil))
	g.mutex.Unlock()
	if r.URL.Port() == "0" {
		time.Sleep(2 * time.Second)
	}
	return response.Result(), nil
}

// measurePause passes a barrier in group, whose members have the one-digit ports.
func measurePause(ctx context.Context, group *slowMemberGroup, ports string) (time.Duration, error) {
	access := operator.AdminAccess{Config: new(config.Config)}
	for _, port := range ports {
		access.Config.Nodes = append(access.Config.Nodes, config.Node{APIAddress: "localhost:" + string(port)})
	}
	transport := new(http.Transport)
	transport.RegisterProtocol("http", group)
	b := &backupRun{manifest: new(backupfile.Manifest), Cluster: &Cluster{
		config: access.Config, client: access.NewClient(transport, time.Minute), failureCounts: make([]atomic.Uint32, 1),
		layout: layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{0, 1, 2, 3, 4}}}, 0),
	}}
	err := b.startBarrier(ctx)
	return group.pauseDuration, err
}

func TestPauseDoesNotWaitForSlowMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration, err := measurePause(t.Context(), new(slowMemberGroup), "01234"); err != nil || duration >= firstPauseTimeout {
			t.Errorf("the barrier returned the error %v after a pause of %v, expected under %v", err, duration, firstPauseTimeout)
		}
	})
}

func TestPauseCompletesIfAllMembersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := new(slowMemberGroup)
		duration, err := measurePause(t.Context(), group, "00000")
		if err != nil || group.startCount > 3 {
			t.Errorf("the barrier returned the error %v after %d pauses, expected no error after at most 3", err, group.startCount)
		}
		if group.pauseTimeout > 3*duration {
			t.Errorf("a pause of %v had the timeout %v, expected at most %v", duration, group.pauseTimeout, 3*duration)
		}
		time.Sleep(time.Minute) // The requests to the other members end.
	})
}

func TestPauseTimeoutIsBoundedOverFastPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const documentedTimeout = 4 * time.Second
		group := new(slowMemberGroup)
		group.onAction = func(schema.Action) { group.state.CompletedPauseID = 0 } // As after a leader change.
		if _, err := measurePause(t.Context(), group, "12345"); err == nil || group.pauseTimeout != documentedTimeout {
			t.Errorf("the barrier returned the error %v with the last timeout %v, expected an error and %v", err, group.pauseTimeout, documentedTimeout)
		}
	})
}

func TestSlowCommandDoesNotExtendPauseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &slowMemberGroup{nodeDuration: time.Millisecond}
		group.onAction = func(schema.Action) { group.state.CompletedPauseID = 0 } // As after a leader change.
		expected := maxDoubledPauseTimeout + group.nodeDuration
		if _, err := measurePause(t.Context(), group, "00000"); err == nil || group.pauseTimeout != expected {
			t.Errorf("the barrier returned the error %v with the last timeout %v, expected an error and %v", err, group.pauseTimeout, expected)
		}
		time.Sleep(time.Minute) // The requests to the other members end.
	})
}

func TestInterruptedBackupEndsPause(t *testing.T) {
	for _, lastAction := range []schema.Action{schema.StartPause, schema.StartBackup} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			group := &slowMemberGroup{onAction: func(action schema.Action) {
				if action == lastAction {
					cancel()
				}
			}}
			if _, err := measurePause(ctx, group, "12345"); !errors.Is(err, context.Canceled) || group.endCount == 0 {
				t.Errorf("a cancellation at action %d gave the error %v and %d EndPause requests, expected context.Canceled and at least 1", lastAction, err, group.endCount)
			}
		})
	}
}

func TestInterruptedBackupEndsPauseBesideSilentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var silentPort atomic.Value
		group := &slowMemberGroup{isSilent: func(port string, argument []byte) bool {
			if action, _ := schema.DecodeMaintenance(argument); action.Action == schema.StartBackup {
				silentPort.Store(port)
				cancel()
			}
			return silentPort.Load() == port
		}}
		if duration, _ := measurePause(ctx, group, "12345"); group.endCount == 0 || duration >= group.pauseTimeout {
			t.Errorf("got %d EndPause requests after %v, expected one before the timeout of %v", group.endCount, duration, group.pauseTimeout)
		}
	})
}

func TestSlowExportRenewsLeaseOfParticipant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewedAt, maxInterval := time.Now(), time.Duration(0)
		payment := &slowMemberGroup{onAction: func(schema.Action) {
			renewedAt, maxInterval = time.Now(), max(maxInterval, time.Since(renewedAt))
		}}
		b := &backupRun{Cluster: newRestoreRun(new(slowMemberGroup), payment).Cluster}
		stop := b.startLeaseRenewals(t.Context())
		time.Sleep(time.Hour)
		stop()
		if maxInterval = max(maxInterval, time.Since(renewedAt)); maxInterval > commit.BackupLeaseDuration/2 {
			t.Errorf("the lease had no renewal for %v, expected at most %v", maxInterval, commit.BackupLeaseDuration/2)
		}
	})
}

// A node needs that long if one group is slow. With a shorter timeout, no pause would complete.
func TestSlowGroupExtendsPauseBeyondRequestTimeoutAsExpected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeTimeout = 5 * time.Second
		group := &slowMemberGroup{nodeDuration: 6 * time.Second}
		group.onAction = func(schema.Action) {
			if group.pauseTimeout <= group.nodeDuration {
				group.state.CompletedPauseID = 0
			}
		}
		if _, err := measurePause(t.Context(), group, "12345"); err != nil {
			t.Fatal(err)
		}
		knownissue.ExpectFailure(t, knownissue.Deterministic, group.pauseTimeout > writeTimeout, "the writes of all groups can wait for %v", group.pauseTimeout)
	})
}
