package main

import (
	"math"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"
	"gonum.org/v1/plot"
)

const (
	maxLinearIntervalCount = 7
	maxSubdividedDecades   = 3
)

// configureAxis extends the data range of axis to round values and sets its ticks. A linear axis includes zero.
func configureAxis(axis *plot.Axis, isLogarithmic bool) {
	computeTicks := computeLinearTicks
	if isLogarithmic {
		axis.Scale, computeTicks = plot.LogScale{}, computeLogarithmicTicks
	}
	var ticks plot.ConstantTicks
	printer := message.NewPrinter(language.English)
	for _, value := range computeTicks(axis.Min, axis.Max) {
		ticks = append(ticks, plot.Tick{Value: value, Label: printer.Sprint(number.Decimal(value, number.MaxFractionDigits(9)))})
	}
	axis.Tick.Marker, axis.Min, axis.Max = ticks, ticks[0].Value, ticks[len(ticks)-1].Value
}

func computeLinearTicks(minimum, maximum float64) []float64 {
	minimum, maximum = min(minimum, 0), max(maximum, 0)
	if minimum == maximum {
		maximum = 1
	}
	minimumStep := (maximum - minimum) / maxLinearIntervalCount
	steps := listRoundValues(minimumStep, minimumStep, []float64{1, 2, 5})
	step := steps[len(steps)-1]
	var values []float64
	for index := math.Floor(minimum / step); index <= math.Ceil(maximum/step); index++ {
		values = append(values, index*step)
	}
	return values
}

func computeLogarithmicTicks(minimum, maximum float64) []float64 {
	if minimum == maximum {
		minimum, maximum = minimum/2, maximum*2
	}
	if math.Log10(maximum/minimum) > maxSubdividedDecades {
		return listRoundValues(minimum, maximum, []float64{1})
	}
	return listRoundValues(minimum, maximum, []float64{1, 2, 5})
}

// listRoundValues returns the shortest ascending sequence of mantissa * 10^n that covers minimum to maximum.
func listRoundValues(minimum, maximum float64, mantissas []float64) []float64 {
	var values []float64
	for exponent := int(math.Floor(math.Log10(minimum))); ; exponent++ {
		for _, mantissa := range mantissas {
			value := mantissa * math.Pow10(exponent)
			if value <= minimum {
				values = values[:0]
			}
			values = append(values, value)
			if value >= maximum {
				return values
			}
		}
	}
}
