package dates

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
)

var headerForms = sync.OnceValue(func() (forms struct{ offset, place, joined, and, word, named, noPlace, epoch, capitals *regexp.Regexp }) {
	forms.offset = regexp.MustCompile(`(?i)(?:utc|gmt)[ ._]*(?:[+-] ?|minus.?|plus.?)?\d[\d:.]*|[ (\[,][+-]\d\d:?\d\d`)
	forms.place = regexp.MustCompile(`[A-Z][A-Za-z]+(?:/[A-Z][\w+-]+)+`)
	forms.joined = regexp.MustCompile(`(?i)(date|time|stamp)(utc|gmt|local|[ecmp][sd]t)\b`)
	forms.and = regexp.MustCompile(`(?i)(dates?|jours?|heures?)[ _.-]*et[ _.-]*(date|jour|heure|horaire)`) // French, and not Eastern Time
	forms.named = regexp.MustCompile(`\(((?:[A-Z][a-z]+ )+[Tt]ime)\)`)
	forms.capitals = regexp.MustCompile(`(?:(?i:time|stamp)[ _.,-]+|[Tt]ime|stamp|[Dd]ate[ _]?)([A-Z]{3,4}|[A-Z][a-z][SD]T)(?: *[(\[]|$)`)
	forms.noPlace = regexp.MustCompile(`Date|Universal|Start|Begin|End|Sampl|Event|Observ|Collect`)
	forms.word = regexp.MustCompile(`[A-Z]+[a-z]*|[a-z]+`)
	forms.epoch = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:since|elapsed|julian|jd|mjd|gps ?(?:time|sec)|j2000|tai\b|datenum|matlab|ntp|(?:epoch|base|origin|ref\w*|from)\W+(?:1[6-8]\d\d|19[0-68-9]\d|197[1-9]|20\d\d))`)
	return forms
})

// vagueZones are words of a header that rule out UTC, and name no one zone.
const vagueZones = " LOCAL LT LST LDT BST IST MSK BRT ET CT MT PT EASTERN CENTRAL MOUNTAIN PACIFIC ATLANTIC ALASKA HAWAII SOLAR DAYLIGHT " +
	"WIB WITA MEZ MESZ HNE MYT IRST IRDT BRST CLST UYT PYT FJT PGT CHST CHAST AWDT NZT AKT HAST HADT WGST FKST UZT " +
	"ORTSZEIT LOKAL LOKALE LOCALE "

// ZoneIn returns the words of a header that speak of a zone, or "". Zone may
// not know them, as with "local" and "EST/EDT".
func ZoneIn(header string) string {
	forms := headerForms()
	header = strings.NewReplacer("\u2212", "-", "\u2013", "-").Replace(header)
	for _, place := range forms.place.FindAllString(header, -1) {
		if _, err := Zone(place); err == nil {
			return place
		}
	}
	if offset := forms.offset.FindString(header); offset != "" {
		return strings.Trim(strings.ReplaceAll(offset, " ", ""), "([,")
	}
	var known, vague []string
	for _, word := range forms.word.FindAllString(forms.joined.ReplaceAllString(forms.and.ReplaceAllString(header, "$1 $2"), "$1 $2"), -1) {
		upper := strings.ToUpper(word)
		switch _, ok := abbreviations[upper]; {
		case upper == "ZULU" || ok && abbreviations[upper] == 0 && upper != "WET":
			return "UTC"
		case upper == "EST" && word != upper && !strings.Contains(strings.ToLower(header), "time"): // an estimated date
		case ok && (!strings.HasPrefix(upper, "WE") || strings.Contains(header, "("+upper+")")):
			known = append(known, upper)
		case strings.Contains(vagueZones, " "+upper+" ") || len(word) <= 4 && strings.HasSuffix(word, "T") && strings.Contains(header, "("+word+")"):
			vague = append(vague, word)
		}
	}
	if len(known) > 0 {
		return strings.Join(known, "/")
	}
	if named := forms.named.FindStringSubmatch(header); named != nil && !forms.noPlace.MatchString(named[1]) {
		return named[1]
	}
	return strings.Join(vague, " ")
}

// WithHeader returns the column with the epoch and the format that its header
// states, where it has none yet.
func (c Column) WithHeader(header string) Column {
	if c.Format == "" {
		c.Format = ParseFormat(header)
	}
	if c.Epoch.micros > 0 {
		return c
	}
	lower := strings.ToLower(header)
	switch epoch, ok := ParseEpoch(header); {
	case ok:
		c.Epoch = epoch
	case strings.Contains(lower, "excel"):
		c.Epoch = Excel.Epoch()
	case headerForms().epoch.MatchString(strings.ReplaceAll(header, "_", " ")) && c.Format == "":
		c.Uncounted = Question(fmt.Sprintf(`the header %.80q names an epoch that is not understood; give it, as in --epoch "days since 1950-01-01"`, header))
	}
	return c
}

// plainTimeWords may stand in brackets in the header of a time, and say nothing of its zone.
const plainTimeWords = " date time datetime timestamp stamp day days hour hours hr hrs minute minutes min mins second seconds sec secs ms us ns milliseconds microseconds " +
	"nanoseconds year yr month mo dy am pm clock military iso rfc format unix posix epoch excel serial since of in the and or as start end begin approx approximate est estimated " +
	"optional required text string ts decimal observed sampled sampling sample collected collection recorded measured gps universal coordinated standard event "

// UnknownIn returns the words of a header that are not understood, in its brackets or in capitals at its end, or "". They may name a zone, as Ortszeit and WIB do.
func UnknownIn(header string) string {
	if last := headerForms().capitals.FindStringSubmatch(header); last != nil && strings.Trim(last[1], "YMDHS") != "" && !strings.Contains(plainTimeWords, " "+strings.ToLower(last[1])) {
		return last[1]
	}
	at := strings.IndexAny(header, "([")
	if _, isEpoch := ParseEpoch(header); at < 0 || isEpoch {
		return ""
	}
	words := strings.FieldsFunc(header[at:], func(r rune) bool { return !unicode.IsLetter(r) })
	return strings.Join(slices.DeleteFunc(words, func(word string) bool {
		word = strings.ToLower(word)
		return strings.Contains(plainTimeWords, " "+word+" ") || strings.Trim(word, "ymdhstfjazn") == ""
	}), " ")
}
