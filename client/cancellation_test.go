package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/client"
)

// acceptRequest returns the connection of the first POST request, having read its body.
func acceptRequest(listener net.Listener, isHTTP2 bool) (net.Conn, error) {
	socket, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	if isHTTP2 {
		if err := http2.NewFramer(socket, nil).WriteSettings(); err != nil {
			return socket, err
		}
	}
	var received bytes.Buffer
	for !bytes.Contains(received.Bytes(), []byte("tent")) && err == nil {
		_, err = io.CopyN(&received, socket, 1)
	}
	return socket, err
}

// hasQueuedClose reports whether the kernel already has the end of socket, or a RST_STREAM frame with the code CANCEL.
func hasQueuedClose(t *testing.T, socket net.Conn) (hasClose bool) {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			events, buffer := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, make([]byte, 1<<16)
			_, _ = unix.Poll(events, 0)
			size, _ := unix.Read(int(descriptor), buffer)
			hasClose = events[0].Revents != 0 || bytes.Contains(buffer[:max(size, 0)], []byte{0, 0, 4, byte(http2.FrameRSTStream), 0})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return hasClose
}

func TestCancelledWriteClosesItsRequestBeforeItReturns(t *testing.T) {
	writes := map[string]func(context.Context, *client.Client) error{
		"Checkout": func(ctx context.Context, c *client.Client) error {
			_, err := c.Checkout(ctx, newCheckout("key"))
			return err
		},
		"CheckoutBatch": func(ctx context.Context, c *client.Client) error {
			return c.CheckoutBatch(ctx, []client.CheckoutRequest{newCheckout("key")})[0].Err
		},
		"Deposit": func(ctx context.Context, c *client.Client) error {
			_, err := c.Deposit(ctx, "alice", "tent", 1)
			return err
		},
	}
	for name, write := range writes {
		for _, isHTTP2 := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/HTTP2=%t", name, isHTTP2), func(t *testing.T) {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				defer listener.Close()
				c := newClient(t, client.Config{Endpoints: []string{"http://" + listener.Addr().String()}, DisableRouting: true, DisableHTTP2: !isHTTP2, AttemptTimeout: time.Hour})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				result := make(chan error, 1)
				go func() { result <- write(ctx, c) }()
				socket, err := acceptRequest(listener, isHTTP2)
				if err != nil {
					t.Fatal(err)
				}
				defer socket.Close()
				cancel()
				if err := <-result; !errors.Is(err, client.ErrOutcomeUnknown) {
					t.Fatalf("the call returned %v, expected ErrOutcomeUnknown", err)
				}
				if !hasQueuedClose(t, socket) {
					t.Error("the request is still open after its call has returned")
				}
			})
		}
	}
}

func TestConcurrentCancellationsLeaveOtherCallsIntact(t *testing.T) {
	const callCount = 100 // The server allows 250 streams.
	var arrivals sync.WaitGroup
	arrivals.Add(2 * callCount)
	var seenKeys sync.Map
	released := make(chan struct{})
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if _, isRepeat := seenKeys.LoadOrStore(r.Header.Get("Idempotency-Key"), true); !isRepeat && r.Method == http.MethodPost {
			arrivals.Done()
		}
		<-released
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, orderBody)
	})
	c := newClient(t, client.Config{Endpoints: []string{url}, DisableRouting: true, AttemptTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	var cancelled, waiting sync.WaitGroup
	for i := range callCount {
		cancelled.Go(func() {
			if _, err := c.Checkout(ctx, newCheckout(fmt.Sprint("cancelled-", i))); !errors.Is(err, context.Canceled) {
				t.Errorf("a cancelled call returned %v, expected context.Canceled", err)
			}
		})
		waiting.Go(func() {
			if _, err := c.Checkout(t.Context(), newCheckout(fmt.Sprint("waiting-", i))); err != nil {
				t.Error(err)
			}
		})
	}
	arrivals.Wait()
	cancel()
	cancelled.Wait()
	close(released)
	waiting.Wait()
}
