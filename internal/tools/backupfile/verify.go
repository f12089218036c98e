package backupfile

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/concurrent"
)

// ErrNeedsSalvage is the result of Verify for an intact point whose databases disagree, and which would give wrong answers.
var ErrNeedsSalvage = errors.New("the backup's cluster had lost writes in only some groups, so its orders, charges and stock can disagree")

var errFeedMismatch = errors.New("the backup's feed does not have exactly one event for each committed checkout and refund")

// Verify reads all files of a point, and returns an error unless it can be restored.
func (d *Directory) Verify(ctx context.Context, m *Manifest) error {
	if m.Dump != nil {
		return errors.New("this is a dump of one node, not a backup; salvage turns dumps into a backup")
	}
	isLegacy, verifyPart := m.Version == 1 || m.Version == 2, d.verifyFiles
	// The release 67b5aa4f also summed the items of abandoned attempts, so only the items can prove a mismatch.
	if isLegacy || !m.HasEqualChecksums() {
		verifyPart = d.verifyItems
	}
	if err := concurrent.RunForEach(ctx, slices.Values(m.Parts), runtime.GOMAXPROCS(0), verifyPart); err != nil {
		return err
	}
	switch difference := sumChecksums(m.Parts); {
	case difference.FeedChecksum != 0:
		return errFeedMismatch
	case difference.PaymentChecksum != 0 || len(m.AcceptedLosses) > 0: // Only the latest of the earlier releases recorded its losses.
		return ErrNeedsSalvage
	case isLegacy:
		return cmp.Or(d.checkLegacyStock(m), d.checkLegacyTransfers(m))
	}
	return nil
}

// verifyFiles decodes no item, because PartWriter.Add has checked and summed those of an intact file.
func (d *Directory) verifyFiles(ctx context.Context, p *Part) error {
	for _, c := range p.Chunks {
		if _, err := d.readChunkFile(c); err != nil || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		}
	}
	return nil
}

// verifyItems computes p.Checksums from the items.
func (d *Directory) verifyItems(ctx context.Context, p *Part) error {
	p.Checksums = Checksums{}
	table := p.GetTable()
	return d.VisitItems(p, func(item []byte) error {
		location, err := p.locateItem(table.GetSpec(), item)
		if err != nil {
			return err
		}
		p.addItem(table, location, item)
		return ctx.Err()
	})
}
