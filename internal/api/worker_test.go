package api

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

func TestOnlyBatchesBypassTheSharedGateway(t *testing.T) {
	p := newRequestPath(t)
	p.connection.worker = p.connection.worker.server.workers[1]
	p.blockLoop(t)
	submit := func(target, body string) int {
		p.connection.worker.gatewayIndex = 0
		p.prepareHTTP1(target, body)()
		p.expectResponses(t, 1, "committed")
		return p.backend.loopIndex
	}
	expectEqual(t, "the gateway of a checkout", 0, submit(checkoutTarget, testCart))
	expectEqual(t, "the gateway of a batch", 1, submit("POST /v1/checkouts/batch", formatBatch("alice")))
}

func TestWorkerSelectsTheFirstGatewayOfItsThread(t *testing.T) {
	server := new(Server)
	for range 2 {
		scheduler, err := eventloop.NewScheduler(1)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, scheduler.Stop()) })
		for range 2 {
			loop, err := scheduler.AddLoop()
			requireNoError(t, err)
			server.loops = append(server.loops, loop)
		}
	}
	for index, expected := range []int{0, 0, 2, 2} {
		w := &worker{server: server, loop: server.loops[index], index: index}
		w.selectGateway()
		expectEqual(t, "the gateway", expected, w.gatewayIndex)
	}
}
