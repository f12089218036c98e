package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWriteChart(t *testing.T) {
	for _, test := range []struct{ name, input, expectedText, expectedError string }{
		{name: "thousands separator", input: "series,x,y\na,0,1\na,150000,20\n", expectedText: ">150,000<"},
		{name: "spreadsheet export", input: "\ufeffSeries,X,Y\r\n\r\na,1,0.5\r\n", expectedText: ">0.5<"},
		{name: "escaped name", input: "series,x,y\n<b>,0,1\n", expectedText: "&lt;b&gt;"},
		{name: "wrong header", input: "series;x;y\n", expectedError: "expected series,x,y"},
		{name: "no rows", input: "series,x,y\n", expectedError: "no rows"},
		{name: "invalid number", input: "series,x,y\na,one,1\n", expectedError: `line 2: x is "one"`},
		{name: "zero on a logarithmic axis", input: "series,x,y\na,1,0\n", expectedError: "line 2: y is 0"},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			o := options{LogY: true, Input: filepath.Join(directory, "input.csv"), Output: filepath.Join(directory, "chart.svg")}
			if err := os.WriteFile(o.Input, []byte(test.input), 0o600); err != nil {
				t.Fatal(err)
			}
			err := writeChart(o)
			if test.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), test.expectedError) {
					t.Fatalf("error is %v, expected %q", err, test.expectedError)
				}
				return
			}
			if image, _ := os.ReadFile(o.Output); err != nil || !strings.Contains(string(image), test.expectedText) {
				t.Fatalf("expected %q in the image; error is %v", test.expectedText, err)
			}
		})
	}
}
