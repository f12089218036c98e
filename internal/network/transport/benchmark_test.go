package transport

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPaced sends to four peers at a fixed interval. It reports the CPU time of the sender, the receivers
// and the pacing timer per message, and the mean latency beyond ZoneDelay.
func BenchmarkPaced(b *testing.B) {
	for _, delay := range []time.Duration{0, time.Millisecond} {
		for _, interval := range []time.Duration{2 * time.Millisecond, 300 * time.Microsecond} {
			b.Run(fmt.Sprintf("delay=%v/interval=%v", delay, interval), func(b *testing.B) {
				nodes, _ := createNodes(b, "abbcc")
				epoch := time.Now()
				var receivedCount, totalLatency atomic.Int64
				for _, node := range nodes {
					node.options.ZoneDelay = delay
					node.options.Deliver = func(messages []message.Message) {
						for _, m := range messages {
							totalLatency.Add(int64(time.Since(epoch)-delay) - int64(binary.LittleEndian.Uint64(m.Payload)))
						}
						receivedCount.Add(int64(len(messages)))
					}
				}
				startNodes(b, nodes...)
				var messages []message.Message
				send := func() {
					payload := binary.LittleEndian.AppendUint64(make([]byte, 0, 1000), uint64(time.Since(epoch)))[:1000]
					messages = messages[:0]
					for _, node := range nodes[1:] {
						messages = append(messages, nodes[0].newMessage(node, payload))
					}
					nodes[0].Send(messages)
				}
				send()
				requireCondition(b, "all peers are connected", func() bool { return receivedCount.Load() == 4 })
				totalLatency.Store(0)
				timer, err := newPreciseTimer()
				requireNoError(b, err)
				defer timer.close()
				startCPUTime, sendCount := readCPUTime(b), 0
				b.ResetTimer()
				go timer.run(func() {
					if sendCount++; sendCount <= b.N {
						timer.reset(interval)
						send()
					}
				})
				for receivedCount.Load() < int64(4*b.N+4) {
					time.Sleep(20 * time.Millisecond)
				}
				b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/4e3/float64(b.N), "cpu-us/message")
				b.ReportMetric(float64(totalLatency.Load())/4e3/float64(b.N), "added-us")
			})
		}
	}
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
				nodes[0].Send(messages)
			}
			b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/1e3/float64(b.N*batchSize), "cpu-us/message")
		})
	}
}
