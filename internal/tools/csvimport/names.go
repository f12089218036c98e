package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const maxNameBytes = 128

// scientificPattern matches what a spreadsheet makes of a long numeric ID, such as a barcode.
var scientificPattern = regexp.MustCompile(`^\d[.,]\d+E\+\d\d$`)

// cleanName removes surrounding spaces, and the apostrophe that makes a spreadsheet treat digits as text.
func cleanName(cell string) string {
	name := strings.TrimSpace(cell)
	if digits := strings.TrimPrefix(name, "'"); isDigits(digits) {
		return digits
	}
	return name
}

// normalizeName gives the same result for names that look the same in a spreadsheet, although the API tells them apart.
func normalizeName(name string) string { return norm.NFC.String(cleanName(name)) }

func validateName(name string) error {
	switch {
	case name == "":
		return errors.New("is empty")
	case !utf8.ValidString(name):
		return errors.New("is not UTF-8; " + encodingAdvice)
	case len(name) > maxNameBytes:
		return fmt.Errorf("is longer than %d bytes", maxNameBytes)
	case name == "." || name == "..":
		return errors.New("is not allowed as a name")
	case strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("contains a control character")
	case strings.Contains(name, "E+") && scientificPattern.MatchString(name):
		return errors.New("is a number that the spreadsheet has rounded; format the column as text")
	}
	return nil
}
