package coordinator

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// expiryPageSize amortizes the start of a read, which the store abandons and repeats in the background if it is long.
	expiryPageSize     = 1024
	maxExpiryPageBytes = 1 << 20
	maxExpiryScanCount = 20_000
	typicalReleaseSize = 128
)

// expiryPage is one read of a scan.
type expiryPage struct {
	// releases has the encoded schema.ReleaseHold of each active hold, the first of which expires at firstActiveTime.
	releases        [][]byte
	firstActiveTime int64
	// next is the first row that the read has not taken. Its ExpiresAt is noExpiry at the end of the table.
	next holds.Position
	// isDamaged means that it may have skipped active holds, whose rows are unreadable.
	hasRows, isDamaged bool
}

func readExpiryPage(view orders.View, start holds.Position, endTime int64) expiryPage {
	page, rowCount := expiryPage{firstActiveTime: noExpiry, next: holds.Position{ExpiresAt: noExpiry}}, 0
	var positions []holds.Position
	page.isDamaged = !state.SkipDamage(view.Reader).ScanIntact(state.Holds, start.AppendKey(nil), func(key, value []byte) bool {
		position := holds.ParseKey(key)
		if position.ExpiresAt >= endTime || len(positions) == expiryPageSize || rowCount == maxExpiryScanCount {
			page.next = position
			return false
		}
		if rowCount++; holds.IsActive(value) {
			positions = append(positions, position)
		}
		return true
	})
	page.hasRows = rowCount > 0
	page.readReleases(view, positions)
	return page
}

// readReleases takes the holds that the scan has found active.
func (p *expiryPage) readReleases(view orders.View, positions []holds.Position) {
	var request schema.Request
	var position holds.Position
	// The releases share the memory of buffer while it has room.
	buffer, size, mayBeStale := make([]byte, 0, typicalReleaseSize*len(positions)), 0, p.isDamaged
	readRelease := func() {
		if mayBeStale && holds.GetState(view.Reader, position).Status != schema.HoldActive { // This read fails if a damaged block can have its end.
			return
		}
		record, _ := schema.DecodeRecord(view.GetHoldRecord(position.ID)) // Both were decoded before they were stored.
		_ = request.Decode(record.Request)
		hold := schema.NewHoldView(&record, &request)
		release := hold.NewRelease()
		buffer = release.Append(buffer[len(buffer):])
		_, customer, _ := schema.PeekKey(buffer) // The next read invalidates hold.Customer.
		holds.ProbeCustomer(view.Reader, customer)
		p.releases, size = append(p.releases, slices.Clip(buffer)), size+len(buffer)
		p.firstActiveTime = min(p.firstActiveTime, position.ExpiresAt)
	}
	p.releases = make([][]byte, 0, len(positions))
	skipper := state.SkipDamage(view.Reader)
	for _, position = range positions {
		if size >= maxExpiryPageBytes {
			p.next = position
			return
		}
		p.isDamaged = !skipper.ReadIfIntact(readRelease) || p.isDamaged
	}
}
