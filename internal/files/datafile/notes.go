package datafile

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// notes are the lines above a table's header. They may say how its columns are written.
type notes []string

var noteForms = sync.OnceValue(func() (forms struct{ zone, statement, series, offset, stamp, local, breaks, epoch, hemisphere, system, label, sentence, part *regexp.Regexp }) {
	forms.zone = regexp.MustCompile(`(?i)\b(?:time[ _]?zone|all times|times (?:are|in))\b`)
	forms.statement = regexp.MustCompile(`(?i)^\W*(?:(?:the|all|dates? and) )*(?:(?:date[ _/]?)?time(?: ?stamp)?s?|dates?|clock|tz|zone)` +
		`(?: (?:are|is|were|given|recorded|reported|set|to|in))*[\s:=,;("]+(.+?)[).]*$`)
	forms.series = regexp.MustCompile(`(?i)time[ -]series`)
	forms.offset = regexp.MustCompile(`(?i)(?:(?:utc|gmt)[ _]offset|offset (?:from|to) (?:utc|gmt))[^\d+-]*([+-]\d|0+(?::00)?\W*$)`)
	forms.stamp = regexp.MustCompile(`\d{4}.*[ T]\d\d?:\d\d| \d\d?:\d\d(?:.*\d{4}|[:\dAPMapm ]* [A-Z]{3})`)
	forms.local = regexp.MustCompile(`(?i:\b(?:local|standard|daylight|summer|solar|eastern|central|mountain|pacific) time\b|\b(?:are|is|in) local\W*$|(?:utc|gmt)[ _]offset|` +
		`(?:offset from|ahead of|behind|not) (?:utc|gmt))|(?i:time(?:stamp)?s?(?: are| is)?(?: \w+)? in|(?:\Bzone|\btz) ?[:=]) [A-Z]{3,4}\W*$`)
	forms.breaks = regexp.MustCompile(`[;,\t|]|\. | and `)
	forms.epoch = regexp.MustCompile(`(?i)(?:time|date|epoch|unit)[^\d]* (?:since|from|after) `)
	forms.hemisphere = regexp.MustCompile(`(?i)^\D*(?:(?:deg(?:rees?)?[ _.]+|°)(?:west|south|w|s)\b|positive)\D*$`)
	forms.system = regexp.MustCompile(`(?i)datum|coordinate|projection|\bcrs\b|epsg`)
	forms.label = regexp.MustCompile(`(?i)(?:^[#/*"\s]*|[;,.] +)((?:(?:horizontal|geodetic|map|gps|coordinate|position)[ _])?datum|crs|srs|projection|coordinate (?:reference )?system)` +
		`"?(?: *[:=,;\t|]| is )["\s,;|]*([^,;\t|]+)`)
	forms.sentence = regexp.MustCompile(`(?i:coordinates|positions)(?: are)?(?: given)? (?:in|on) (?:the )?(\p{Lu}[\p{L}\d -]*)`)
	forms.part = regexp.MustCompile(`(?i)\b(?:page (\d[\d,]*) of (\d[\d,]*)|(?:showing|first|(?:rows|records|results) 1 ?(?:-|–|to)) ?(?:1 ?(?:-|–|to) ?)?(\d[\d,]*)(?: \w+)? of (\d[\d,]*)|` +
		`(?:results?|output|export|download|list|file|rows)(?: (?:is|are|was|were|has been|have been))? (?:truncated|incomplete|limited to)|` +
		`(?:partial|incomplete|truncated) (?:results?|output|export|download|list|file))`)
	return forms
})

// zone returns the last that speaks of a time zone, from those words on.
func (n notes) zone() string {
	for _, line := range slices.Backward(n) {
		if at := noteForms().zone.FindStringIndex(line); at != nil {
			return strings.TrimSpace(line[at[0]:])
		}
	}
	return ""
}

// clause returns the first part of a line that suits, or "".
func (n notes) clause(suits func(string) bool) string {
	for _, line := range n {
		for _, part := range noteForms().breaks.Split(line, -1) {
			if part = strings.Trim(part, "#\" .\r\n"); suits(part) {
				return part
			}
		}
	}
	return ""
}

// epoch finds words such as "time is in seconds since 1985-01-01".
func (n notes) epoch() string {
	return n.clause(func(text string) bool {
		_, ok := dates.ParseEpoch(text)
		return ok && noteForms().epoch.MatchString(text)
	})
}

// hemisphere finds words such as "longitudes are in degrees west".
func (n notes) hemisphere(k axisKind) string {
	return n.clause(func(text string) bool {
		return noteForms().hemisphere.MatchString(text) && slices.ContainsFunc(wordsOf(text), func(word string) bool {
			return isOneOf(strings.TrimSuffix(word, "s"), k.words)
		})
	})
}

// otherSystem finds a label such as "Datum:" or "Coordinates are in" before anything that is not known to be like WGS 84. It also
// finds the name of another system in a sentence about coordinates, unless some line names one like WGS 84.
func (n notes) otherSystem() string {
	named := false
	for _, line := range n {
		_, like := beyondWGS84(line, "")
		named = named || like
		if said := noteForms().sentence.FindStringSubmatch(line); said != nil && !like && unknownInHeader("("+said[1]) != "" {
			return said[1]
		}
		said := noteForms().label.FindStringSubmatch(line)
		if said == nil || like && !systemForms().other.MatchString(line) {
			continue
		}
		if value := strings.Trim(said[2], "\" .\r\n"); isOtherDatum(value) || !strings.EqualFold(said[1], "datum") && !mayBeWGS84(value) {
			return value
		}
	}
	if named {
		return ""
	}
	return n.clause(func(text string) bool {
		code := systemForms().code.FindStringSubmatch(text)
		return noteForms().system.MatchString(text) && (code != nil || systemForms().other.MatchString(text))
	})
}

// part finds words such as "page 1 of 3" and "results were truncated".
func (n notes) part() string {
	for _, line := range n {
		if said := noteForms().part.FindStringSubmatch(line); said != nil && said[2] != "1" && (said[3] == "" || said[3] != said[4]) {
			return said[0]
		}
	}
	return ""
}
