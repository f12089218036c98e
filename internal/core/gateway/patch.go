package gateway

import (
	"cmp"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxPatchStall is the time from a patch's read to its conflict, or to its next read, after which it is not repeated. Its client
// may have timed out and sent a later patch, while a proxy that has lost the reset still answers probes.
const maxPatchStall = 400 * time.Millisecond

// patchOperation is a PatchSKU in progress. It reads the SKU's version, and then writes on the condition that the version
// is unchanged. However long the write is delayed, it cannot overwrite a patch that began after its client gave up,
// provided that the client outlasted the read (see OnVersionRead). The read also tells the leader's clock for the write's deadline.
type patchOperation struct {
	gateway    *Gateway
	submission *Submission
	request    schema.Request
	// hasClientCondition means that the client has named the versions, and gets PreconditionFailed instead of a retry.
	hasClientCondition bool
	// versionReadAt is the end of the last read.
	versionReadAt instant
	hasConflicted bool
}

func (g *Gateway) startPatch(submission *Submission) {
	if o := submission.suspendedPatch; o != nil {
		submission.suspendedPatch = nil
		o.writePatch()
		return
	}
	submission.deadline = g.now + submission.Timeout
	o := &patchOperation{gateway: g, submission: submission}
	if o.request.Decode(submission.Calls[0].Request) != nil {
		o.finish(schema.Response{Code: schema.InvalidRequest})
		return
	}
	o.hasClientCondition = len(o.request.Patch.ExpectedVersions) > 0
	if o.hasClientCondition {
		o.readVersion(0)
	} else {
		o.readVersion(schema.MinLeaseDuration)
	}
}

// readVersion uses GetAvailability, which does not wait for transactions in doubt. If OnVersionRead will delay the
// write, it also makes other patches wait for leaseDuration.
func (o *patchOperation) readVersion(leaseDuration time.Duration) {
	read := schema.Request{Operation: schema.GetAvailability, Owner: o.request.Owner}
	if g := o.gateway; o.submission.OnVersionRead != nil {
		o.request.Key = codec.AppendUint(nil, g.firstID+uint64(len(g.pending))) // The ID of the next call is unique.
		read.Operation, read.Key, read.Amount = schema.LeaseSKU, o.request.Key, int64(leaseDuration)
	}
	o.startStep(&read, o.receiveVersion)
}

func (o *patchOperation) receiveVersion(read schema.Response) {
	availability, err := schema.DecodeAvailability(read.Body)
	if err != nil {
		o.finish(schema.Response{Code: cmp.Or(read.Code, schema.Unavailable)})
		return
	}
	if !o.hasClientCondition {
		o.request.Patch.ExpectedVersions = []schema.Version{availability.Row.Version}
	}
	// A client that has named the version was still present after it had been read.
	if o.hasClientCondition || o.submission.OnVersionRead == nil {
		o.writePatch()
		return
	}
	// Without QueueTime, concurrent patches of one SKU would count as a stall.
	if o.hasConflicted && o.gateway.now-o.versionReadAt-availability.QueueTime >= maxPatchStall {
		o.finish(schema.Response{Code: schema.Unavailable})
		return
	}
	o.submission.suspendedPatch, o.versionReadAt = o, o.gateway.now
	o.submission.OnVersionRead()
}

func (o *patchOperation) writePatch() {
	o.startStep(&o.request, func(written schema.Response) {
		switch duration := o.gateway.now - o.versionReadAt; {
		case written.Code != schema.PreconditionFailed || o.hasClientCondition:
			o.finish(written)
		case o.submission.OnVersionRead != nil && duration >= maxPatchStall:
			o.finish(schema.Response{Code: schema.Unavailable})
		default:
			o.hasConflicted = true
			o.readVersion(schema.MinLeaseDuration + 2*duration)
		}
	})
}

func (o *patchOperation) startStep(request *schema.Request, onResponse func(schema.Response)) {
	parent := o.submission
	calls := []Call{{Group: parent.Calls[0].Group, Request: request.Append(nil)}}
	step := &Submission{Calls: calls, Timeout: parent.deadline - o.gateway.now, parent: parent, OnDone: func() { onResponse(calls[0].Response) }}
	o.gateway.startCalls(step, admission.Urgent)
}

func (o *patchOperation) finish(response schema.Response) {
	o.submission.Calls[0].Response = response
	o.submission.OnDone()
}
