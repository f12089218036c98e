// Command plot draws a line chart from a CSV file with the columns series, x and y.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/alecthomas/kong"
	"gonum.org/v1/plot/vg/draw"
)

type options struct {
	Title      string   `help:"Title of the chart."`
	XLabel     string   `help:"Label of the x axis."`
	YLabel     string   `help:"Label of the y axis."`
	LogX       bool     `help:"Use a logarithmic x axis."`
	LogY       bool     `help:"Use a logarithmic y axis."`
	Limit      *float64 `placeholder:"Y" help:"Draw a horizontal line at this value."`
	LimitLabel string   `default:"limit" help:"Legend entry of that line."`
	Input      string   `arg:"" type:"existingfile" help:"CSV file with the header series,x,y."`
	Output     string   `arg:"" help:"Image to write. The extension selects the format, such as .svg or .png."`
}

func main() {
	var o options
	command := kong.Parse(&o)
	command.FatalIfErrorf(writeChart(o))
}

func writeChart(o options) error {
	file, err := os.Open(o.Input)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	allSeries, err := readSeries(file, o)
	if err != nil {
		return fmt.Errorf("%s: %w", o.Input, err)
	}
	chart, err := buildChart(allSeries, o)
	if err != nil {
		return err
	}
	image, err := draw.NewFormattedCanvas(chartWidth, chartHeight, strings.TrimPrefix(filepath.Ext(o.Output), "."))
	if err != nil {
		return fmt.Errorf("%s: %w", o.Output, err)
	}
	drawChart(chart, draw.New(image))
	output, err := os.Create(o.Output)
	if err != nil {
		return err
	}
	_, err = image.WriteTo(output)
	return errors.Join(err, output.Close())
}
