package client_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// startRelay returns the URL of a TCP proxy for serverURL. forward copies one direction of a connection.
func startRelay(t *testing.T, serverURL string, forward func(destination io.Writer, source io.Reader)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(destination, source net.Conn) {
		forward(destination, source)
		_ = destination.Close()
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			if upstream, err := net.Dial("tcp", strings.TrimPrefix(serverURL, "http://")); err == nil {
				go relay(upstream, downstream)
				go relay(downstream, upstream)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

// The checkouts need over 8 times AttemptTimeout to cross the link, on which abandoned attempts delay later ones.
func TestBatchCrossesSlowLink(t *testing.T) {
	for _, disableHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("DisableHTTP2=", disableHTTP2), func(t *testing.T) {
			t.Parallel()
			var link sync.Mutex
			server := startServer(t, answerCheckouts(func(string) (int, string) { return 201, orderBody }))
			url := startRelay(t, server, func(destination io.Writer, source io.Reader) {
				buffer := make([]byte, 4<<10)
				for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
					link.Lock()
					time.Sleep(time.Duration(size) * time.Second / 50_000)
					link.Unlock()
					_, _ = destination.Write(buffer[:size])
				}
			})
			checkouts := make([]client.CheckoutRequest, 1000)
			for i := range checkouts {
				checkouts[i] = newCheckout(fmt.Sprint(i))
			}
			config := client.Config{Endpoints: []string{url}, DisableRouting: true, DisableHTTP2: disableHTTP2, RetryTimeout: time.Minute}
			for _, result := range newClient(t, config).CheckoutBatch(t.Context(), checkouts) {
				if result.Err != nil {
					t.Fatal(result.Err)
				}
			}
		})
	}
}
