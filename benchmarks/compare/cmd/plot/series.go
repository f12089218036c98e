package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"gonum.org/v1/plot/plotter"
)

type series struct {
	name   string
	points plotter.XYs
}

// readSeries returns the series and their points in the order of the file.
func readSeries(input io.Reader, o options) ([]series, error) {
	reader := csv.NewReader(unicode.UTF8BOM.NewDecoder().Reader(input))
	reader.TrimLeadingSpace = true
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("read the header: %w", err)
	}
	if !slices.EqualFunc(header, []string{"series", "x", "y"}, strings.EqualFold) {
		return nil, fmt.Errorf("the header is %q, expected series,x,y", header)
	}
	var allSeries []series
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		x, xErr := parseCoordinate("x", record[1], o.LogX)
		y, yErr := parseCoordinate("y", record[2], o.LogY)
		if err := errors.Join(xErr, yErr); err != nil {
			lineNumber, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		index := slices.IndexFunc(allSeries, func(s series) bool { return s.name == record[0] })
		if index < 0 {
			index, allSeries = len(allSeries), append(allSeries, series{name: record[0]})
		}
		allSeries[index].points = append(allSeries[index].points, plotter.XY{X: x, Y: y})
	}
	if len(allSeries) == 0 {
		return nil, errors.New("there are no rows after the header")
	}
	return allSeries, nil
}

func parseCoordinate(name, text string, isLogarithmic bool) (float64, error) {
	value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %q, expected a number", name, text)
	}
	return value, checkCoordinate(name, value, isLogarithmic)
}

func checkCoordinate(name string, value float64, isLogarithmic bool) error {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return fmt.Errorf("%s is %v, expected a finite number", name, value)
	}
	if isLogarithmic && value <= 0 {
		return fmt.Errorf("%s is %v, expected a positive number on a logarithmic axis", name, value)
	}
	return nil
}
