package client

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/slowdns"
)

func TestClientLeavesAddressThatFailsAllCalls(t *testing.T) {
	t.Parallel()
	for i, disableHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("DisableHTTP2=", disableHTTP2), func(t *testing.T) {
			t.Parallel()
			const cutOffAddress, workingAddress = "127.0.0.1", "127.0.0.3"
			port := "0"
			for _, address := range []string{cutOffAddress, workingAddress} {
				listener, err := net.Listen("tcp", net.JoinHostPort(address, port))
				if err != nil {
					t.Fatal(err)
				}
				_, port, _ = net.SplitHostPort(listener.Addr().String())
				server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch {
					case r.URL.Path == statusPath:
					case r.URL.Path == "/v1/orders/mistyped":
						w.WriteHeader(http.StatusNotFound)
					case r.URL.Path == "/v1/orders/replayed":
						w.Header().Set("Idempotent-Replayed", "true")
					case address == cutOffAddress:
						w.WriteHeader(http.StatusServiceUnavailable)
					}
					_, _ = io.WriteString(w, `{"sku":"tent"}`)
				})}
				server.Protocols.SetHTTP1(true)
				server.Protocols.SetUnencryptedHTTP2(true)
				go func() { _ = server.Serve(listener) }()
				defer server.Close()
			}
			host := slowdns.FormatHost(time.Duration(11+i) * time.Millisecond)
			slowdns.SetAddress(host, cutOffAddress+" "+workingAddress)
			c, err := New(Config{Endpoints: []string{"http://" + net.JoinHostPort(host, port)}, Token: "token", DisableRouting: true, DisableHTTP2: disableHTTP2})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			go func() { // A node answers these without its peers.
				for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
					_, _ = c.GetStatus(t.Context())
					_, _ = c.GetOrder(t.Context(), "mistyped")
					_, _ = c.GetOrder(t.Context(), "replayed")
				}
			}()
			if _, err := c.GetSKU(t.Context(), "tent"); err != nil {
				t.Fatalf("GetSKU failed: %v", err)
			}
			if _, err := c.GetEvents(t.Context(), ListOptions{}); err != nil {
				t.Fatalf("GetEvents, which has its own connection, failed: %v", err)
			}
		})
	}
}

func TestReconnectionsBackOffAndNeedUninterruptedFailures(t *testing.T) {
	for _, c := range []struct {
		hasAnswers      bool
		expectedSeconds []int
	}{{false, []int{3, 7, 15, 31, 47}}, {true, nil}} {
		var schedule reconnectionSchedule
		var seconds []int
		for now := time.Second; now < time.Minute; now += 100 * time.Millisecond {
			if c.hasAnswers && now%time.Second == 0 {
				schedule.recordAnswer(now)
			}
			if schedule.recordFailure(now, now) {
				seconds = append(seconds, int(now/time.Second))
			}
		}
		if !slices.Equal(seconds, c.expectedSeconds) {
			t.Errorf("with hasAnswers %t the reconnections are at the seconds %v, expected %v", c.hasAnswers, seconds, c.expectedSeconds)
		}
	}
}
