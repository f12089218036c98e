package ascii

import (
	"bytes"
	"testing"
)

func TestScansStopAtEachExcludedByte(t *testing.T) {
	for size := 1; size <= 20; size++ {
		for index := range size {
			for value := range 256 {
				for _, filler := range []byte(" #]~") {
					text, expected, isPrintable := bytes.Repeat([]byte{filler}, size), size, value >= ' ' && value <= '~'
					if text[index] = byte(value); !isPrintable || value == '"' || value == '\\' {
						expected = index
					}
					if actual := CountUnescaped(text); actual != expected || IsPrintable(text) != isPrintable {
						t.Fatalf("%q has %d unescaped bytes and IsPrintable %t, expected %d and %t", text, actual, IsPrintable(text), expected, isPrintable)
					}
				}
			}
		}
	}
}
