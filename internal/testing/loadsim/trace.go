package loadsim

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
)

// traceEpoch is the same on all machines, unlike their clocks.
var traceEpoch = time.Unix(1, 0)

// readTraceClock includes the work of the running thread's iteration so far.
func (m *machine) readTraceClock() time.Time {
	if m.process != nil && m.process.running != nil {
		return traceEpoch.Add(m.process.running.now)
	}
	return traceEpoch.Add(m.now)
}

func (a *attempt) recordStep(recorder *trace.Recorder, kind trace.Kind, at time.Duration) {
	if a.operation.kind != checkout {
		return
	}
	if id := recorder.SampleRequest(a.Calls[0].Request); id != 0 {
		recorder.RecordAt(traceEpoch.Add(at), trace.Event{Kind: kind, CheckoutID: id})
	}
}

// Trace returns what the nodes and the clients record during run.
func (c *Cluster) Trace(run func()) (traces []*trace.Trace) {
	var recorders []*trace.Recorder
	var groupKinds []string
	for _, group := range c.Layout.Groups {
		groupKinds = append(groupKinds, group.Kind.String())
	}
	for _, m := range c.machines {
		m.recorder.ReadClock = m.readTraceClock
		recorders, traces = append(recorders, &m.recorder), append(traces, &trace.Trace{Node: &m.ID, Name: m.Name, GroupKinds: groupKinds})
	}
	for _, g := range c.generators {
		recorders, traces = append(recorders, &g.recorder), append(traces, &trace.Trace{Name: fmt.Sprint("generator-", g.index)})
	}
	for _, recorder := range recorders {
		recorder.Start(traceEpoch.Add(c.now))
	}
	run()
	for i, recorder := range recorders {
		recorder.Stop(traces[i])
	}
	return traces
}
