package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"heathmoor.example/checkoutdb/internal/tools/csvimport"
)

type importCommand struct {
	Kind             csvimport.Kind    `arg:"" enum:"skus,accounts" help:"skus or accounts."`
	File             string            `arg:"" type:"existingfile" help:"CSV file with a header row."`
	Flags            apiClientFlags    `embed:""`
	Update           bool              `help:"Change the price, purchase_limit and on_sale of existing SKUs to the file's. Their stock never changes."`
	Column           map[string]string `placeholder:"NAME=HEADING" mapsep:"none" help:"Read a column from another heading, such as price=\"Sale price\". Repeatable."`
	Decimals         *int              `placeholder:"N" help:"Money is in major units of a currency with N decimals: with 2, 12.90 is 1290 and 13 is 1300. Default: whole minor units."`
	DecimalSeparator string            `placeholder:"CHAR" help:"\".\" or \",\". Needed only for numbers such as 1,234, which have two readings."`
	Encoding         string            `placeholder:"NAME" help:"The file's encoding, such as windows-1252 for Excel's plain CSV. Default: UTF-8, or what a byte order mark says."`
	DryRun           bool              `help:"Check the file against the stored rows and show what would change, but write nothing."`
}

func (*importCommand) Help() string {
	return "Columns for skus: sku, price, stock, and optionally purchase_limit and on_sale. For accounts: customer_id, balance.\n\n" +
		"The whole file is checked before anything is written. Without --update, a row that is stored with other values is an error. A rerun is safe."
}

func (c *importCommand) Run(ctx context.Context) error {
	file, err := c.readFile()
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	err = c.importFile(ctx, file)
	if c.Flags.excludeRefusingNodes(ctx, err) {
		fmt.Fprintln(os.Stderr, "A node refused the admin token. Starting again with the others; rows that were already written count as existing.")
		return c.importFile(ctx, file)
	}
	return err
}

func (c *importCommand) importFile(ctx context.Context, file *csvimport.File) error {
	store, err := c.Flags.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	result, err := file.Import(ctx, store, c.DryRun, printImportProgress)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.Flags.printResult(result)
}

func (c *importCommand) readFile() (*csvimport.File, error) {
	input, err := os.Open(c.File)
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }()
	return csvimport.Read(input, csvimport.Options{
		Kind: c.Kind, Headings: c.Column, IsUpdate: c.Update, Encoding: c.Encoding,
		NumberFormat: csvimport.NumberFormat{Decimals: c.Decimals, DecimalSeparator: c.DecimalSeparator},
	})
}

func printImportProgress(doneCount, totalCount int) {
	if info, err := os.Stderr.Stat(); err != nil || info.Mode()&os.ModeCharDevice == 0 {
		return
	}
	const width = 40
	fmt.Fprintf(os.Stderr, "[%-*s] %d of %d rows\r", width, strings.Repeat("=", doneCount*width/totalCount), doneCount, totalCount)
	if doneCount == totalCount {
		fmt.Fprintln(os.Stderr)
	}
}
