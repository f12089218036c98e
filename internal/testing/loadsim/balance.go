package loadsim

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// balancer assigns a process's loops to its threads with the real planner, whose indexes its slices have.
type balancer struct {
	planner     placement.Planner
	allLoops    []*loop
	allThreads  []*thread
	windowStart time.Duration
}

// balanceLoad ends the load window at now, the time of the shared thread.
func (p *process) balanceLoad(now time.Duration) {
	percents := make([]int, len(p.allLoops))
	for index, l := range p.allLoops {
		percents[index], l.windowBusyTime = min(int(100*l.windowBusyTime/(now-p.windowStart)), 100), 0
		for _, d := range l.drivers {
			if replica, isReplica := d.actor.(*replication.Replica); isReplica {
				p.planner.SetClass(index, getReplicaClass(replica))
				if replica.ExpectsBurst() {
					percents[index] = 100
				}
			}
		}
	}
	p.windowStart = now
	p.planner.Rebalance(percents)
	p.threads = p.threads[:0]
	for index, l := range p.allLoops {
		target := p.allThreads[p.planner.GetThread(index)]
		if target != l.thread && slices.Contains(l.thread.loops, l) { // Otherwise its previous move has not ended.
			l.moveTo(target, max(now, l.thread.now))
		}
		if !slices.Contains(p.threads, l.thread) {
			p.threads = append(p.threads, l.thread)
		}
	}
}

func getReplicaClass(replica *replication.Replica) placement.Class {
	if replica.IsFollowing() {
		return placement.Background
	}
	return placement.Ordinary
}

// moveTo hands the loop over at arrivalTime, which must not precede its own clock.
func (l *loop) moveTo(target *thread, arrivalTime time.Duration) {
	l.thread.loops = slices.DeleteFunc(l.thread.loops, func(other *loop) bool { return other == l })
	l.thread = target
	target.process.schedule(arrivalTime, func() {
		target.loops = append(target.loops, l)
		slices.SortFunc(target.loops, func(a, b *loop) int { return cmp.Compare(a.index, b.index) })
		l.wake()
	})
}
