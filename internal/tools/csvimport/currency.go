package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/unicode/norm"
)

var (
	// symbolPattern matches a currency sign, with any capitals before or after it as in R$, US$ and $CA.
	symbolPattern          = regexp.MustCompile(`^(?:([A-Z]{0,3})\p{Sc}|\p{Sc} ?([A-Z]{2,3}))$`)
	headingCurrencyPattern = regexp.MustCompile(`\p{Sc}|\b[A-Z]{3}\b`)
	// amountPattern separates an amount from the text around it. 129,- and 12.– are whole amounts.
	amountPattern = regexp.MustCompile(`^(\pL+\.|[\pL\p{Sc}]*)[\s\p{Zs}]*(.*?[0-9])(?:([.,])[-–—]{1,2})?[\s\p{Zs}]*([\pL\p{Sc}][\pL\p{Sc}. ]*)?$`)

	// currencyAbbreviations has only major units. Other letters beside a number can change its value, as in 12k, 90 ct and 12 DR.
	currencyAbbreviations = []string{
		"zł", "zl", "kč", "kc", "kr", "ft", "lei", "fr", "sfr", "rs", "rp", "rm", "r", "tl", "din", "euro", "лв", "грн", "руб", "円", "元", "원",
	}
	// signCountries is a list, because country codes such as MM and CR also mean millions and a credit.
	signCountries = []string{"", "A", "AR", "AU", "C", "CA", "CL", "CN", "GB", "HK", "JP", "MX", "NT", "NZ", "R", "RD", "S", "SG", "US"}
)

func isCurrency(text string) bool {
	if _, err := currency.ParseISO(text); err == nil && text == strings.ToUpper(text) {
		return true
	}
	if match := symbolPattern.FindStringSubmatch(text); match != nil {
		_, err := currency.ParseISO(match[1] + match[2])
		return err == nil || slices.Contains(signCountries, match[1]+match[2])
	}
	return slices.Contains(currencyAbbreviations, strings.ToLower(strings.TrimSuffix(text, ".")))
}

// listHeadingCurrencies returns the signs and ISO codes in heading. A cent sign names a unit, and no currency.
func listHeadingCurrencies(heading string) []string {
	return slices.DeleteFunc(headingCurrencyPattern.FindAllString(heading, -1), func(text string) bool {
		return strings.ContainsAny(text, centSigns) || getCurrencySign(text) == ""
	})
}

// abbreviationSigns has the abbreviations of the currencies that also have a sign.
var abbreviationSigns = map[string]string{"euro": "€", "円": "¥", "元": "¥", "원": "₩", "руб": "₽", "грн": "₴", "tl": "₺", "rs": "₹"}

// noSign is the result of getCurrencySign for a currency that is written with letters.
const noSign = "letters"

// getCurrencySign returns the sign of a symbol, an ISO code or an abbreviation, without a country, or "" for other text.
func getCurrencySign(text string) string {
	abbreviation := strings.ToLower(strings.TrimSuffix(text, "."))
	unit, err := currency.ParseISO(text)
	if err == nil {
		text = fmt.Sprint(currency.NarrowSymbol(unit))
	}
	sign := norm.NFKC.String(strings.TrimFunc(text, func(character rune) bool { return !unicode.Is(unicode.Sc, character) }))
	if sign == "" && (err == nil || slices.Contains(currencyAbbreviations, abbreviation)) {
		return cmp.Or(abbreviationSigns[abbreviation], abbreviationSigns[strings.ToLower(text)], noSign)
	}
	return sign
}

// areOtherCurrencies reports whether two symbols cannot be spellings of one currency, as EUR and € are.
func areOtherCurrencies(first, second string) bool {
	firstUnit, firstErr := currency.ParseISO(first)
	secondUnit, secondErr := currency.ParseISO(second)
	if firstErr == nil && secondErr == nil {
		return firstUnit != secondUnit
	}
	if a, b := symbolPattern.FindStringSubmatch(first), symbolPattern.FindStringSubmatch(second); a != nil && b != nil {
		if firstCountry, secondCountry := a[1]+a[2], b[1]+b[2]; !strings.HasPrefix(firstCountry, secondCountry) && !strings.HasPrefix(secondCountry, firstCountry) {
			return true
		}
	}
	firstSign, secondSign := getCurrencySign(first), getCurrencySign(second)
	return firstSign != "" && secondSign != "" && firstSign != secondSign
}

// checkCurrencyCells refuses a record whose column of currencies contradicts the headings, the amounts or an earlier row.
func (t *table) checkCurrencyCells(numbers *numberParser) error {
	for _, index := range t.currencyIndexes {
		symbol := strings.ToUpper(strings.TrimSpace(t.getRawCell(index)))
		if getCurrencySign(symbol) == "" || slices.Contains(numbers.headingCurrencies, symbol) {
			continue
		}
		for _, other := range append(slices.Clip(numbers.headingCurrencies), numbers.currencySymbol) {
			if areOtherCurrencies(symbol, other) {
				return fmt.Errorf("row %d has %.50q in the column %q, but other amounts are in %s; a cluster has one currency", t.rowNumber, symbol, t.header[index], other)
			}
		}
		numbers.headingCurrencies = append(numbers.headingCurrencies, symbol)
	}
	return nil
}

// splitCurrency separates the number in text from its currency. If the rest is no currency, number is all of text.
func splitCurrency(text string) (number, symbol string) {
	if isDigits(text) {
		return text, ""
	}
	match := amountPattern.FindStringSubmatch(text)
	if match == nil {
		return text, ""
	}
	prefix, number, suffix := match[1], match[2], match[4]
	// In CHF.50 the dot can be a decimal separator, unlike in Fr.50.
	hasAmbiguousDot := strings.HasPrefix(text, strings.ToUpper(prefix)+number) && strings.HasSuffix(prefix, ".")
	if hasAmbiguousDot || prefix != "" && !isCurrency(prefix) || suffix != "" && !isCurrency(suffix) {
		return text, ""
	}
	if separator := match[3]; separator != "" { // The dash stands for the fraction.
		number += separator + "0"
	}
	return number, strings.TrimSuffix(prefix, ".") + strings.TrimSuffix(suffix, ".")
}
