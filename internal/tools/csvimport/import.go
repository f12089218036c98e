package csvimport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/concurrent"
)

const (
	updateConcurrency = 128
	previewRowCount   = 5
	maxListedUpdates  = 20
)

// Result describes an import or, after a dry run, what the import would do.
type Result struct {
	RowCount int `json:"rows"`
	// Existing counts the rows that were neither created nor updated.
	client.CreateCounts
	UpdatedCount      int `json:"updated"`
	IgnoredStockCount int `json:"ignored_stock,omitempty"`
	SkippedRowCount   int `json:"skipped_rows,omitempty"`
	// Headings maps each column that was read to its heading in the file.
	Headings       map[string]string `json:"headings"`
	IgnoredColumns []string          `json:"ignored_columns,omitempty"`
	TitleRows      []string          `json:"title_rows,omitempty"`
	// Preview shows how the first rows were understood.
	Preview []string `json:"preview"`
	// Updates has the old and new values of every updated SKU.
	Updates  []string `json:"updates,omitempty"`
	IsDryRun bool     `json:"dry_run"`
}

// FormatText renders the result for a terminal.
func (r *Result) FormatText() string {
	output := new(strings.Builder)
	fmt.Fprintf(output, "First rows, with money in minor units:\n  %s\n", strings.Join(r.Preview, "\n  "))
	for _, name := range slices.Sorted(maps.Keys(r.Headings)) {
		if heading := r.Headings[name]; !strings.EqualFold(heading, name) {
			fmt.Fprintf(output, "Read %s from the column %q\n", name, heading)
		}
	}
	if len(r.IgnoredColumns) > 0 {
		fmt.Fprintf(output, "Ignored columns: %q\n", r.IgnoredColumns)
	}
	if len(r.TitleRows) > 0 {
		fmt.Fprintf(output, "Ignored rows above the header: %.80q\n", r.TitleRows)
	}
	if r.SkippedRowCount > 0 {
		fmt.Fprintf(output, "Skipped rows of images, notes or parent products: %d\n", r.SkippedRowCount)
	}
	if len(r.Updates) > 0 {
		fmt.Fprintf(output, "Updates:\n  %s\n", strings.Join(r.Updates[:min(len(r.Updates), maxListedUpdates)], "\n  "))
	}
	if len(r.Updates) > maxListedUpdates {
		fmt.Fprintf(output, "  and %d more, which --json lists\n", len(r.Updates)-maxListedUpdates)
	}
	if r.IgnoredStockCount > 0 {
		fmt.Fprintf(output, "Existing SKUs that keep their stock although the file has another: %d\n", r.IgnoredStockCount)
	}
	if r.IsDryRun {
		fmt.Fprintf(output, "%d rows are valid: %d to create, %d to update. Nothing was written.\n", r.RowCount, r.Created, r.UpdatedCount)
	} else {
		fmt.Fprintf(output, "%d rows: %d created, %d already existed and were not changed, %d updated.\n", r.RowCount, r.Created, r.Existing, r.UpdatedCount)
	}
	return output.String()
}

// ProgressFunc receives the number of rows written so far and the number to write. Its calls do not overlap.
type ProgressFunc func(doneCount, totalCount int)

// Import compares f with the stored rows and, unless they conflict or isDryRun is set, writes the difference.
func (f *File) Import(ctx context.Context, store Store, isDryRun bool, onProgress ProgressFunc) (*Result, error) {
	p, err := f.buildPlan(ctx, store)
	if err != nil {
		return nil, err
	}
	if err := p.conflicts.join("the file differs from the stored rows, so nothing was imported"); err != nil {
		return nil, err
	}
	result := f.describePlan(p)
	result.IsDryRun = isDryRun
	if isDryRun {
		return result, nil
	}
	createdCount, err := f.executePlan(ctx, store, p, onProgress)
	if err != nil {
		return nil, err
	}
	// Rows that have appeared since the plan come from an attempt whose response was lost, or from another client and then perhaps with other values.
	if createdCount < len(p.creations) {
		if err := f.verifyRows(ctx, store); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (f *File) verifyRows(ctx context.Context, store Store) error {
	p, err := f.buildPlan(ctx, store)
	if err != nil {
		return err
	}
	for _, update := range p.updates {
		p.conflicts.add("%s; run the same command again", update.describe(conflictFormat))
	}
	return p.conflicts.join("another client wrote some rows during the import; all other rows were imported")
}

func (f *File) describePlan(p *plan) *Result {
	result := &Result{
		RowCount: len(f.rows), UpdatedCount: len(p.updates), IgnoredStockCount: p.ignoredStockCount,
		CreateCounts:    client.CreateCounts{Created: len(p.creations), Existing: len(f.rows) - len(p.creations) - len(p.updates)},
		SkippedRowCount: f.skippedRowCount, Headings: f.headings, IgnoredColumns: f.ignoredColumns, TitleRows: f.titleRows,
	}
	for _, r := range f.rows[:min(len(f.rows), previewRowCount)] {
		result.Preview = append(result.Preview, f.describeRow(r))
	}
	for _, update := range p.updates {
		result.Updates = append(result.Updates, update.describe("%s from %s to %s"))
	}
	return result
}

func (f *File) executePlan(ctx context.Context, store Store, p *plan, onProgress ProgressFunc) (createdCount int, err error) {
	var mutex sync.Mutex
	doneCount, totalCount := 0, len(p.creations)+len(p.updates)
	recordProgress := func(counts client.CreateCounts) {
		mutex.Lock()
		defer mutex.Unlock()
		createdCount += counts.Created
		doneCount += counts.Created + counts.Existing
		onProgress(doneCount, totalCount)
	}
	err = concurrent.RunForChunks(ctx, len(p.creations), client.MaxBulkRows, func(ctx context.Context, first, end int) error {
		counts, err := createRows(ctx, store, f.options.Kind, p.creations[first:end])
		recordProgress(counts)
		return err
	})
	if err == nil {
		err = concurrent.RunForEach(ctx, slices.Values(p.updates), updateConcurrency, func(ctx context.Context, update change) error {
			if err := updateRow(ctx, store, update); err != nil {
				return fmt.Errorf("update SKU %q of row %d: %w", update.stored.name, update.row.number, err)
			}
			recordProgress(client.CreateCounts{Existing: 1})
			return nil
		})
	}
	if err != nil {
		return 0, fmt.Errorf("stopped after writing %d of %d rows; run the same command again to continue: %w", doneCount, totalCount, err)
	}
	return createdCount, nil
}
