package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/csvimport"
)

const importPreviewRows = 5

type importCommand struct {
	Kind             string         `arg:"" enum:"skus,accounts" help:"skus or accounts."`
	File             string         `arg:"" type:"existingfile" help:"CSV file with a header row."`
	Flags            apiClientFlags `embed:""`
	Decimals         *int           `placeholder:"N" help:"Money is in major units of a currency with N decimals: with 2, 12.90 is 1290 and 13 is 1300. Default: whole minor units."`
	DecimalSeparator string         `placeholder:"CHAR" help:"\".\" or \",\". Needed only for numbers such as 1,234, which have two readings."`
	DryRun           bool           `help:"Check the file and show its first rows, but write nothing."`
}

func (*importCommand) Help() string {
	return "Columns for skus: sku, price, stock and optionally purchase_limit. For accounts: customer_id, balance.\n\n" +
		"The whole file is checked before anything is written. Existing rows are never changed, so a rerun is safe."
}

type importResult struct {
	RowCount int `json:"rows"`
	client.CreateCounts
	IgnoredColumns []string `json:"ignored_columns,omitempty"`
	// Preview shows how the first rows were understood.
	Preview  []string `json:"preview"`
	IsDryRun bool     `json:"dry_run"`
}

func (r *importResult) FormatText() string {
	output := new(strings.Builder)
	fmt.Fprintf(output, "First rows, with money in minor units:\n  %s\n", strings.Join(r.Preview, "\n  "))
	if len(r.IgnoredColumns) > 0 {
		fmt.Fprintf(output, "Ignored columns: %q\n", r.IgnoredColumns)
	}
	if r.IsDryRun {
		fmt.Fprintf(output, "%d rows are valid; nothing was written.\n", r.RowCount)
	} else {
		fmt.Fprintf(output, "%d rows: %d created, %d already existed and were not changed.\n", r.RowCount, r.Created, r.Existing)
	}
	return output.String()
}

func (c *importCommand) Run(ctx context.Context) error {
	store, err := c.Flags.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	if c.Kind == "accounts" {
		return importRows(ctx, c, csvimport.ReadAccounts, store.CreateAccounts, func(account client.NewAccount) string {
			return fmt.Sprintf("%q: balance %d", account.CustomerID, account.Balance)
		})
	}
	return importRows(ctx, c, csvimport.ReadSKUs, store.CreateSKUs, func(sku client.NewSKU) string {
		text := fmt.Sprintf("%q: price %d, stock %d", sku.SKU, sku.Price, sku.Stock)
		if sku.PurchaseLimit != nil {
			text += fmt.Sprintf(", purchase limit %d", *sku.PurchaseLimit)
		}
		return text
	})
}

func importRows[T any](
	ctx context.Context, c *importCommand, read func(io.Reader, csvimport.NumberFormat) (*csvimport.File[T], error),
	create func(context.Context, []T) (client.CreateCounts, error), describeRow func(T) string,
) error {
	input, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	file, err := read(input, csvimport.NumberFormat{Decimals: c.Decimals, DecimalSeparator: c.DecimalSeparator})
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	result := &importResult{RowCount: len(file.Rows), IgnoredColumns: file.IgnoredColumns, IsDryRun: c.DryRun}
	for _, row := range file.Rows[:min(len(file.Rows), importPreviewRows)] {
		result.Preview = append(result.Preview, describeRow(row))
	}
	if !c.DryRun {
		progress := io.Discard
		if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			progress = os.Stderr
		}
		result.CreateCounts, err = csvimport.Upload(ctx, file.Rows, create, func(counts client.CreateCounts) {
			const width = 40
			done := counts.Created + counts.Existing
			_, _ = fmt.Fprintf(progress, "\r[%-*s] %d of %d rows", width, strings.Repeat("=", done*width/result.RowCount), done, result.RowCount)
		})
		_, _ = fmt.Fprintln(progress)
		if err != nil {
			return fmt.Errorf("stopped after %d of %d rows; run the same command again to continue: %w", result.Created+result.Existing, result.RowCount, err)
		}
	}
	return c.Flags.printResult(result)
}
