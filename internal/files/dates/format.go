package dates

import (
	"regexp"
	"strings"
	"sync"
)

// Format is the order and width of the parts of a date, with a letter for each
// digit and no separators, as in "DDMMYYYYhhmm". J is the day of the year.
type Format string

// digitFormats are those that a date of digits alone is tried in.
var digitFormats = [...]Format{
	"YYYYMM", "MMYYYY", "YYMMDD", "DDMMYY", "MMDDYY", "YYYYJJJ", "YYYYMMDD", "DDMMYYYY", "MMDDYYYY", "YYYYMMDDhh",
	"YYYYMMDDhhmm", "DDMMYYYYhhmm", "MMDDYYYYhhmm", "YYYYMMDDhhmmss", "DDMMYYYYhhmmss", "MMDDYYYYhhmmss",
}

var formatForm = sync.OnceValue(func() *regexp.Regexp {
	const y, gap = `(?:yyyy|yy)`, `[-/. _]?`
	return regexp.MustCompile(`(?:^|[^a-z])(` + strings.Join([]string{
		y + gap + `ddd`, y + gap + `mm` + gap + `dd`, `dd` + gap + `mm` + gap + y, `mm` + gap + `dd` + gap + y, y + gap + `mm`, `mm` + gap + y,
	}, "|") + `)([ t_]?hh(?::?mm(?::?ss)?)?)?(?:$|[^a-z])`)
})

// ParseFormat finds a pattern such as dd/mm/yyyy or YYYYMMDDhhmm in text, and returns "" if there is none.
func ParseFormat(text string) Format {
	found := formatForm().FindStringSubmatch(strings.ToLower(text))
	if found == nil {
		return ""
	}
	letters := strings.NewReplacer("-", "", "/", "", ".", "", " ", "", "_", "", ":", "", "t", "", "ddd", "JJJ")
	return Format(strings.ToUpper(letters.Replace(found[1])) + letters.Replace(found[2]))
}

// Order returns the order of day and month in a format that ends with the year.
func (f Format) Order() Order {
	switch {
	case strings.HasPrefix(string(f), "DDMM"):
		return DayFirst
	case strings.HasPrefix(string(f), "MMDD"):
		return MonthFirst
	}
	return Unknown
}

// pad gives back the leading zeros that a spreadsheet drops, and returns "" if
// the number does not have the format's width.
func (f Format) pad(number string) string {
	switch lost := len(f) - len(number); {
	case lost == 0:
		return number
	case lost < 0 || strings.HasPrefix(string(f), "YYYY") || lost > 1 && (f[0] != 'Y' || lost > 3):
		return ""
	default:
		return "000"[:lost] + number
	}
}

// part returns the digits that stand under a letter.
func (f Format) part(padded string, letter byte) string {
	from := strings.IndexByte(string(f), letter)
	if from < 0 {
		return ""
	}
	return padded[from : strings.LastIndexByte(string(f), letter)+1]
}

// split returns the date and the time of day of a padded number.
func (f Format) split(r Reader, padded string) (d date, clock string, err error) {
	if hour := strings.IndexByte(string(f), 'h'); hour >= 0 {
		clock = (padded[hour:] + "00")[:max(4, len(f)-hour)]
	}
	year, month, day := f.part(padded, 'Y'), f.part(padded, 'M'), f.part(padded, 'D')
	if ordinal := f.part(padded, 'J'); ordinal != "" {
		d, err = r.dayOfYear(padded, year, ordinal)
	} else if day == "" {
		d, err = r.makeDate(padded, year, month, "", true)
	} else {
		d, err = r.knownParts(padded, year, month, day)
	}
	return d, clock, err
}

// fits reports whether a number can be a date of this format, in a year that records are likely to have.
func (f Format) fits(digits string) bool {
	padded := f.pad(digits)
	if padded == "" || len(digits) < 6 {
		return false
	}
	// Ten digits that begin before 1850 are far likelier the seconds of 2017 to 2028.
	if year := f.part(padded, 'Y'); len(year) == 4 && (year < "1500" || year > "2100" || len(f) == 10 && year < "1850") ||
		f.part(padded, 'M') > "12" || f.part(padded, 'D') > "31" || f.part(padded, 'h') > "24" {
		return false
	}
	d, clock, err := f.split(Reader{FirstYear: 2000}, padded)
	// Zeros for an unknown day are believed only after a full year, and without a time of day.
	return err == nil && (clock == "" || IsClock(clock)) && (d.day > 0 || f == "YYYYMMDD" || !strings.Contains(string(f), "D"))
}
