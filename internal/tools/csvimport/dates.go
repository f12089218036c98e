package csvimport

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const (
	// maxDateCellBytes fits an interval, and spares the search of descriptions.
	maxDateCellBytes = 100
	// maxShortYearLead is in years. A later date with a two-digit year is more probably a version or a part number.
	maxShortYearLead = 5
)

// monthNames has each month's names in English, German, French, Spanish, Italian, Portuguese, Dutch, the Scandinavian
// languages, Polish, Turkish and Russian, and its English abbreviations.
var monthNames = [...]string{
	"jan|january|januar|jänner|janvier|enero|gennaio|janeiro|januari|styczeń|stycznia|ocak|январь|января",
	"feb|february|februar|février|fevrier|febrero|febbraio|fevereiro|februari|luty|lutego|şubat|февраль|февраля",
	"mar|march|märz|maerz|mars|marzo|março|marco|maart|marts|marzec|marca|mart|март|марта",
	"apr|april|avril|abril|aprile|kwiecień|kwietnia|nisan|апрель|апреля",
	"may|mai|mayo|maggio|maio|mei|maj|maja|mayıs|mayis|май|мая",
	"jun|june|juni|juin|junio|giugno|junho|czerwiec|czerwca|haziran|июнь|июня",
	"jul|july|juli|juillet|julio|luglio|julho|lipiec|lipca|temmuz|июль|июля",
	"aug|august|août|aout|agosto|augustus|augusti|sierpień|sierpnia|ağustos|август|августа",
	"sep|sept|september|septembre|septiembre|setiembre|settembre|setembro|wrzesień|września|eylül|сентябрь|сентября",
	"oct|october|oktober|octobre|octubre|ottobre|outubro|październik|października|ekim|октябрь|октября",
	"nov|november|novembre|noviembre|novembro|listopad|listopada|kasım|kasim|ноябрь|ноября",
	"dec|december|dezember|décembre|decembre|diciembre|dicembre|dezembro|desember|grudzień|grudnia|aralık|aralik|декабрь|декабря",
}

// foreignMonthAbbreviations include common words, such as "gen", "set" and "out".
var foreignMonthAbbreviations = [...]string{
	"jän|janv|ene|gen|sty|oca|янв", "febr|fév|févr|fev|fevr|lut|şub|фев|февр", "mär|mrz|maa|mrt|мар", "avr|abr|kwi|nis|апр",
	"mag", "giu|cze|haz|июн", "juil|juill|lug|lip|tem|июл", "aoû|aou|ago|sie|ağu|авг",
	"set|sett|wrz|eyl|сен|сент", "okt|ott|out|paź|eki|окт", "lis|kas|ноя|нояб", "dez|déc|dic|des|gru|ara|дек",
}

// These match the three parts of a date that has its year first or last, and the character before them.
const (
	numericDateSyntax = `(\d{4})[-/.年] ?(\d\d?)[-/.月] ?(\d\d?)|(\d\d?)[-/.] ?(\d\d?)[-/.] ?(\d{4}|\d\d)\b`
	dateSyntax        = `(?:^|[^\d.])(?:` + numericDateSyntax + `|(\d\d?)\w{0,2}[-. ]+(?:de )?MONTH[-., ]+(?:de )?(\d{4}|\d\d)\b)|` +
		`(?:^|\PL)MONTH[. ]+(\d\d?)\w{0,2}[, ]+(\d{4})\b`
)

var (
	monthAlternatives  = strings.Join(slices.Concat(monthNames[:], foreignMonthAbbreviations[:]), "|")
	monthWords         = slices.Sorted(strings.SplitSeq(monthAlternatives, "|"))
	datePattern        = regexp.MustCompile(strings.ReplaceAll(dateSyntax, "MONTH", `(`+monthAlternatives+`)`))
	numericDatePattern = regexp.MustCompile(`(?:^|[^\d.])(?:` + numericDateSyntax + `)`)
)

