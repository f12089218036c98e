package api

import (
	"net/http"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// mergeGroups gives the server the layout in which one group has replaced all of kind. It returns that group.
func (f *fixture) mergeGroups(kind layout.Kind, cutoverID uint64, clusterVersion version.Version) layout.Group {
	topology := f.config.GetTopology()
	merged := *f.config.Layout.ListGroups(kind)[0]
	merged.ID, merged.Name, merged.EndSlot = layout.GroupID(len(topology.Groups)), kind.String()+"-9", layout.SlotCount
	merged.Step, merged.Cutover.ID = 1, cutoverID
	for _, group := range f.config.Layout.ListGroups(kind) {
		topology.Groups[group.ID].State = layout.RetiredGroup
	}
	topology.Epoch, topology.ClusterVersion, topology.Groups = 2, clusterVersion, append(topology.Groups, layout.PlacedGroup{Group: merged})
	view, err := f.config.ApplyTopology(topology)
	requireNoError(f.t, err)
	f.server.SetConfig(view)
	return merged
}

func (f *fixture) readNextCursor(target string) string {
	f.t.Helper()
	var page struct {
		NextCursor string `json:"next_cursor"`
	}
	f.send(target, "").expectResponse(http.StatusOK).decodeBody(&page)
	return page.NextCursor
}

func respondWithEmptyPage(_ layout.GroupID, _ *schema.Request) schema.Response {
	return schema.Response{Body: new(schema.PageBuilder).Finish([]byte{7, 0, 2}, false)}
}

func respondWithCode(code schema.Code) respondFunc {
	return func(layout.GroupID, *schema.Request) schema.Response { return schema.Response{Code: code} }
}

func respondWithOneRow(_ layout.GroupID, _ *schema.Request) schema.Response {
	var page schema.PageBuilder
	page.Add((&schema.Row{Name: []byte("ann")}).Append(nil))
	return schema.Response{Body: page.Finish([]byte("ann"), true)}
}

// The gateway answers CursorInvalidated for a group that it knows to be retired, and Unavailable for one that does not answer.
func TestNodeWithEarlierLayoutRefusesOnlyWhatItsGroupsRefute(t *testing.T) {
	f := newFixture(t, respondWithOneRow)
	merged := f.mergeGroups(layout.Payment, 1, version.Second)
	listTarget := "GET /v1/accounts?limit=1&cursor=" + f.readNextCursor("GET /v1/accounts?limit=1")
	f.backend.setResponder(respondWithEmptyPage)
	f.mergeGroups(layout.Order, 1, version.Second)
	expectedCodes := map[string]int{
		listTarget: http.StatusGone, "GET /v1/accounts?group=" + merged.Name: http.StatusBadRequest,
		"GET /v1/events?cursor=" + f.readNextCursor("GET /v1/events"): http.StatusGone,
	}
	f.server.SetConfig(f.config)
	for target, expectedCode := range expectedCodes {
		for _, code := range []schema.Code{schema.CursorInvalidated, schema.Unavailable} {
			f.backend.setResponder(respondWithCode(code))
			f.send(target, "").expectResponse(http.StatusServiceUnavailable)
		}
		f.backend.setResponder(respondWithEmptyPage)
		f.send(target, "").expectResponse(expectedCode)
	}
	f.backend.setResponder(respondWithCode(schema.CursorInvalidated))
	f.send("GET /v1/events", "").expectResponse(http.StatusServiceUnavailable)
}

func TestFeedCursorOfAnotherCutoverIsInvalidated(t *testing.T) {
	f := newFixture(t, respondWithEmptyPage)
	beforeResize := "GET /v1/events?cursor=" + f.readNextCursor("GET /v1/events")
	merged := f.mergeGroups(layout.Order, 1, version.Second)
	// The page that ends a retired group's feed has an event, so it is not followed by another read.
	f.backend.setResponder(func(group layout.GroupID, request *schema.Request) schema.Response {
		if group == merged.ID {
			return respondWithEmptyPage(group, request)
		}
		var page schema.PageBuilder
		page.Add(schema.AppendEvent(nil, newRecord(schema.OK, &schema.Request{Operation: schema.Checkout, Owner: []byte("ann")}).Append(nil), nil))
		return schema.Response{Body: page.Finish(schema.FeedEnd, false)}
	})
	for _, earlier := range []string{beforeResize, "GET /v1/events"} {
		f.mergeGroups(layout.Order, 1, version.Second)
		target := "GET /v1/events?cursor=" + f.readNextCursor(earlier)
		f.send(target, "").expectResponse(http.StatusOK)
		f.mergeGroups(layout.Order, 2, version.Second)
		f.send(target, "").expectResponse(http.StatusGone)
	}
}

func TestFeedCursorHasCutoverHashOnlyAfterUpgrade(t *testing.T) {
	f := newFixture(t, respondWithEmptyPage)
	for clusterVersion, expectedPrefix := range map[version.Version]string{version.Initial: "A", version.Second: "B"} { // The format bytes 3 and 4.
		f.mergeGroups(layout.Order, 1, clusterVersion)
		expectEqual(t, "the first character of the cursor", expectedPrefix, f.readNextCursor("GET /v1/events")[:1])
	}
}

func TestFeedCursorShrinksWithItsGroups(t *testing.T) {
	f := newFixture(t, respondWithEmptyPage)
	before := f.readNextCursor("GET /v1/events")
	f.mergeGroups(layout.Order, 1, version.Initial)
	if after := f.readNextCursor("GET /v1/events"); len(after) >= len(before) {
		t.Errorf("the cursor of one group is %s, expected a shorter one than %s of three groups", after, before)
	}
}

func TestHeadLimitStillCoversCursorOfReplacedGroups(t *testing.T) {
	f := newFixture(t, respondWithEmptyPage)
	f.mergeGroups(layout.Order, 1, version.Second)
	if before, after := computeMaxHeadSize(f.config), computeMaxHeadSize(f.server.settings.Load().config); after < before {
		t.Errorf("the limit is %d bytes after a merge of three groups, expected at least the earlier %d", after, before)
	}
}

func (f *fixture) serveInOrder(serve func(*gateway.Submission)) {
	submissions := make(chan *gateway.Submission)
	f.backend.diverted.Store(&submissions)
	go func() {
		for {
			select {
			case <-f.t.Context().Done():
				return
			case s := <-submissions:
				serve(s)
			}
		}
	}()
}

func (f *fixture) completeSubmission(s *gateway.Submission) {
	f.backend.answerCalls(s.Calls)
	s.OnDone()
}

func respondWithEventOrFailure(failedGroup layout.GroupID, code schema.Code) respondFunc {
	return func(group layout.GroupID, _ *schema.Request) schema.Response {
		if group == failedGroup {
			return schema.Response{Code: code}
		}
		var page schema.PageBuilder
		page.Add(schema.AppendEvent(nil, newRecord(schema.OK, &schema.Request{Operation: schema.Checkout, Owner: []byte("ann")}).Append(nil), nil))
		return schema.Response{Body: page.Finish([]byte{7, 0, 2}, true)}
	}
}

func TestRetiredClusterRefusesFeedOfReplacedGroups(t *testing.T) {
	f := newFixture(t, respondWithEmptyPage)
	target := "GET /v1/events?limit=1&cursor=" + f.readNextCursor("GET /v1/events")
	merged := f.mergeGroups(layout.Order, 1, version.Second)
	f.serveInOrder(f.completeSubmission) // The successor then answers within maxSuccessorWait on any machine.
	for successorCode, expectedStatus := range map[schema.Code]int{schema.ClusterRetired: http.StatusServiceUnavailable, schema.Unavailable: http.StatusOK} {
		f.backend.setResponder(respondWithEventOrFailure(merged.ID, successorCode))
		response := f.send(target, "").expectResponse(expectedStatus)
		expectEqual(t, "whether the connection closes", successorCode == schema.ClusterRetired, response.Close)
	}
}

func TestFeedOfReplacedGroupsDoesNotAwaitSilentSuccessor(t *testing.T) {
	f := newFixture(t, respondWithEmptyPage)
	target := "GET /v1/events?limit=1&cursor=" + f.readNextCursor("GET /v1/events")
	merged := f.mergeGroups(layout.Order, 1, version.Second)
	f.backend.setResponder(func(layout.GroupID, *schema.Request) schema.Response {
		var page schema.PageBuilder
		page.Add(schema.AppendEvent(nil, newRecord(schema.OK, &schema.Request{Operation: schema.Checkout, Owner: []byte("ann")}).Append(nil), nil))
		return schema.Response{Body: page.Finish([]byte{7, 0, 2}, true)}
	})
	successorReads := make(chan *gateway.Submission, 10)
	f.serveInOrder(func(s *gateway.Submission) {
		if s.Calls[len(s.Calls)-1].Group == merged.ID {
			successorReads <- s
		} else {
			f.completeSubmission(s)
		}
	})
	for range 3 {
		f.send(target, "").expectResponse(http.StatusOK)
	}
	expectEqual(t, "the number of reads of the successor", 1, len(successorReads))
	// A successor that always answers late still ends the feed.
	overdue := <-successorReads
	overdue.Calls[0].Response.Code = schema.ClusterRetired
	overdue.OnDone()
	f.send(target, "").expectResponse(http.StatusServiceUnavailable)
}

// A loaded machine can exceed the wait, and only then may the page be served.
func TestFeedOfReplacedGroupsWaitsForSlowerSuccessor(t *testing.T) {
	const successorDelay, minWait = 50 * time.Millisecond, 500 * time.Millisecond
	f := newFixture(t, respondWithEmptyPage)
	target := "GET /v1/events?limit=1&cursor=" + f.readNextCursor("GET /v1/events")
	merged := f.mergeGroups(layout.Order, 1, version.Second)
	f.backend.setResponder(respondWithEventOrFailure(merged.ID, schema.ClusterRetired))
	f.serveInOrder(func(s *gateway.Submission) {
		if s.Calls[0].Group == merged.ID {
			time.AfterFunc(successorDelay, func() { f.completeSubmission(s) })
		} else {
			f.completeSubmission(s)
		}
	})
	start := time.Now()
	if response := f.send(target, ""); time.Since(start) < minWait {
		response.expectResponse(http.StatusServiceUnavailable)
	}
}
