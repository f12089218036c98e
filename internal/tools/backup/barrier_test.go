package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// slowMemberGroup is an order group whose member at port 0 responds after 2 s.
type slowMemberGroup struct {
	mutex         sync.Mutex
	state         schema.GroupState
	pausedAt      time.Time
	pauseTimeout  time.Duration
	pauseDuration time.Duration
}

func (g *slowMemberGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	var request schema.Request
	body, _ := io.ReadAll(r.Body)
	if err := request.Decode(body); err != nil {
		return nil, err
	}
	g.mutex.Lock()
	switch action, _ := schema.DecodeMaintenance(request.Argument); action.Action {
	case schema.StartPause:
		g.pausedAt, g.pauseTimeout = time.Now(), action.Timeout
	case schema.StartBackup:
		g.state.Barrier.Epoch = action.Number
	case schema.EndPause:
		if g.pauseDuration = time.Since(g.pausedAt); g.pauseDuration < g.pauseTimeout {
			g.state.CompletedPauseID = action.BackupID
		}
	}
	response := httptest.NewRecorder()
	response.Body.Write(g.state.Append(nil))
	g.mutex.Unlock()
	if r.URL.Port() == "0" {
		time.Sleep(2 * time.Second)
	}
	return response.Result(), nil
}

// measurePause passes a barrier in a slowMemberGroup whose members have the one-digit ports.
func measurePause(t *testing.T, ports string) (time.Duration, error) {
	access := operator.AdminAccess{Config: new(config.Config)}
	for _, port := range ports {
		access.Config.Nodes = append(access.Config.Nodes, config.Node{APIAddress: "localhost:" + string(port)})
	}
	group, transport := new(slowMemberGroup), new(http.Transport)
	transport.RegisterProtocol("http", group)
	b := &backupRun{manifest: new(manifest), previous: new(manifest), Cluster: &Cluster{
		config: access.Config, client: access.NewClient(transport, time.Minute), failureCounts: make([]atomic.Uint32, 1),
		layout: layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{0, 1, 2, 3, 4}}}, 0),
	}}
	err := b.startBarrier(t.Context())
	return group.pauseDuration, err
}

func TestPauseDoesNotWaitForSlowMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration, err := measurePause(t, "01234"); err != nil || duration >= firstPauseTimeout {
			t.Errorf("the barrier returned the error %v after a pause of %v, expected under %v", err, duration, firstPauseTimeout)
		}
	})
}

func TestPauseCompletesIfAllMembersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := measurePause(t, "00000"); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute) // The requests to the other members end.
	})
}
