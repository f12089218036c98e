package haproxy

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
)

func TestCrowdedProxyRefusesWaitingRequestsOnlyWithoutMajority(t *testing.T) {
	const connectionCount, crowdedCount, waitingAge = 40, 31, 500 * time.Millisecond
	for name, c := range map[string]struct {
		waitingCount, stoppedCount int
		// isFormerSet stops the nodes before any request, as if a resize had freed them long ago.
		isFormerSet    bool
		expectedStatus int
	}{
		"majority stopped":   {crowdedCount, 3, false, http.StatusLocked},
		"the proxy has room": {crowdedCount - 1, 3, false, http.StatusOK},
		"minority stopped":   {crowdedCount, 2, false, http.StatusOK},
		"former set":         {crowdedCount, 3, true, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			received := make(chan struct{}, connectionCount)
			clusterConfig := createConfig(t)
			var paymentServers []*httptest.Server
			for i, member := range clusterConfig.Nodes {
				server := newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
					if strings.Contains(r.URL.Path, "unavailable") {
						received <- struct{}{}
						<-r.Context().Done()
					}
				})
				server.Start()
				clusterConfig.Nodes[i].APIAddress = server.Listener.Addr().String()
				if strings.HasPrefix(member.Name, "payment") {
					paymentServers = append(paymentServers, server)
				}
			}
			p := startEditedProxy(t, Options{MaxConnectionCount: connectionCount}, clusterConfig, removeAttemptTimeouts)
			stopNodes := func() {
				for _, server := range paymentServers[:c.stoppedCount] {
					requireNoError(t, server.Listener.Close())
				}
				for i := range c.stoppedCount {
					p.WaitForOutput(fmt.Sprintf("::quorum/payment-%d is DOWN", i+1))
					p.WaitForOutput(fmt.Sprintf("live-nodes/payment-%d is DOWN", i+1))
				}
			}
			if c.isFormerSet {
				stopNodes()
			}
			for range c.waitingCount {
				sendRequest(t, p.dial(), "POST /v1/customers/unavailable/checkouts", keyHeader)
				waitForSignal(t, received)
			}
			if !c.isFormerSet {
				stopNodes()
			}
			expectStatus(t, p.sendToRouter(checkoutTarget, waitingAge), c.expectedStatus)
			expectStatus(t, p.sendToRouter(checkoutTarget, -time.Minute), http.StatusOK) // It is in its first round, however busy the machine is.
		})
	}
}

// A silent node fails each check by a timeout.
func TestSilentNodeCountsForMajorityDuringStall(t *testing.T) {
	text, err := Generate(createConfig(t), Options{BindAddress: "127.0.0.1:7000", MaxConnectionCount: 100})
	requireNoError(t, err)
	matches := regexp.MustCompile(`(?s)backend \S+::quorum .*?timeout connect (\d+)ms.*?timeout check (\d+)ms.*? inter (\d+)ms.*? fall (\d+)`).FindAllStringSubmatch(text, -1)
	if len(matches) != 2 {
		t.Fatalf("got %d backends for replica sets, expected 2", len(matches))
	}
	var connectMs, checkMs, intervalMs, failureCount int
	_, err = fmt.Sscan(strings.Join(matches[0][1:], " "), &connectMs, &checkMs, &intervalMs, &failureCount)
	requireNoError(t, err)
	// The last check starts after the stall.
	if silence := time.Duration((failureCount-1)*min(connectMs, checkMs, intervalMs)) * time.Millisecond; silence < admission.MaxStallDuration {
		t.Errorf("the last check starts after %v of silence, expected at least %v", silence, admission.MaxStallDuration)
	}
}

// Each resend of a refused request would need a new connection between the hops.
func TestRefusalInOutageIsNotResent(t *testing.T) {
	const rule = "    http-request del-header Checkoutdb-Received-At\n"
	var requestCount atomic.Int32
	// The second hop refuses only its first request, which it takes for 11 s old.
	p := startProxyWithoutAttemptTimeouts(t, Options{}, newNodeServer(t, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }),
		rule, rule+"    http-request set-var(txn.age_ms) int(11000) unless { var(proc.has_refused) -m found }\n    http-request set-var(proc.has_refused) bool(true)\n")
	conn := p.dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	var problem struct{ Code string }
	if err := json.NewDecoder(response.Body).Decode(&problem); err != nil || response.StatusCode != http.StatusServiceUnavailable || problem.Code != "unavailable" || requestCount.Load() != 0 {
		t.Errorf("got the status %d, the code %q and the error %v after %d requests to nodes, expected 503 and unavailable after 0", response.StatusCode, problem.Code, err, requestCount.Load())
	}
}
