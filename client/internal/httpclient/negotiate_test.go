package httpclient

import (
	"net"
	"sync"
	"testing"
	"time"
)

// The timeout closes the first socket in another goroutine while the fallback returns the second. Only -race detects a conflict.
func TestFallbackAtDialTimeoutHasNoDataRace(t *testing.T) {
	const dialTimeout = 20 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for i := 0; ; i++ {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			time.AfterFunc(dialTimeout-time.Duration(i%20*100)*time.Microsecond, func() { _ = conn.Close() })
			go func() {
				method := make([]byte, len("GET"))
				if _, _ = conn.Read(method); string(method) == "GET" {
					_, _ = conn.Write([]byte("HTTP/1.1 204 No Content\r\n\r\n"))
				}
			}()
		}
	}()
	h := (&Pool{DialTimeout: dialTimeout}).NewHost("http", listener.Addr().String())
	defer h.Close()
	var dialers sync.WaitGroup
	for range 50 {
		dialers.Go(func() {
			for range 20 {
				if socket, _, _ := h.negotiate(false); socket != nil {
					closeSocket(socket)
				}
			}
		})
	}
	dialers.Wait()
}
