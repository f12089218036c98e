package csvimport

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOrdinaryCellsAvoidSearchForMonthNames(t *testing.T) {
	for _, cell := range []string{"trail tent 2 green", "1.25", "outdoor > tents 4-season", "https://shop.example/uploads/2024/05/tent-12.jpg", "12 x 30.5 x 4"} {
		if selectDatePattern(cell) == datePattern {
			t.Errorf("%q is searched for months' names", cell)
		}
	}
}

func TestSelectedPatternFindsSameDates(t *testing.T) {
	parts := []string{"1", "12", "31", "2027", "-", "/", ".", " ", ", ", "年", "月", "de ", "st", "oct", "märz", "мая", "tent", "x"}
	random, dateCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		cell := ""
		for range 5 + random.IntN(4) {
			cell += parts[random.IntN(len(parts))]
		}
		var actual []string
		if pattern := selectDatePattern(cell); pattern != nil {
			actual = pattern.FindAllString(cell, -1)
		}
		if expected := datePattern.FindAllString(cell, -1); !slices.Equal(actual, expected) {
			t.Fatalf("%q has the dates %q, expected %q", cell, actual, expected)
		}
		dateCount += len(actual)
	}
	if dateCount < 50 {
		t.Errorf("the cells had only %d dates", dateCount)
	}
}
