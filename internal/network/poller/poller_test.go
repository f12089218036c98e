package poller

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// fixture is a Poller with a goroutine that sends the results of Wait to ready.
type fixture struct {
	t        *testing.T
	poller   *Poller
	listener *Listener
	ready    chan *Socket
}

func requireError(t *testing.T, expected, actual error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected the error %v, got %v", expected, actual)
	}
}

func newFixture(t *testing.T, pause time.Duration) *fixture {
	p, err := New()
	requireError(t, nil, err)
	listener, err := Listen("127.0.0.1:0")
	requireError(t, nil, err)
	f := &fixture{t, p, listener, make(chan *Socket, 16)}
	go func() {
		defer close(f.ready)
		for ready, err := p.Wait(nil); err == nil; ready, err = p.Wait(ready[:0]) {
			for _, s := range ready {
				f.ready <- s
			}
			p.Pause(pause)
		}
	}()
	t.Cleanup(func() {
		requireError(t, nil, errors.Join(listener.Close(), p.Close()))
		_, err := listener.Accept()
		requireError(t, net.ErrClosed, err)
		for range f.ready {
			t.Error("Wait returned an unexpected socket")
		}
	})
	return f
}

func (f *fixture) connect() (*Socket, *net.TCPConn) {
	client, err := net.Dial("tcp", f.listener.Address.String())
	requireError(f.t, nil, err)
	descriptor, err := f.listener.Accept()
	requireError(f.t, nil, err)
	s := new(Socket)
	requireError(f.t, nil, errors.Join(f.poller.Add(s, descriptor, nil), client.SetDeadline(time.Now().Add(time.Minute))))
	f.t.Cleanup(func() { _, _ = s.Close(), client.Close() })
	return s, client.(*net.TCPConn)
}

func (f *fixture) connectUnparked() (*Socket, *net.TCPConn) {
	s, client := f.connect()
	if !s.Unpark(func() bool { return true }) {
		f.t.Fatal("a new socket is not parked")
	}
	return s, client
}

func (f *fixture) waitForSocket(expected *Socket) {
	f.t.Helper()
	select {
	case actual := <-f.ready:
		if actual != expected {
			f.t.Fatalf("expected the socket %p, got %p", expected, actual)
		}
	case <-time.After(time.Minute):
		f.t.Fatal("Wait did not return the socket")
	}
}

func TestParkingLosesNoInput(t *testing.T) {
	for _, pause := range []time.Duration{0, 100 * time.Microsecond} {
		const size = 2000
		f := newFixture(t, pause)
		s, client := f.connect()
		go func() {
			for i := range size {
				_, _ = client.Write([]byte{0}) // The total below detects an error.
				time.Sleep(time.Duration(i % 16 / 15))
			}
			_ = client.CloseWrite()
		}()
		f.waitForSocket(s)
		total, buffer := 0, make([]byte, 3)
		for count, err := s.Read(buffer); !errors.Is(err, io.EOF); count, err = s.Read(buffer) {
			if total += count; err != nil {
				requireError(t, ErrWouldBlock, err)
			}
			if s.Park() {
				f.waitForSocket(s)
			}
		}
		if total != size {
			t.Errorf("with the pause %v: expected %d bytes, got %d", pause, size, total)
		}
	}
}

func TestBlockingWriteSendsUnsentOutputFirst(t *testing.T) {
	s, client := newFixture(t, 0).connectUnparked()
	var expected []byte
	for !s.HasUnsent() {
		data := bytes.Repeat([]byte{byte(len(expected) >> 16)}, 1<<16)
		_, err := s.Write(data)
		requireError(t, nil, err)
		expected = append(expected, data...)
	}
	received := make(chan []byte, 1)
	go func() {
		data, _ := io.ReadAll(client) // The comparison below detects an error.
		received <- data
	}()
	s.IsBlocking = true
	count, err := s.Write([]byte("end"))
	requireError(t, nil, errors.Join(err, s.CloseWrite()))
	if actual := <-received; count != 3 || !bytes.Equal(actual, append(expected, "end"...)) {
		t.Errorf("expected the count 3 and %d bytes in order, got %d and %d bytes", len(expected)+3, count, len(actual))
	}
}

func TestDeadlineAndCloseEndBlockedCalls(t *testing.T) {
	s, _ := newFixture(t, 0).connectUnparked()
	s.IsBlocking = true
	requireError(t, nil, s.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := s.Read(make([]byte, 1))
	requireError(t, os.ErrDeadlineExceeded, err)
	_, err = s.Write(make([]byte, 64<<20))
	requireError(t, os.ErrDeadlineExceeded, err)

	requireError(t, nil, s.SetDeadline(time.Time{}))
	time.AfterFunc(10*time.Millisecond, func() { _ = s.Close() })
	_, err = s.Read(make([]byte, 1))
	requireError(t, net.ErrClosed, err)
}

func TestClosedSocketLeavesItsDescriptorAlone(t *testing.T) {
	f := newFixture(t, 0)
	closed, _ := f.connectUnparked()
	requireError(t, nil, closed.Close())
	s, client := f.connect()
	closed.descriptor = s.descriptor // The kernel may reuse the number.
	_, readErr := closed.Read(make([]byte, 1))
	_, writeErr := closed.Write([]byte("x"))
	for _, err := range []error{readErr, writeErr, closed.CloseWrite(), closed.Close()} {
		requireError(t, net.ErrClosed, err)
	}
	if sockets := f.poller.ListSockets(); closed.Park() || len(sockets) != 1 {
		t.Fatalf("expected only the open socket, got %d, or the closed one is parked", len(sockets))
	}
	requireError(t, nil, client.CloseWrite())
	f.waitForSocket(s)
}

// The input must arrive between Wait's poll and its opening of the gate, so the test varies that moment over many rounds.
func TestInputRightAfterPauseEndsWait(t *testing.T) {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = p.Close() }()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	var s Socket
	if err = errors.Join(err, p.Add(&s, descriptors[0], nil)); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = s.Close(), unix.Close(descriptors[1]) }()
	watchdog := time.AfterFunc(time.Minute, func() { _ = p.Close() })
	defer watchdog.Stop()
	for round := range 20_000 {
		var isWriting atomic.Bool
		go func() {
			isWriting.Store(true)
			for start := time.Now(); time.Since(start) < rand.N(8*time.Microsecond); {
			}
			_, _ = unix.Write(descriptors[1], []byte{1})
		}()
		for !isWriting.Load() {
			runtime.Gosched()
		}
		watchdog.Reset(10 * time.Second)
		for ready := []*Socket(nil); len(ready) == 0; {
			if ready, err = p.Wait(nil); err != nil {
				t.Fatalf("round %d: Wait missed the input: %v", round, err)
			}
		}
		if _, err := s.Read(make([]byte, 2)); err != nil || !s.Park() {
			t.Fatalf("round %d: the socket is not parked after a read with the error %v", round, err)
		}
		p.Pause(time.Nanosecond)
	}
}
