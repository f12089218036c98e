package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	patchTarget, patchBody = "PATCH /v1/skus/a", `{"price":1}`
	currentVersion         = 7
)

func respondToPatch(_ layout.GroupID, request *schema.Request) schema.Response {
	if !slices.Contains(request.Patch.ExpectedVersions, currentVersion) {
		return schema.Response{Code: schema.PreconditionFailed}
	}
	row := schema.Row{Name: request.Owner, Price: request.Patch.Price, PurchaseLimit: schema.NoPurchaseLimit, Version: currentVersion + 1}
	if !request.Patch.OmitsStock {
		row.Quantity = 5
	}
	return schema.Response{Body: row.Append(nil)}
}

func TestPatchRequiresETag(t *testing.T) {
	runWithBothProtocols(t, func(t *testing.T) {
		f := newFixture(t, respondToPatch)
		f.send(patchTarget, patchBody).expectResponse(428, `"precondition_required"`, "If-Match")
		f.send(patchTarget, patchBody, "If-Match", "*").expectResponse(428, `"precondition_required"`)
		for _, malformed := range []string{"", "7", `*, "7"`} {
			f.send(patchTarget, patchBody, "If-Match", malformed).expectResponse(400, "If-Match")
		}
		expectEqual(t, "calls", 0, f.backend.callCount.Load())
		patched := f.send(patchTarget, patchBody, "If-Match", `"a,b", `+formatETag(currentVersion)).expectResponse(200, `"stock":5`)
		expectEqual(t, "ETag", formatETag(currentVersion+1), patched.Header.Get("ETag"))
	})
}

func TestFailedPreconditionNamesItsCause(t *testing.T) {
	f := newFixture(t, respondToPatch)
	for tag, cause := range map[string]string{
		formatETag(currentVersion - 1):    "read the SKU again",
		"W/" + formatETag(currentVersion): `weak ETag \"W/`,
		`"0000000000000007-gzip"`:         `-gzip\\\"\", which is not an ETag of this API`,
	} {
		f.send(patchTarget, patchBody, "If-Match", tag).expectResponse(412, `"precondition_failed"`, cause)
	}
}

func TestMinimalPatchResponseHasNoStock(t *testing.T) {
	runWithBothProtocols(t, func(t *testing.T) {
		f := newFixture(t, respondToPatch)
		for preference, isMinimal := range map[string]bool{"return=minimal": true, `wait=1, Return="minimal"; a`: true, "return=representation": false} {
			patched := f.send(patchTarget, patchBody, "If-Match", formatETag(currentVersion), "Prefer", preference).expectResponse(200, `"purchase_limit":null`)
			expectEqual(t, "whether the stock is omitted with "+preference, isMinimal, !strings.Contains(patched.body, "stock"))
			expectEqual(t, "whether Preference-Applied is set", isMinimal, patched.Header.Get("Preference-Applied") == "return=minimal")
			expectEqual(t, "ETag", formatETag(currentVersion+1), patched.Header.Get("ETag"))
		}
	})
}

func TestAvailabilityHasETagForPatch(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		availability := schema.Availability{Row: schema.Row{Name: []byte("a"), Version: 7}}
		return schema.Response{Body: availability.Append(nil)}
	})
	expectEqual(t, "ETag", formatETag(7), f.send("GET /v1/skus/a/availability", "").expectResponse(200).Header.Get("ETag"))
}

func TestEveryWriteRefusesHeadersThatItWouldIgnore(t *testing.T) {
	runWithBothProtocols(t, func(t *testing.T) {
		f := newFixture(t, respondWithCommit)
		const date = "Sat, 29 Oct 1994 19:43:31 GMT"
		parameters := strings.NewReplacer("{order_id}", schema.OrderID{}.String(), "{", "", "}", "")
		for _, r := range f.server.routes {
			for name, value := range map[string]string{
				"If-Match": formatETag(currentVersion), "If-None-Match": "*", "If-Modified-Since": date, "If-Unmodified-Since": date, "If-Range": date,
				"Content-Encoding": "gzip",
			} {
				if r.method != http.MethodGet && (r.method != http.MethodPatch || name != "If-Match") {
					f.send(r.method+" "+parameters.Replace(r.path), "{}", name, value).expectResponse(400, `"invalid_request"`, name+" ", "supported")
				}
			}
		}
		f.send(checkoutTarget, testCart, "Content-Encoding", "br").expectResponse(400, `Content-Encoding \"br\"`)
		expectEqual(t, "calls", 0, f.backend.callCount.Load())
		f.send(checkoutTarget, testCart, "Content-Encoding", "identity").expectResponse(201)
	})
}
