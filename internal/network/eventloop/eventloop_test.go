package eventloop

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 8))
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startScheduler returns a running Scheduler and its second Loop.
func startScheduler(t *testing.T, coreCount int) (*Scheduler, *Loop) {
	s, err := NewScheduler(coreCount)
	requireNoError(t, err)
	l, err := s.AddLoop()
	requireNoError(t, err)
	s.Start()
	t.Cleanup(func() { requireNoError(t, s.Stop()) })
	return s, l
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// echoHandler returns its input, and stops reading while it has a backlog.
type echoHandler struct {
	conn          *Conn
	receivedBytes int
}

func (h *echoHandler) HandleInput(data []byte) {
	h.receivedBytes += len(data)
	h.conn.Write(data)
	h.conn.SetReadPaused(h.conn.CountUnsentBytes() > 4*maxTransferSize)
}

func (h *echoHandler) HandleDrain()    { h.conn.SetReadPaused(false) }
func (h *echoHandler) HandleEnd(error) { h.conn.CloseWrite() }

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

func connectEcho(t *testing.T, l *Loop, hasTLS bool) (halfCloser, *echoHandler) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	var client halfCloser
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	requireNoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	socket, handler := NewSocket(accepted), new(echoHandler)
	var session *tls.Conn
	if hasTLS {
		credentials := httptest.NewTLSServer(nil)
		credentials.Close()
		roots := credentials.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		clientSession := tls.Client(client, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		go func() { _ = clientSession.Handshake() }() // Its first Read or Write repeats the error.
		client, session = clientSession, tls.Server(socket, credentials.TLS)
		requireNoError(t, session.Handshake())
	}
	l.Call(func() { handler.conn, err = l.Adopt(socket, session, handler) })
	requireNoError(t, err)
	t.Cleanup(func() {
		l.Call(handler.conn.Close)
		_ = client.Close()
	})
	return client, handler
}

func TestEchoKeepsBytesThroughBackpressureAndHalfClose(t *testing.T) {
	s, gated := startScheduler(t, 2)
	expected := make([]byte, 24<<20)
	_, _ = rand.Read(expected)
	for _, l := range []*Loop{s.GetPrimaryLoop(), gated} {
		for _, hasTLS := range []bool{false, true} {
			client, handler := connectEcho(t, l, hasTLS)
			go func() {
				_, _ = client.Write(expected) // A failure shortens the echo.
				_ = client.CloseWrite()
			}()
			waitUntil(t, "the echo to pause", func() (isPaused bool) {
				l.Call(func() { isPaused = handler.conn.isPaused })
				return isPaused
			})
			actual, err := io.ReadAll(client)
			if err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("loop %d, TLS %t: got %d bytes and error %v, expected the %d bytes that were sent", l.index, hasTLS, len(actual), err, len(expected))
			}
		}
	}
}

type stubBatcher struct {
	deadline   time.Time
	roundCount int
}

func (b *stubBatcher) GetRoundDeadline() time.Time { return b.deadline }

func (b *stubBatcher) StartRound(time.Time) bool {
	b.roundCount++
	return false
}

func TestRoundHoldsClientInputButNotPeerInput(t *testing.T) {
	s, gated := startScheduler(t, 1)
	client, clientHandler := connectEcho(t, gated, false)
	peer, _ := connectEcho(t, s.GetPrimaryLoop(), false)
	batcher := &stubBatcher{deadline: time.Now().Add(time.Hour)}
	gated.Call(func() { gated.AddBatcher(batcher) })
	for _, conn := range []net.Conn{client, peer} {
		_, err := conn.Write([]byte{1})
		requireNoError(t, err)
	}
	_, err := peer.Read(make([]byte, 1))
	requireNoError(t, err)
	gated.Call(func() {
		if clientHandler.receivedBytes != 0 || batcher.roundCount != 0 {
			t.Errorf("during a round, %d bytes were read and %d rounds started; expected none", clientHandler.receivedBytes, batcher.roundCount)
		}
		batcher.deadline = gated.Now().Add(time.Millisecond)
	})
	_, err = client.Read(make([]byte, 1))
	requireNoError(t, err)
	gated.Call(func() {
		if batcher.roundCount == 0 {
			t.Error("no round started after the deadline")
		}
	})
}

