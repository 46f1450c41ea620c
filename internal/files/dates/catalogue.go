package dates

import (
	"fmt"
	"regexp"
	"strings"
	"sync"

	"tidewater/internal/model/record"
)

// Undated reports whether text is a catalogue's way to say that there is no date.
func Undated(text string) bool {
	switch strings.ToLower(strings.Trim(text, "[]")) {
	case "n.d.", "n.d", "nd", "s.d.", "no date", "undated", "unknown", "?":
		return true
	}
	return false
}

// readCatalogued takes what catalogues write: "1914-1918", "1920s", "c. 1920" and "[1923?]".
// It returns unread, the error of the plain reading, for any other text.
func (c Column) readCatalogued(text string, unread error) (span record.Span, err error) {
	forms := catalogueForms()
	plain := strings.TrimSpace(forms.doubt.ReplaceAllString(text, ""))
	from, to := plain, plain
	if ends := forms.interval.FindStringSubmatch(plain); ends != nil {
		from, to = ends[1]+ends[3], ends[2]+ends[4]
	} else if decade := forms.decade.FindStringSubmatch(plain); decade != nil {
		if from, to = decade[1]+"0", decade[1]+"9"; strings.HasSuffix(from, "00") {
			return span, fmt.Errorf("%q can be a decade or a century; write it like %s-%s", text, from, to)
		}
	}
	// Only dates are taken, so that doubt cannot turn a number into a count of seconds.
	first, errFirst := c.readDate(from)
	last, errLast := c.readDate(to)
	if errFirst != nil || errLast != nil {
		return span, unread
	}
	return checked(text, record.Span{Start: first.span(c.zone()).Start, End: last.span(c.zone()).End})
}

var catalogueForms = sync.OnceValue(func() (forms struct{ doubt, interval, decade *regexp.Regexp }) {
	forms.doubt = regexp.MustCompile(`(?i)^\[|\??\]$|\?$|\b(circa|ca?\.?) |\bca?\.`)
	forms.interval = regexp.MustCompile(`^(?:([12]\d{3}) ?[-–] ?([12]\d{3})|(.+?)(?: to | - | ?– ?)(.+))$`)
	forms.decade = regexp.MustCompile(`^([12]\d\d)0['’]?s$`)
	return forms
})
