package store

import (
	"errors"
	"runtime"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	// maxInlineCost, in visited rows, bounds a read on the store's goroutine to about 0.2 ms.
	maxInlineCost = 512
	// A read that waits for the disk occupies a thread.
	maxColdReadCount = 64
	maxLongReadCount = 16
	// After each sliceCost, which takes tens of milliseconds, a read waits for one of maxSlicedReadCount slots. Reads of any
	// length and number then delay neither the shorter ones nor, for long, each other.
	sliceCost          = 1 << 17
	maxSlicedReadCount = 2
	// bytesPerVisit of a value are copied and decoded in the time of one visited row.
	bytesPerVisit = 128
)

var errTooLong = errors.New("the read is too long for the store's goroutine")

// abandoningReader is a state.Reader for runUntilAbandoned.
type abandoningReader struct{ *reader }

func (r abandoningReader) Get(table state.Table, key []byte) (value []byte, isFound bool) {
	r.onWork(1)
	value, isFound, err := r.get(table, key)
	abandonOnError(err)
	r.onWork(len(value) / bytesPerVisit)
	return value, isFound
}

func (r abandoningReader) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	abandonOnError(r.scan(table, start, visit))
}

func (r abandoningReader) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	r.onWork(1)
	abandonOnError(r.scanHash(table, start, func(key, _ []byte) bool { return visit(key) }))
}

// PrefetchRecord implements state.Prefetcher.
func (r abandoningReader) PrefetchRecord(table state.Table, prefix []byte) {
	for _, candidate := range r.version.ranges[table].appendContaining(make([]*fileRange, 0, 4), prefix) {
		candidate.file.PrefetchBlock(prefix)
	}
}

// inlineReader is an abandoningReader on the store's goroutine, where the row cache is usable and may be dirty.
type inlineReader struct {
	store   *Store
	cost    int
	addCost func(cost int)
}

func (r *inlineReader) prepare(table state.Table) abandoningReader {
	reader := r.store.prepareReader(table, sstable.Cached)
	reader.onWork = r.addCost
	return abandoningReader{reader}
}

func newInlineReader(s *Store) *inlineReader {
	r := &inlineReader{store: s}
	r.addCost = func(cost int) {
		r.cost += cost
		if r.cost > maxInlineCost {
			abandonOnError(errTooLong)
		}
	}
	return r
}

func (r *inlineReader) Get(table state.Table, key []byte) (value []byte, isFound bool) {
	if table != state.Rows {
		return r.prepare(table).Get(table, key)
	}
	r.addCost(1)
	hint := state.NewRowHint(key)
	value, isFound, err := r.store.findRow(key, &hint, sstable.Cached)
	abandonOnError(err)
	return value, isFound
}

func (r *inlineReader) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	if table == state.Rows {
		r.store.rows.FlushDirtyRows()
	}
	r.prepare(table).Scan(table, start, visit)
}

func (r *inlineReader) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	r.prepare(table).ScanHash(table, start, visit)
}

// StartRead implements state.Store.
func (s *Store) StartRead(read func(state.Reader), done func(isComplete bool)) {
	s.inlineReader.cost = 0
	err := runUntilAbandoned(func() { read(s.inlineReader) })
	switch {
	case errors.Is(err, sstable.ErrWouldBlock):
		s.startBackgroundRead(s.directory.coldReadSlots, read, done)
	case errors.Is(err, errTooLong):
		s.startBackgroundRead(s.directory.longReadSlots, read, done)
	default:
		done(err == nil)
	}
}

func (s *Store) startBackgroundRead(slots chan struct{}, read func(state.Reader), done func(isComplete bool)) {
	s.rows.FlushDirtyRows()
	r := s.newBackgroundReader(s.reader.version.retain())
	buffers := [...]*writeBuffer{s.active, s.frozen}
	for i, buffer := range buffers {
		if buffer != nil {
			buffer.referenceCount++
			for table := range state.TableCount {
				if buffer.tables[table].CountRows() > 0 {
					r.buffers[i][table] = new(buffer.tables[table].View)
				}
			}
		}
	}
	s.runInBackground(func() error {
		defer r.version.release()
		slots <- struct{}{}
		defer func() { <-slots }()
		observeStep, costInSlice := r.onWork, 0
		r.onWork = func(cost int) {
			if costInSlice += cost; costInSlice > sliceCost {
				<-slots
				slots, costInSlice = s.directory.slicedReadSlots, 0
				slots <- struct{}{}
			}
			observeStep(cost)
		}
		return runUntilAbandoned(func() { read(abandoningReader{r}) })
	}, func(err error) {
		for _, buffer := range buffers {
			s.releaseBuffer(buffer)
		}
		done(err == nil)
	})
}

// newBackgroundReader returns a reader without buffers that yields its processor often, and ends when the store closes.
func (t *tree) newBackgroundReader(v *version) *reader {
	stepCost := 0
	return &reader{version: v, onWork: func(cost int) {
		stepCost += cost
		if stepCost > 4*maxInlineCost {
			stepCost = 0
			runtime.Gosched()
			abandonOnError(t.ctx.Err())
		}
	}}
}

// Preload implements state.Store.
func (s *Store) Preload(read func(state.Reader)) {
	s.StartRead(read, s.countLoad(read))
}

// countLoad makes IsLoading true until the result is called.
func (s *Store) countLoad(read func(state.Reader)) (done func(isComplete bool)) {
	s.loadCount++
	v := s.reader.version
	return func(isComplete bool) {
		s.loadCount--
		if !isComplete && !s.IsRepairFailing() {
			s.blockedLoads = append(s.blockedLoads, blockedLoad{read, v})
			s.hasBlockedLoads.Store(true)
		}
	}
}

// blockedLoad is a load that needed damaged data of a version. It ends once the repair is failing, because its entry
// may do without the data.
type blockedLoad struct {
	read    func(state.Reader)
	version *version
}

func (s *Store) repeatBlockedLoads() {
	loads := s.blockedLoads
	s.blockedLoads = nil
	for _, load := range loads {
		if load.version != s.reader.version {
			s.Preload(load.read)
		} else if !s.IsRepairFailing() {
			s.blockedLoads = append(s.blockedLoads, load)
		}
	}
	s.hasBlockedLoads.Store(len(s.blockedLoads) > 0)
}

// IsLoading implements state.Store.
func (s *Store) IsLoading() bool { return s.loadCount > 0 || len(s.blockedLoads) > 0 }