func TestBlockedLoopLeavesSharedThreadAndReturns(t *testing.T) {
	s, l := startScheduler(t, 1)
	client, _ := connectEcho(t, l, false)
	blocked, release := make(chan struct{}), make(chan struct{})
	l.Post(func() {
		close(blocked)
		<-release
	})
	<-blocked
	s.GetPrimaryLoop().Call(func() {
		if count := s.CountThreads(); count != 2 {
			t.Errorf("%d threads run while a loop is blocked, expected 2", count)
		}
	})
	close(release)
	waitUntil(t, "the loop to return", func() bool { return s.CountThreads() == 1 })
	_, err := client.Write([]byte{1})
	requireNoError(t, err)
	_, err = client.Read(make([]byte, 1))
	requireNoError(t, err)
}

func TestPostsStayOrderedWhileLoadMovesLoop(t *testing.T) {
	s, l := startScheduler(t, 2)
	isBusy := false
	l.Call(func() {
		l.AddFlusher(func(now time.Time) time.Time {
			if !isBusy {
				return time.Time{}
			}
			time.Sleep(time.Millisecond)
			return now
		})
	})
	var poster sync.WaitGroup
	stop, postedCount, runCount := make(chan struct{}), 0, 0
	poster.Go(func() {
		for {
			index := postedCount
			postedCount++
			l.Post(func() {
				if runCount != index {
					t.Errorf("function %d ran at position %d", index, runCount)
				}
				runCount++
			})
			select {
			case <-stop:
				return
			case <-time.After(100 * time.Microsecond):
			}
		}
	})
	for _, threadCount := range []int{2, 1, 2, 1} {
		l.Call(func() { isBusy = threadCount == 2 })
		waitUntil(t, "the thread count to follow the load", func() bool { return s.CountThreads() == threadCount })
	}
	close(stop)
	poster.Wait()
	l.Call(func() {
		if runCount != postedCount {
			t.Errorf("%d functions ran, expected %d", runCount, postedCount)
		}
	})
}

func TestLoopsRunWithoutEpollPwait2(t *testing.T) {
	original := hasPreciseWait
	hasPreciseWait = false
	t.Cleanup(func() { hasPreciseWait = original })
	t.Run("sockets", TestEchoKeepsBytesThroughBackpressureAndHalfClose)
	t.Run("rounds", TestRoundHoldsClientInputButNotPeerInput)
}

func TestBlockedLoopLeavesAnyThread(t *testing.T) {
	s, err := NewScheduler(2)
	requireNoError(t, err)
	var loops [3]*Loop
	for index := range loops {
		loops[index], err = s.AddLoop()
		requireNoError(t, err)
	}
	for _, l := range append(loops[:], s.GetPrimaryLoop()) {
		l.AddFlusher(func(now time.Time) time.Time {
			time.Sleep(time.Millisecond)
			return now
		})
	}
	s.Start()
	release := make(chan struct{})
	t.Cleanup(func() {
		close(release)
		requireNoError(t, s.Stop())
	})
	var blocked, neighbor *Loop
	waitUntil(t, "two loops to share a second thread", func() bool {
		for index, l := range loops {
			blocked, neighbor = l, loops[(index+1)%len(loops)]
			if thread := l.thread.Load(); !thread.isShared() && thread == neighbor.thread.Load() {
				return true
			}
		}
		return false
	})
	isBlocked := make(chan struct{})
	blocked.Post(func() {
		close(isBlocked)
		<-release
	})
	<-isBlocked
	busyTime := neighbor.GetBusyTime()
	waitUntil(t, "the other loop of the thread to run", func() bool { return neighbor.GetBusyTime() > busyTime })
}

