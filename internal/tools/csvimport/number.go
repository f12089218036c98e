package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// NumberFormat says how the file writes numbers. Nothing that has two readings is guessed.
type NumberFormat struct {
	// Decimals, if set, means that money is in major units of a currency with that many decimals.
	// Otherwise money must be whole minor units.
	Decimals *int
	// DecimalSeparator is "." or ",", or empty to accept either where only one reading is possible.
	DecimalSeparator string
}

const (
	maxDecimals = 6
	centSigns   = "¢￠"
)

func (f NumberFormat) validate() error {
	if f.Decimals != nil && (*f.Decimals < 0 || *f.Decimals > maxDecimals) {
		return fmt.Errorf("--decimals is %d, expected 0 to %d", *f.Decimals, maxDecimals)
	}
	if f.DecimalSeparator != "" && f.DecimalSeparator != "." && f.DecimalSeparator != "," {
		return fmt.Errorf(`--decimal-separator is %q, expected "." or ","`, f.DecimalSeparator)
	}
	return nil
}

var (
	// groupedPattern accepts Western and Indian digit grouping, once the separators are underscores.
	groupedPattern  = regexp.MustCompile(`^[1-9]\d{0,2}(_\d{2,3})*_\d{3}$`)
	exponentPattern = regexp.MustCompile(`^[\d.,]+[eE][-+]?\d+$`)
	// groupMarks are the separators that can never be decimal.
	groupMarks    = strings.NewReplacer(" ", "_", "\u00a0", "_", "\u202f", "_", "'", "_", "’", "_")
	errNotANumber = errors.New("is not a number")
	errMajorUnits = errors.New("is not a whole number of minor units; pass --decimals 2 if 12.90 means 1290 minor units, or --decimals 0 if 1290.00 does")
)

// numberParser parses the numbers of one file.
type numberParser struct {
	NumberFormat
	currencySymbol string
	// headingCurrencies are those that the headings of money, or a column of currencies, name.
	headingCurrencies []string
}

// addHeading takes the heading of a column of money.
func (p *numberParser) addHeading(heading string) error {
	if p.Decimals != nil && *p.Decimals > 0 && strings.ContainsAny(heading, centSigns) {
		return fmt.Errorf("the column %q is in cents, but --decimals means major units", heading)
	}
	for _, symbol := range listHeadingCurrencies(heading) {
		if err := p.checkHeadingCurrencies(symbol); err != nil {
			return fmt.Errorf("the column %q %w", heading, err)
		}
		p.headingCurrencies = append(p.headingCurrencies, symbol)
	}
	return nil
}

func (p *numberParser) checkHeadingCurrencies(symbol string) error {
	for _, other := range p.headingCurrencies {
		if areOtherCurrencies(symbol, other) {
			return fmt.Errorf("is not in the currency of the file, %s", other)
		}
	}
	return nil
}

func (p *numberParser) parseMoney(text string) (int64, error) {
	number, symbol := splitCurrency(text)
	whole, fraction, err := p.splitNumber(number)
	if err != nil {
		return 0, err
	}
	if p.Decimals == nil {
		if fraction != "" || symbol != "" {
			return 0, errMajorUnits
		}
		return scaleNumber(whole, "", 0)
	}
	if symbol != "" {
		if strings.ContainsAny(symbol, centSigns) {
			return 0, errors.New("is in cents, but --decimals means major units")
		}
		if p.currencySymbol != "" && !strings.EqualFold(p.currencySymbol, symbol) {
			return 0, fmt.Errorf("is not in the currency of earlier rows, %s", p.currencySymbol)
		}
		if symbol != p.currencySymbol {
			if err := p.checkHeadingCurrencies(symbol); err != nil {
				return 0, err
			}
		}
		p.currencySymbol = symbol
	}
	return scaleNumber(whole, fraction, *p.Decimals)
}

func (p *numberParser) parseCount(text string) (int64, error) {
	whole, fraction, err := p.splitNumber(text)
	if err != nil {
		return 0, err
	}
	return scaleNumber(whole, fraction, 0)
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

// splitNumber returns the digits before and after the decimal separator.
func (p *numberParser) splitNumber(text string) (whole, fraction string, err error) {
	switch {
	case isDigits(text):
		return text, "", nil
	case text == "":
		return "", "", errors.New("is empty")
	case exponentPattern.MatchString(text):
		return "", "", errors.New("is in scientific notation, which spreadsheets round; format the column as a number")
	case strings.IndexAny(text, "-−(") == 0 && strings.ContainsAny(text, "0123456789"):
		return "", "", errors.New("is negative")
	}
	whole = groupMarks.Replace(strings.TrimPrefix(text, "+"))
	separator := p.DecimalSeparator
	if last := strings.LastIndexAny(whole, ".,"); separator == "" && last >= 0 && strings.Count(whole, whole[last:last+1]) == 1 {
		separator = whole[last : last+1]
		if !strings.ContainsAny(whole[:last], ".,_") && groupedPattern.MatchString(strings.Replace(whole, separator, "_", 1)) {
			return "", "", fmt.Errorf(`is ambiguous: %q can separate thousands or decimals; pass --decimal-separator "." or ","`, separator)
		}
	}
	if separator != "" {
		var hasFraction bool
		whole, fraction, hasFraction = strings.Cut(whole, separator)
		if hasFraction && !isDigits(fraction) {
			return "", "", errNotANumber
		} else if hasFraction && whole == "" {
			whole = "0"
		}
	}
	if isDigits(whole) {
		return whole, fraction, nil
	}
	if whole = strings.ReplaceAll(strings.ReplaceAll(whole, ".", "_"), ",", "_"); !groupedPattern.MatchString(whole) {
		return "", "", errNotANumber
	}
	return strings.ReplaceAll(whole, "_", ""), fraction, nil
}

// scaleNumber returns whole.fraction times 10^decimals, which must be an integer.
func scaleNumber(whole, fraction string, decimals int) (int64, error) {
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > decimals {
		return 0, fmt.Errorf("has more than %d decimals", decimals)
	}
	value, err := strconv.ParseInt(whole+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 64)
	if err != nil || value > schema.MaxAmount {
		return 0, fmt.Errorf("is larger than the limit of %d", int64(schema.MaxAmount))
	}
	return value, nil
}
