package operator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The machine spareIndex replaces the machine retiredIndex.
const retiredIndex, spareIndex = 4, 10

// fakeCluster has one HTTP server for each machine of config. All serve topology, except that the retired one has the initial.
type fakeCluster struct {
	t      *testing.T
	config *config.Config

	mutex             sync.Mutex
	initial, topology *layout.Topology
	acceptedTokens    []string
	// answeringCount servers answer after delay, and the others with 503.
	answeringCount int
	delay          time.Duration
	// isUpgrading makes the machine 0 the only one that accepts a topology token, and gives it the initial topology.
	isUpgrading bool
	// retiredTokens are those that the retired machine has received.
	retiredTokens     []string
	isRetiredRefusing bool
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startFakeCluster(t *testing.T) *fakeCluster {
	f := &fakeCluster{t: t, answeringCount: spareIndex + 1}
	var nodes []config.Node
	for i := range spareIndex + 1 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.serveRequest(i, w, r) }))
		t.Cleanup(server.Close)
		nodes = append(nodes, config.Node{
			Name: fmt.Sprint("node-", i), Role: []string{config.RoleOrder, config.RolePayment, config.RoleOrder}[i/5], Zone: fmt.Sprint("zone-", i%3),
			PeerAddress: fmt.Sprint("localhost:", i+1), APIAddress: server.Listener.Addr().String(),
		})
	}
	created, err := config.Create(t.TempDir(), config.Topology{Nodes: nodes[:spareIndex]})
	requireNoError(t, err)
	addition, err := created.PlanAddition(config.Topology{Nodes: nodes[spareIndex:]})
	requireNoError(t, err)
	requireNoError(t, addition.Save())
	f.config, err = config.Load(created.Directory)
	requireNoError(t, err)
	f.initial = f.config.GetTopology()
	f.initial.Epoch = 1
	f.topology = f.initial.Clone()
	f.topology.Epoch, f.topology.Machines[spareIndex].Binding = 2, layout.Binding{Member: retiredIndex, Number: 1}
	tokens := f.loadAdminTokens()
	f.acceptedTokens = slices.Concat(tokens, config.DeriveTopologyTokens(tokens))
	return f
}

func (f *fakeCluster) serveRequest(index int, w http.ResponseWriter, r *http.Request) {
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	f.mutex.Lock()
	topology, isAccepted, isAnswering, delay := f.topology, slices.Contains(f.acceptedTokens, token), index < f.answeringCount, f.delay
	if f.isUpgrading && index == 0 {
		topology = f.initial
	} else if f.isUpgrading {
		isAccepted = slices.Contains(f.loadAdminTokens(), token)
	}
	if index == retiredIndex {
		topology, f.retiredTokens = f.initial, append(f.retiredTokens, token)
		isAnswering, isAccepted = isAnswering || f.isRetiredRefusing, isAccepted && !f.isRetiredRefusing
	}
	f.mutex.Unlock()
	time.Sleep(delay)
	switch {
	case !isAnswering:
		w.WriteHeader(http.StatusServiceUnavailable)
	case !isAccepted:
		w.WriteHeader(http.StatusUnauthorized)
	default:
		_, _ = w.Write(topology.Encode())
	}
}

func (f *fakeCluster) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

func (f *fakeCluster) loadAdminTokens() []string {
	tokens, err := f.config.LoadTokens()
	requireNoError(f.t, err)
	return tokens.Admin
}

func (f *fakeCluster) newClient() *Client {
	client, err := NewClient(f.config.Directory)
	requireNoError(f.t, err)
	return client
}

