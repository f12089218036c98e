// Package salvage merges dumps and backups, whose groups may be from different moments, into one consistent backup.
//
// The order records are the truth, together with the transfers that only a participant has. Charges, refunds, balances and
// stock are derived from them. Everything that concerns one customer is in one slot, so a merge sorts all items by slot
// (input.go), reconciles one slot at a time in memory (records.go, payments.go, rows.go), and sorts the result (output.go).
package salvage

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// Options configures Run.
type Options struct {
	// Sources are directories of dumps and backups. PATH@POINT names one point of a directory.
	Sources         []string
	OutputDirectory string
	// MissingNodes are the members that have no dump.
	MissingNodes []string
	// PreferredSources are the elements of Sources that win where a group has two histories.
	PreferredSources []string
	// AcceptsUnverifiedTransfers allows a result that the sources do not prove; see assumptions.go.
	AcceptsUnverifiedTransfers bool
	// sortBufferSize is 0 outside tests.
	sortBufferSize int
}

// salvageRun is one call of Run.
type salvageRun struct {
	Options
	directories []*backupfile.Directory
	sources     []*source
	// reference gives the result its cluster ID and its groups. It is a dump if there is one.
	reference    *source
	missingNodes []string
	// restoredTerm is the highest term of the backup that the dumps' cluster was restored from, or 0.
	restoredTerm uint64
	// allCopies are those of all sources, and copies is the result of selectCopies.
	allCopies, copies []*groupCopy
	// knownChargeRanges is from an earlier pass, or nil. isOrderKnownLost means that it has found a charge without an order.
	knownChargeRanges chargeRanges
	isOrderKnownLost  bool
	// oversoldAttempts has the reasons for which earlier passes have taken sales for aborted.
	oversoldAttempts map[schema.OrderID]string
	output           *backupfile.Directory
}

// Run writes a backup into a new directory. It changes no source.
func Run(ctx context.Context, options Options) (*Report, error) {
	if len(options.Sources) == 0 {
		return nil, errors.New("salvage needs at least one dump or backup")
	}
	r := &salvageRun{Options: options, oversoldAttempts: map[schema.OrderID]string{}}
	defer func() {
		for _, directory := range r.directories {
			directory.Close()
		}
	}()
	var paths []string
	for _, argument := range options.Sources {
		if err := r.openSources(argument); err != nil {
			return nil, err
		}
		path, _ := splitPointID(argument)
		paths = append(paths, path)
	}
	for _, step := range []func() error{r.markPreferredSources, r.checkClusters, r.mergeLayouts, r.checkMembers} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	for _, s := range r.sources {
		r.allCopies = append(r.allCopies, s.copies...)
	}
	r.copies = selectCopies(r.allCopies)
	var err error
	if r.output, err = backupfile.CreateNew(options.OutputDirectory, paths...); err != nil {
		return nil, err
	}
	defer r.output.Close()
	correctionsPath := filepath.Join(options.OutputDirectory, correctionsFileName)
	for {
		report, err := r.mergeCopies(ctx, correctionsPath)
		if err != nil {
			_ = os.Remove(correctionsPath) // It describes no backup. It may not exist.
		}
		if report != nil || err != nil {
			return report, err
		}
	}
}
