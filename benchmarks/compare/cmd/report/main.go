// Command report prints the Markdown table that compares PostgreSQL and checkoutdb.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/alecthomas/kong"
)

type options struct {
	Runs  int      `default:"3" help:"Expected number of runs in each file."`
	Files []string `arg:"" type:"existingfile" help:"Concatenated JSON results of one variant, in a file named SYSTEM-VARIANT.json."`
}

func main() {
	var o options
	command := kong.Parse(&o)
	variants := make([]variant, len(o.Files))
	for index, path := range o.Files {
		runs, err := readRuns(path)
		command.FatalIfErrorf(err)
		variants[index] = variant{strings.TrimSuffix(filepath.Base(path), ".json"), runs}
	}
	fmt.Print(formatTable(variants, o.Runs))
}

func readRuns(path string) ([]run, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var runs []run
	for decoder := json.NewDecoder(file); ; {
		var r run
		if err := decoder.Decode(&r); errors.Is(err, io.EOF) {
			return runs, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		runs = append(runs, r)
	}
}
