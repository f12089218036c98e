package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

var (
	// symbolPattern matches a currency sign, with any capitals before or after it as in R$, US$ and $CA.
	symbolPattern          = regexp.MustCompile(`^(?:([A-Z]{0,3})\p{Sc}|\p{Sc} ?([A-Z]{2,3}))$`)
	headingCurrencyPattern = regexp.MustCompile(`(?:\b[A-Z]{1,2})?\p{Sc}|\b[A-Z]{3}\b`)
	// amountPattern separates an amount from the text around it. 129,- and 12.– are whole amounts.
	amountPattern = regexp.MustCompile(`^(\pL+\.|[\pL\p{Sc}]*)[\s\p{Zs}]*(.*?[0-9])(?:([.,])[-–—]{1,2})?[\s\p{Zs}]*([\pL\p{Sc}][\pL\p{Sc}. ]*)?$`)

	// currencyAbbreviations has the ISO codes that each can mean. It has only major units: other letters beside a number can
	// change its value, as in 12k, 90 ct and 12 DR.
	currencyAbbreviations = map[string]string{
		"zł": "PLN", "zl": "PLN", "kč": "CZK", "kc": "CZK", "kr": "DKK ISK NOK SEK", "ft": "HUF", "lei": "MDL RON",
		"fr": "BIF CDF CHF DJF GNF KMF RWF XAF XOF XPF", "sfr": "CHF", "rs": "INR LKR MUR NPR PKR SCR", "rp": "IDR", "rm": "MYR",
		"r": "ZAR", "tl": "TRY", "din": "BHD DZD IQD JOD KWD LYD RSD TND", "euro": "EUR", "лв": "BGN", "грн": "UAH", "руб": "BYN RUB",
		"円": "JPY", "元": "CNH CNY HKD MOP TWD", "원": "KRW",
	}
	// signPrefixCodes has the ISO codes for the letters of a sign that are no country code.
	signPrefixCodes = map[string]string{"A": "AUD", "C": "CAD NIO", "NT": "TWD", "R": "BRL", "RD": "DOP", "S": "SGD"}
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
	return currencyAbbreviations[normalizeAbbreviation(text)] != ""
}

func normalizeAbbreviation(text string) string { return strings.ToLower(strings.TrimSuffix(text, ".")) }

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
	abbreviation := normalizeAbbreviation(text)
	unit, err := currency.ParseISO(text)
	if err == nil {
		text = fmt.Sprint(currency.NarrowSymbol(unit))
	}
	sign := norm.NFKC.String(strings.TrimFunc(text, func(character rune) bool { return !unicode.Is(unicode.Sc, character) }))
	if sign == "" && (err == nil || currencyAbbreviations[abbreviation] != "") {
		return cmp.Or(abbreviationSigns[abbreviation], abbreviationSigns[strings.ToLower(text)], noSign)
	}
	return sign
}

// listCurrencyCodes returns the ISO codes that symbol can mean, or none for a bare sign or unknown letters.
func listCurrencyCodes(symbol string) []string {
	codes := currencyAbbreviations[normalizeAbbreviation(symbol)]
	if match := symbolPattern.FindStringSubmatch(symbol); match != nil {
		symbol = match[1] + match[2]
		codes = signPrefixCodes[symbol]
		if region, err := language.ParseRegion(symbol); err == nil && codes == "" {
			if unit, isKnown := currency.FromRegion(region); isKnown {
				codes = unit.String()
			}
		}
	}
	if unit, err := currency.ParseISO(symbol); err == nil {
		codes = unit.String()
	}
	return strings.Fields(codes)
}

// areOtherCurrencies reports whether two symbols cannot be spellings of one currency, as EUR and € are.
func areOtherCurrencies(first, second string) bool {
	if firstCodes, secondCodes := listCurrencyCodes(first), listCurrencyCodes(second); len(firstCodes) > 0 && len(secondCodes) > 0 {
		return !slices.ContainsFunc(firstCodes, func(code string) bool { return slices.Contains(secondCodes, code) })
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
		if err := t.checkUnknownCurrency(index, symbol); err != nil {
			return err
		}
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

// nonCurrencyCells are the spellings of a missing value in exports, and the values of a flag such as Multi-currency.
var nonCurrencyCells = []string{"N/A", "#N/A", "NA", "NAN", "NULL", "NIL", "NONE", `\N`, "YES", "NO", "Y", "N", "TRUE", "FALSE"}

// checkUnknownCurrency refuses a column that has two values of which one is a currency's name or number, such as Japanese Yen or 392.
func (t *table) checkUnknownCurrency(index int, cell string) error {
	first := t.firstCurrencyCells[index]
	if cell == first || slices.Contains(nonCurrencyCells, cell) {
		return nil
	}
	// Under another heading, numbers are amounts or rates.
	heading := normalizeHeading(t.header[index])
	isIdentifier := strings.HasSuffix(heading, "code") || strings.HasSuffix(heading, "id")
	isName := (isIdentifier || strings.HasSuffix(heading, "currency") || strings.HasSuffix(heading, "name")) &&
		strings.ContainsFunc(cell, unicode.IsLetter) && !strings.ContainsFunc(cell, unicode.IsDigit)
	switch isKnown := getCurrencySign(cell) != ""; {
	case !isKnown && !isName && (!isIdentifier || !isDigits(cell)):
	case first == "":
		t.firstCurrencyCells[index] = cell
	case !isKnown || getCurrencySign(first) == "":
		return fmt.Errorf("row %d has %.50q in the column %q, but an earlier row has %.50q; a cluster has one currency", t.rowNumber, cell, t.header[index], first)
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