func TestRetiredMachineGetsNoAdminToken(t *testing.T) {
	f := startFakeCluster(t)
	f.newClient().CollectStatus(t.Context())

	// An export knows of the retirement even while the cluster is down.
	exportDirectory := t.TempDir()
	requireNoError(t, f.config.ExportNode("node-0", exportDirectory))
	f.runLocked(func() { f.answeringCount = 0 })
	client, err := NewClient(exportDirectory)
	requireNoError(t, err)
	if report := client.CollectStatus(t.Context()); !strings.Contains(report.FormatTable(false), "Assuming the machines and groups of cluster.toml") {
		t.Errorf("the status does not say what it assumes:\n%s", report.FormatTable(false))
	}
	f.runLocked(func() {
		if len(f.retiredTokens) > 1 || slices.Contains(f.retiredTokens, f.loadAdminTokens()[0]) {
			t.Errorf("the retired machine has received the tokens %q, expected at most one topology token", f.retiredTokens)
		}
	})
}

func TestOnlyMajorityOverrulesStoredRetirement(t *testing.T) {
	f := startFakeCluster(t)
	f.newClient()
	for _, answeringCount := range []int{4, spareIndex + 1} {
		f.runLocked(func() { f.topology, f.answeringCount = f.initial, answeringCount })
		f.newClient()
		stored, err := f.config.LoadRetiredKeys()
		if expected := answeringCount == 4; err != nil || stored.HasRetiredMachine("node-4") != expected {
			t.Errorf("after %d answers without it, the retirements are %v with the error %v; expected node-4: %t", answeringCount, stored, err, expected)
		}
	}
}

func TestStoppedSparesDoNotCountAgainstMajority(t *testing.T) {
	f := startFakeCluster(t)
	f.newClient()
	f.runLocked(func() { f.topology, f.answeringCount = f.initial, 6 }) // 5 of the 9 other members answer, and the spare does not.
	f.newClient()
	if stored, err := f.config.LoadRetiredKeys(); err != nil || stored.HasRetiredMachine("node-4") {
		t.Errorf("the retirements are %v with the error %v, expected none", stored, err)
	}
}

func TestOutdatedUpgradedNodeDoesNotHideTopologyOfOthers(t *testing.T) {
	f := startFakeCluster(t)
	f.runLocked(func() { f.isUpgrading = true })
	if epoch := f.newClient().Config.GetTopology().Epoch; epoch != 2 {
		t.Errorf("the epoch is %d, expected 2", epoch)
	}
}

func TestRefusalByRetiredMachineGetsNoAdminToken(t *testing.T) {
	for _, isRotated := range []bool{false, true} {
		f := startFakeCluster(t)
		f.runLocked(func() {
			if f.answeringCount, f.isRetiredRefusing = 1, true; isRotated {
				f.topology = f.initial.Clone()
				f.topology.Machines[retiredIndex].Generation++
			}
		})
		f.newClient()
		f.runLocked(func() {
			if slices.Contains(f.retiredTokens, f.loadAdminTokens()[0]) {
				t.Errorf("the retired key has received the admin token (isRotated is %t)", isRotated)
			}
		})
	}
}

func TestCommandsFollowDistantCluster(t *testing.T) {
	t.Parallel()
	f := startFakeCluster(t)
	f.runLocked(func() { f.delay = minTopologyTimeout + 100*time.Millisecond })
	if epoch := f.newClient().Config.GetTopology().Epoch; epoch != 2 {
		t.Errorf("the epoch is %d, expected 2", epoch)
	}
}

func TestCommandsWorkInEachStepOfAdminTokenRotation(t *testing.T) {
	f := startFakeCluster(t)
	requireNoError(t, f.config.StartTokenRotation(config.AdminToken))
	var earlier *Client
	for _, token := range slices.Backward(f.loadAdminTokens()) {
		// The nodes of the release 67b5aa4f accept no topology token.
		for _, accepted := range [][]string{{token}, append(config.DeriveTopologyTokens([]string{token}), token)} {
			f.runLocked(func() { f.acceptedTokens = accepted })
			access, err := LoadAdminAccess(f.config.Directory)
			if requireNoError(t, err); access.Token != token || access.Config.GetTopology().Epoch != 2 {
				t.Fatalf("got the token %s and epoch %d, expected %s and 2", access.Token, access.Config.GetTopology().Epoch, token)
			}
			if earlier == nil {
				earlier = f.newClient()
			}
			requireNoError(t, earlier.CheckReady(t.Context(), f.config.Nodes[0]))
		}
	}
}
