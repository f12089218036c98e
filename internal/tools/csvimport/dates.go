package csvimport

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxDateCellBytes fits an interval, and spares the search of descriptions.
	maxDateCellBytes = 100
	// maxShortYearLead is in years. A later date with a two-digit year is more probably a version or a part number.
	maxShortYearLead = 5
)

// monthPrefixes start each month's names in English, German, French, Spanish, Italian, Portuguese, Dutch, the Scandinavian
// languages, Polish, Turkish and Russian. None starts another.
var monthPrefixes = [...]string{
	"jan|jän|ene|gen|sty|oca|янв", "feb|fév|fev|lut|şub|фев", "mar|mär|mrz|maa|mrt|мар", "apr|avr|abr|kwi|nis|апр",
	"may|mai|mag|mei|maj|мая|май", "jun|juin|giu|cze|haz|июн", "jul|juil|lug|lip|tem|июл", "aug|aoû|aou|ago|sie|ağu|авг",
	"sep|set|wrz|eyl|сен", "oct|okt|ott|out|paź|eki|окт", "nov|lis|kas|ноя", "dec|dez|déc|dic|des|gru|ara|дек",
}

// datePattern matches the three parts of a date that has its year first or last.
var datePattern = regexp.MustCompile(strings.ReplaceAll(
	`(?:^|[^\d.])(?:(\d{4})[-/.年] ?(\d\d?)[-/.月] ?(\d\d?)|(\d\d?)[-/.] ?(\d\d?)[-/.] ?(\d{4}|\d\d)\b|`+
		`(\d\d?)\w{0,2}[-. ]+(?:de )?MONTH[-., ]+(?:de )?(\d{4}|\d\d)\b|MONTH[. ]+(\d\d?)\w{0,2}[, ]+(\d{4})\b)`,
	"MONTH", `(`+strings.Join(monthPrefixes[:], "|")+`)\pL*`))

// cellDate has the start of the day in the earliest and the latest reading of a date. They differ for one such as 2/1/2027.
type cellDate struct {
	earliest, latest time.Time
	hasFullYear      bool
}

// isSurelyAfter reports whether every reading of d is a date after now.
func (d cellDate) isSurelyAfter(now time.Time) bool {
	return d.earliest.After(now) && (d.hasFullYear || d.earliest.Before(now.AddDate(maxShortYearLead, 0, 0)))
}

// findDates returns the dates in cell, in the local time zone.
func findDates(cell string) (dates []cellDate) {
	if len(cell) > maxDateCellBytes || !strings.ContainsAny(cell, "-/. 年") || !strings.ContainsAny(cell, "0123456789") {
		return nil
	}
	for _, match := range datePattern.FindAllStringSubmatch(strings.ToLower(cell), -1) {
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
			dates = append(dates, cellDate{slices.MinFunc(days, time.Time.Compare), slices.MaxFunc(days, time.Time.Compare), len(year) == 4})
		}
	}
	return dates
}

func parseDay(year, month, day string) (time.Time, error) {
	if index := slices.IndexFunc(monthPrefixes[:], func(prefixes string) bool { return slices.Contains(strings.Split(prefixes, "|"), month) }); index >= 0 {
		month = strconv.Itoa(index + 1)
	}
	layout := "2006-1-2"
	if len(year) == 2 {
		layout = "06-1-2"
	}
	return time.ParseInLocation(layout, year+"-"+month+"-"+day, time.Local)
}
