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

var (
	// scientificPattern matches what a spreadsheet makes of a long numeric ID, such as a barcode. 5E12 and 12E-34 are ordinary codes.
	scientificPattern = regexp.MustCompile(`^[+-]?(\d+([.,]\d*)?[eE]\+|\d[.,]\d+[eE]-?)\d+$`)
	// strayJoinerPattern matches a joiner that follows no character of a script or an emoji that uses one.
	strayJoinerPattern = regexp.MustCompile(`(^|[[:ascii:]])[\x{200c}\x{200d}]`)
	// textPrefixPattern matches the apostrophe that keeps a spreadsheet from reading a number, a date or a formula.
	textPrefixPattern = regexp.MustCompile(`^'([-+=@]|[-+.,:/ \d]*\d$)`)
)

// isFormatting reports whether character is invisible and no part of any spelling, unlike the joiners and tags of scripts and emoji.
func isFormatting(character rune) bool {
	return unicode.Is(unicode.Cf, character) &&
		!unicode.In(character, unicode.Join_Control, unicode.Other_Grapheme_Extend, unicode.Prepended_Concatenation_Mark)
}

func hasInvisibleCharacter(name string) bool {
	return strayJoinerPattern.MatchString(name) || strings.ContainsFunc(name, func(character rune) bool {
		return isFormatting(character) || unicode.Is(unicode.Other_Default_Ignorable_Code_Point, character)
	})
}

// cleanName removes surrounding spaces and formatting characters, and the apostrophe that marks a spreadsheet's cell as text.
func cleanName(cell string) string {
	name := strings.TrimFunc(cell, func(character rune) bool { return unicode.IsSpace(character) || isFormatting(character) })
	if textPrefixPattern.MatchString(name) {
		return strings.TrimSpace(name[1:])
	}
	return name
}

// normalizeName gives the same result for names that look the same in a spreadsheet, although the API tells them apart.
func normalizeName(name string) string {
	visible := strings.Map(func(character rune) rune {
		switch {
		case character < utf8.RuneSelf:
		case unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
			return -1
		case character >= '\u2010' && character <= '\u2015' || character == '\u2212':
			return '-'
		case character == '\u2018' || character == '\u2019':
			return '\''
		}
		return character
	}, name)
	return norm.NFC.String(strings.TrimLeft(strings.Join(strings.Fields(visible), " "), "' "))
}

func validateName(name string) error {
	switch {
	case name == "":
		return errors.New("is empty")
	case hasUndecodableByte(name):
		return errors.New("has an undecodable byte; " + encodingAdvice)
	case len(name) > maxNameBytes:
		return fmt.Errorf("is longer than %d bytes", maxNameBytes)
	case name == "." || name == "..":
		return errors.New("is not allowed as a name")
	case strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("contains a control character")
	case scientificPattern.MatchString(name):
		return errors.New("is a number that the spreadsheet has rounded; format the column as text")
	}
	return nil
}