// selectDatePattern returns the cheapest pattern that finds all dates of a lowercase cell, or nil if it has none.
// datePattern would take most of an import's time, since every ignored cell beside a sale price is searched.
func selectDatePattern(cell string) *regexp.Regexp {
	numberCount := 0
	for range strings.FieldsFuncSeq(cell, func(r rune) bool { return r < '0' || r > '9' }) {
		numberCount++
	}
	if numberCount < 2 {
		return nil
	}
	for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return !unicode.IsLetter(r) }) {
		if _, isMonth := slices.BinarySearch(monthWords, word); isMonth {
			return datePattern
		}
	}
	if numberCount < 3 {
		return nil
	}
	return numericDatePattern
}

// dateRemainderPattern matches what a cell of one date or an interval has beside its dates: separators, and times with their zones.
var dateRemainderPattern = regexp.MustCompile(`^(?:[-–~/.,\s]|to|t?\d\d?:\d\d[\d:.]*(?: ?[ap]m)?(?: ?[a-z]{1,4})?(?: ?[-+][\d:]+)?)*$`)

// dimensionsPattern matches a cell that is a size as probably as a date.
var dimensionsPattern = regexp.MustCompile(`^\d\d?-\d\d?-\d\d$`)

// cellDate has the start of the day in the earliest and the latest reading of a date. They differ for one such as 2/1/2027.
type cellDate struct {
	earliest, latest time.Time
	hasFullYear      bool
	// isAmbiguous means that the text may be part of a name or a size.
	isAmbiguous bool
}

// isSurelyAfter reports whether every reading of d is a date after now.
func (d cellDate) isSurelyAfter(now time.Time) bool {
	return !d.isAmbiguous && d.earliest.After(now) && (d.hasFullYear || d.earliest.Before(now.AddDate(maxShortYearLead, 0, 0)))
}

// findDates returns the dates in cell, in the local time zone.
func findDates(cell string) (dates []cellDate) {
	if len(cell) > maxDateCellBytes || !strings.ContainsAny(cell, "-/. 年") || !strings.ContainsAny(cell, "0123456789") {
		return nil
	}
	cell = strings.ToLower(cell)
	pattern := selectDatePattern(cell)
	if pattern == nil {
		return nil
	}
	for _, match := range pattern.FindAllStringSubmatch(cell, -1) {
		parts := slices.DeleteFunc(match[1:], func(part string) bool { return part == "" })
		year, readings := parts[2], [][2]string{{parts[0], parts[1]}, {parts[1], parts[0]}}
		if len(parts[0]) == 4 {
			year, readings = parts[0], [][2]string{{parts[1], parts[2]}}
		}
		var days []time.Time
		for _, reading := range readings {
			if day, err := parseDay(year, reading[0], reading[1]); err == nil {
				days = append(days, day)
			}
		}
		if len(days) > 0 {
			hasFullYear := len(year) == 4
			hasForeignAbbreviation := findMonth(foreignMonthAbbreviations, parts[0])+findMonth(foreignMonthAbbreviations, parts[1]) > 0
			dates = append(dates, cellDate{
				earliest: slices.MinFunc(days, time.Time.Compare), latest: slices.MaxFunc(days, time.Time.Compare),
				hasFullYear: hasFullYear, isAmbiguous: (!hasFullYear || hasForeignAbbreviation) && !hasOnlyDates(cell),
			})
		}
	}
	return dates
}

func hasOnlyDates(cell string) bool {
	return !dimensionsPattern.MatchString(cell) && dateRemainderPattern.MatchString(datePattern.ReplaceAllString(cell, " "))
}

// findMonth returns the number of the month that has word among its names, or 0.
func findMonth(namesByMonth [12]string, word string) int {
	if word[0] <= '9' { // Spares a file's numeric dates the search.
		return 0
	}
	return 1 + slices.IndexFunc(namesByMonth[:], func(names string) bool { return slices.Contains(strings.Split(names, "|"), word) })
}

func parseDay(year, month, day string) (time.Time, error) {
	if number := max(findMonth(monthNames, month), findMonth(foreignMonthAbbreviations, month)); number > 0 {
		month = strconv.Itoa(number)
	}
	layout := "2006-1-2"
	if len(year) == 2 {
		layout = "06-1-2"
	}
	return time.ParseInLocation(layout, year+"-"+month+"-"+day, time.Local)
}
