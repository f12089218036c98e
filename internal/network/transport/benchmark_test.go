package transport

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/message"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runRounds makes nodes[0] send size bytes to each other node, and again whenever all have answered, as a leader does. It
// returns the duration of each round.
func runRounds(t testing.TB, nodes []*testNode, size, roundCount int, onConnected func()) (durations []time.Duration) {
	var (
		requests                   []message.Message
		startTime                  time.Time
		answerCount, expectedCount int
	)
	leader, done := nodes[0], make(chan struct{})
	for _, node := range nodes[1:] {
		requests = append(requests, leader.newMessage(node, make([]byte, size)))
		answer := []message.Message{node.newMessage(leader, make([]byte, 50))}
		node.options.Deliver = func([]message.Message) { node.Send(answer) }
	}
	startRound := func() {
		startTime = time.Now()
		leader.Send(requests)
	}
	leader.options.Deliver = func(answers []message.Message) {
		answerCount += len(answers)
		if answerCount%len(requests) != 0 {
			return
		}
		durations = append(durations, time.Since(startTime))
		if len(durations) < expectedCount {
			startRound()
		} else {
			done <- struct{}{}
		}
	}
	startNodes(t, nodes...)
	leader.options.Loop.Post(startRound)
	<-done
	onConnected()
	durations, expectedCount = make([]time.Duration, 0, roundCount), roundCount
	leader.options.Loop.Post(startRound)
	<-done
	return durations
}

// countSegments returns the number of TCP packets, including bare acknowledgements, that the nodes' connections have sent.
func countSegments(nodes []*testNode) (count int) {
	for _, node := range nodes {
		node.options.Loop.Call(func() {
			for c := range node.connections {
				if info, err := unix.GetsockoptTCPInfo(c.conn.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					count += int(info.Segs_out)
				}
			}
		})
	}
	return count
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for unit, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percent/100].Seconds()*1e3, unit)
	}
}

// BenchmarkRounds reports the cost of a message, at both ends, between a leader and four followers.
func BenchmarkRounds(b *testing.B) {
	nodes, _ := createNodes(b, "abcab")
	for _, node := range nodes {
		node.options.ZoneRoundTrip = 2 * time.Millisecond
	}
	var startCPUTime time.Duration
	var startSegmentCount int
	b.ReportAllocs()
	durations := runRounds(b, nodes, 8000, b.N, func() {
		startCPUTime, startSegmentCount = readCPUTime(b), countSegments(nodes)
		b.ResetTimer()
	})
	messageCount := float64(8 * b.N)
	b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/1e3/messageCount, "cpu-us/message")
	b.ReportMetric(float64(countSegments(nodes)-startSegmentCount)/messageCount, "packets/message")
	reportPercentiles(b, durations)
}

// BenchmarkBatched sends batches of 64 messages with a window of 8 batches, and reports both ends' CPU time.
func BenchmarkBatched(b *testing.B) {
	const batchSize = 64
	for _, size := range []int{100, 20000} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			nodes, _ := createNodes(b, "aa")
			window, receivedCount := make(chan struct{}, 8), 0
			nodes[1].options.Deliver = func(messages []message.Message) {
				for receivedCount += len(messages); receivedCount >= batchSize; receivedCount -= batchSize {
					<-window
				}
			}
			startNodes(b, nodes...)
			messages := make([]message.Message, batchSize)
			for i := range messages {
				messages[i] = nodes[0].newMessage(nodes[1], make([]byte, size))
			}
			b.SetBytes(int64(batchSize * size))
			b.ReportAllocs()
			startCPUTime := readCPUTime(b)
			for b.Loop() {
				window <- struct{}{}
				nodes[0].sendMessages(messages)
			}
			b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/1e3/float64(b.N*batchSize), "cpu-us/message")
		})
	}
}
