package client

import (
	"context"
	"sync"
	"time"
)

// workerPool performs unbatched submissions. It reuses goroutines, whose stacks have already grown,
// and queues submissions beyond Config.MaxConnections.
type workerPool struct {
	mutex       sync.Mutex
	idle        []chan *Submission
	backlog     []*Submission
	workerCount int
	isClosed    bool
}

func (p *workerPool) dispatch(c *Client, s *Submission) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		inbox := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		inbox <- s
		return
	}
	if p.workerCount < c.config.MaxConnections {
		p.workerCount++
		go p.runWorker(c, s)
	} else {
		p.backlog = append(p.backlog, s)
	}
	p.mutex.Unlock()
}

func (p *workerPool) runWorker(c *Client, s *Submission) {
	for inbox := make(chan *Submission, 1); s != nil; s = p.takeSubmission(inbox) {
		if time.Now().After(s.deadline) {
			s.finishAsUnknown(context.DeadlineExceeded)
			continue
		}
		if s.firstNode.isAvoided.Load() {
			s.firstNode = c.selectEndpoint(s.firstNode)
		}
		c.sendSubmission(context.Background(), s)
	}
}

// takeSubmission returns nil once the pool is closed and its backlog is empty.
func (p *workerPool) takeSubmission(inbox chan *Submission) (s *Submission) {
	p.mutex.Lock()
	switch {
	case len(p.backlog) > 0:
		s, p.backlog[0], p.backlog = p.backlog[0], nil, p.backlog[1:]
	case p.isClosed:
		p.workerCount--
	default:
		p.idle = append(p.idle, inbox)
		p.mutex.Unlock()
		return <-inbox
	}
	p.mutex.Unlock()
	return s
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.workerCount -= len(p.idle)
	p.idle, p.isClosed = nil, true
}