// startIdleLoops returns the started Loops of a Scheduler with one thread. prepare runs before the start.
func startIdleLoops(t *testing.T, count int, prepare func(loops []*Loop)) []*Loop {
	s, err := NewScheduler(1)
	requireNoError(t, err)
	for range count - 1 {
		_, err := s.AddLoop()
		requireNoError(t, err)
	}
	prepare(s.loops)
	s.Start()
	t.Cleanup(func() { requireNoError(t, s.Stop()) })
	return s.loops
}

func TestBackgroundLoopRunsAfterWritesOfOtherLoops(t *testing.T) {
	events := make(chan string, 3)
	startIdleLoops(t, 3, func(loops []*Loop) {
		loops[1].SetBackground(true)
		loops[1].Post(func() { events <- "background" })
		loops[2].Post(func() {
			events <- "foreground"
			loops[2].Defer(func() { events <- "write" })
		})
	})
	for _, expected := range []string{"foreground", "write", "background"} {
		if actual := <-events; actual != expected {
			t.Fatalf("the next event is %q, expected %q", actual, expected)
		}
	}
}

func TestEndlessLoopsStarveNoOtherLoop(t *testing.T) {
	loops := startIdleLoops(t, 4, func(loops []*Loop) {
		for index, l := range loops {
			l.SetBackground(index >= 2)
			l.AddFlusher(func(now time.Time) time.Time { return now })
		}
	})
	for _, l := range loops {
		l.Call(func() {})
	}
}

func TestWakeForRoundWaitsOnlyDuringRound(t *testing.T) {
	batcher := &stubBatcher{deadline: time.Now().Add(time.Hour)}
	var flushCount atomic.Int64
	l := startIdleLoops(t, 2, func(loops []*Loop) {
		loops[1].AddBatcher(batcher)
		loops[1].AddFlusher(func(time.Time) time.Time {
			flushCount.Add(1)
			return time.Time{}
		})
	})[1]
	waitUntil(t, "the round", l.isInRound.Load)
	l.WakeForRound()
	l.Call(func() { batcher.deadline = time.Time{} }) // The pending work must not hide this Wake.
	waitUntil(t, "the end of the round", func() bool { return !l.isInRound.Load() })
	count := flushCount.Load()
	l.WakeForRound()
	waitUntil(t, "a flush", func() bool { return flushCount.Load() > count })
}

func TestRoundTimeoutIsShorterOutsideSharedThread(t *testing.T) {
	s, err := NewScheduler(2)
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Stop()) }()
	l, err := s.AddLoop()
	requireNoError(t, err)
	l.roundStart = time.Now()
	l.AddBatcher(&stubBatcher{deadline: l.roundStart.Add(message.RoundTimeout)})
	for index, expected := range []time.Duration{message.RoundTimeout, dedicatedRoundTimeout} {
		l.thread.Store(s.threads[index])
		if l.runPending(); l.roundDeadline.Sub(l.roundStart) != expected {
			t.Errorf("a round on thread %d lasts %v, expected %v", index, l.roundDeadline.Sub(l.roundStart), expected)
		}
	}
}

func TestAnnouncedBurstGivesIdleLoopThreadOnlyWhileItLasts(t *testing.T) {
	s, err := NewScheduler(2)
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Stop()) }()
	l, err := s.AddLoop()
	requireNoError(t, err)
	now := time.Now()
	l.AnnounceBurst()
	if s.balanceLoad(now); l.target.Load().isShared() {
		t.Error("the loop stayed on the shared thread after AnnounceBurst")
	}
	for range 40 {
		now = now.Add(placement.Window)
		s.balanceLoad(now)
	}
	if !l.target.Load().isShared() {
		t.Error("the loop has not returned to the shared thread after 40 idle windows")
	}
}
