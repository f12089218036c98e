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

	// unread has the holds that the scan has found active, and that are not in releases yet. size is that of releases.
	unread                   []holds.Position
	size                     int
	isScanned, isScanDamaged bool
}

// read fills the zero value. If the store abandons it, as it does with most pages of a sale, its repetition continues the work.
func (p *expiryPage) read(view orders.View, start holds.Position, endTime int64) {
	if !p.isScanned {
		*p = scanExpiryPage(view.Reader, start, endTime)
	}
	p.readReleases(view)
}

// scanExpiryPage returns a page without releases.
func scanExpiryPage(reader state.Reader, start holds.Position, endTime int64) expiryPage {
	page, rowCount := expiryPage{firstActiveTime: noExpiry, next: holds.Position{ExpiresAt: noExpiry}, isScanned: true}, 0
	page.isScanDamaged = !state.SkipDamage(reader).ScanIntact(state.Holds, start.AppendKey(nil), func(key, value []byte) bool {
		position := holds.ParseKey(key)
		if position.ExpiresAt >= endTime || len(page.unread) == expiryPageSize || rowCount == maxExpiryScanCount {
			page.next = position
			return false
		}
		if rowCount++; holds.IsActive(value) {
			page.unread = append(page.unread, position)
		}
		return true
	})
	page.hasRows, page.isDamaged, page.releases = rowCount > 0, page.isScanDamaged, make([][]byte, 0, len(page.unread))
	return page
}

func (p *expiryPage) readReleases(view orders.View) {
	var request schema.Request
	// The releases share the memory of buffer while it has room.
	buffer := make([]byte, 0, typicalReleaseSize*len(p.unread))
	readRelease := func() {
		position := p.unread[0]
		if p.isScanDamaged && holds.GetState(view.Reader, position).Status != schema.HoldActive { // This read fails if a damaged block can have its end.
			return
		}
		record, _ := schema.DecodeRecord(view.GetHoldRecord(position.ID)) // Both were decoded before they were stored.
		_ = request.Decode(record.Request)
		hold := schema.NewHoldView(&record, &request)
		release := hold.NewRelease()
		buffer = release.Append(buffer[len(buffer):])
		_, customer, _ := schema.PeekKey(buffer) // The next read invalidates hold.Customer.
		holds.ProbeCustomer(view.Reader, customer)
		p.releases, p.size = append(p.releases, slices.Clip(buffer)), p.size+len(buffer)
		p.firstActiveTime = min(p.firstActiveTime, position.ExpiresAt)
	}
	for skipper := state.SkipDamage(view.Reader); len(p.unread) > 0; p.unread = p.unread[1:] {
		if p.size >= maxExpiryPageBytes {
			p.next = p.unread[0]
			return
		}
		p.isDamaged = !skipper.ReadIfIntact(readRelease) || p.isDamaged
	}
}
