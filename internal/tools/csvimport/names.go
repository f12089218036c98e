package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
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

// appendSpellings appends the distinct, valid names under which r may be stored. The slot depends on a name's exact
// bytes, so only a scan of the whole table would find every name with the same normalizeName.
func appendSpellings(names []string, r *row) []string {
	spellings := []string{r.name, r.cell, norm.NFC.String(r.name), norm.NFD.String(r.name), r.name + " ", " " + r.name}
	if isDigits(r.name) {
		spellings = append(spellings, "'"+r.name)
	}
	start := len(names)
	for _, spelling := range spellings {
		if !slices.Contains(names[start:], spelling) && validateName(spelling) == nil {
			names = append(names, spelling)
		}
	}
	return names
}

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
