package csvimport

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

var (
	// symbolPattern matches a currency sign, with any capitals before or after it as in R$, US$ and $CA.
	symbolPattern = regexp.MustCompile(`^(?:([A-Z]{0,3})\p{Sc}|\p{Sc} ?([A-Z]{2,3}))$`)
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
