package csvimport

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

var (
	// symbolPattern matches a currency sign, alone or with its country as in R$, US$ and $CA.
	symbolPattern = regexp.MustCompile(`^([A-Z]{0,3}\p{Sc}|\p{Sc} ?[A-Z]{2,3})$`)
	// amountPattern separates an amount from the text around it. 129,- and 12.– are whole amounts.
	amountPattern = regexp.MustCompile(`^(\pL+\.|[\pL\p{Sc}]*)[\s\p{Zs}]*(.*?[0-9])(?:[.,][-–—]{1,2})?[\s\p{Zs}]*([\pL\p{Sc}][\pL\p{Sc}. ]*)?$`)

	// currencyAbbreviations has only major units. Other letters beside a number can change its value, as in 12k, 90 ct and 12 DR.
	currencyAbbreviations = []string{
		"zł", "zl", "kč", "kc", "kr", "ft", "lei", "fr", "sfr", "rs", "rp", "rm", "r", "tl", "din", "euro", "лв", "грн", "руб", "円", "元", "원",
	}
)

func isCurrency(text string) bool {
	if _, err := currency.ParseISO(text); err == nil && text == strings.ToUpper(text) {
		return true
	}
	return symbolPattern.MatchString(text) || slices.Contains(currencyAbbreviations, strings.ToLower(strings.TrimSuffix(text, ".")))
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
	prefix, suffix := match[1], match[3]
	// In CHF.50 the dot can be a decimal separator, unlike in Fr.50.
	hasAmbiguousDot := strings.HasPrefix(text, strings.ToUpper(prefix)+match[2]) && strings.HasSuffix(prefix, ".")
	if hasAmbiguousDot || prefix != "" && !isCurrency(prefix) || suffix != "" && !isCurrency(suffix) {
		return text, ""
	}
	return match[2], strings.TrimSuffix(prefix, ".") + strings.TrimSuffix(suffix, ".")
}
