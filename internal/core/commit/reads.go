package commit

import (
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ReadFunc computes a response, with the restrictions of state.Store's StartRead. The Body must not alias the store.
type ReadFunc func(state.Reader) schema.Response

// ReadServer answers reads without blocking its replica. It runs one scan at a time, so that any number of consumers
// take at most one core and leave the disk to point reads.
type ReadServer struct {
	store     state.Store
	responder *rpc.Responder
	// queuedScans wait while isScanning. Admission bounds their number.
	queuedScans []queuedScan
	isScanning  bool
	// endedTermCount tells whether a read has outlived the leadership that started it.
	endedTermCount uint64
	idleRead       *startedRead
}

type queuedScan struct {
	read ReadFunc
	done func(schema.Response)
}

// NewReadServer returns a ReadServer of store.
func NewReadServer(store state.Store, responder *rpc.Responder) *ReadServer {
	return &ReadServer{store: store, responder: responder}
}

// Serve responds to caller with the result of read. limit is the size of the requested page, or 0.
func (s *ReadServer) Serve(caller rpc.Caller, limit int, read ReadFunc) {
	s.Start(limit, read, func(response schema.Response) { s.responder.Respond(caller, response) })
}

// EndTerm makes the result of every unfinished read schema.NotLeader. Its callback would otherwise combine it with
// the state of a follower or of a later leadership.
func (s *ReadServer) EndTerm() {
	s.endedTermCount++
	scans := s.queuedScans
	s.queuedScans = nil
	for _, scan := range scans {
		scan.done(schema.Response{Code: schema.NotLeader})
	}
}

// Start passes done the result of read, or a refusal. A scan may see a later state than that of this call.
func (s *ReadServer) Start(limit int, read ReadFunc, done func(schema.Response)) {
	if limit <= schema.DefaultPageSize {
		s.startRead(read, done)
		return
	}
	s.queuedScans = append(s.queuedScans, queuedScan{read, done})
	s.startNextScan()
}

func (s *ReadServer) startNextScan() {
	if s.isScanning || len(s.queuedScans) == 0 {
		return
	}
	scan := s.queuedScans[0]
	s.queuedScans[0], s.queuedScans, s.isScanning = queuedScan{}, s.queuedScans[1:], true
	s.startRead(scan.read, func(response schema.Response) {
		s.isScanning = false
		scan.done(response)
		s.startNextScan()
	})
}

// startedRead is a read at the store. It is reused with its bound methods, because most reads end before they return.
type startedRead struct {
	server         *ReadServer
	read           ReadFunc
	done           func(schema.Response)
	response       schema.Response
	endedTermCount uint64
	runFunction    func(state.Reader)
	finishFunction func(isComplete bool)
}

func (s *ReadServer) startRead(read ReadFunc, done func(schema.Response)) {
	r := s.idleRead
	if s.idleRead = nil; r == nil {
		r = &startedRead{server: s}
		r.runFunction, r.finishFunction = r.run, r.finish
	}
	r.read, r.done, r.endedTermCount = read, done, s.endedTermCount
	s.store.StartRead(r.runFunction, r.finishFunction)
}

func (r *startedRead) run(reader state.Reader) { r.response = r.read(reader) }

func (r *startedRead) finish(isComplete bool) {
	response, done := r.response, r.done
	if r.server.endedTermCount != r.endedTermCount {
		response = schema.Response{Code: schema.NotLeader}
	} else if !isComplete {
		response = schema.Response{Code: schema.Unavailable}
	}
	r.read, r.done, r.response, r.server.idleRead = nil, nil, schema.Response{}, r
	done(response)
}
