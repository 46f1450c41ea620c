package datafile

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/files/spreadsheet"
)

// axisKind is what differs between longitude and latitude.
type axisKind struct {
	name    string
	words   string // that name it in a header, longest first
	letters string // of the positive hemisphere and the negative one
	limit   float64
}

var (
	longitude = axisKind{"longitude", "longitude long lng lon", "EW", 180}
	latitude  = axisKind{"latitude", "latitude lat", "NS", 90}
)

// The words that a header adds to "lat" or "lon" to say what part of it a column holds.
const (
	degreeWords     = "d deg degs degree degrees"
	minuteWords     = "m min mins minute minutes decmin arcmin arcminutes"
	secondWords     = "s sec secs second seconds decsec arcsec arcseconds"
	hemisphereWords = "h " + sureHemisphereWords + " " + sideWords
	southWords      = "sud sur sul zuid"
	westWords       = "oeste ouest ovest"
	neutralWords    = "dd dec decimal wgs84 dir direction ref sign ind indicator cardinal or column"
	partWords       = degreeWords + " " + minuteWords + " " + secondWords + " " + hemisphereWords + " " + neutralWords
)

// heading is a header taken apart: "start_lat_min" has the stem start, and the part min.
type heading struct {
	ofAxis     bool
	stem       string
	stemIsLast bool // it follows the axis, as in lat_error
	parts      []string
}

func (k axisKind) heading(header string) (h heading) {
	for _, word := range wordsOf(header) {
		for name := range strings.FieldsSeq(k.words) {
			if rest, ok := strings.CutPrefix(word, name); ok && !h.ofAxis && (rest == "" || isOneOf(rest, partWords)) {
				h.ofAxis, word = true, rest
			}
		}
		switch {
		case word == "" || allDigits(word) && !h.ofAxis:
		case isOneOf(word, partWords) || strings.Trim(word, "dms") == "":
			h.parts = append(h.parts, word)
		default:
			h.stem, h.stemIsLast = h.stem+word, h.ofAxis
		}
	}
	return h
}

func (h heading) has(words string) bool {
	return slices.ContainsFunc(h.parts, func(part string) bool { return isOneOf(part, words) })
}

// isFraction holds for a column of minutes or of seconds. A lone s may be south.
func (h heading) isFraction() bool {
	return !h.has(degreeWords) && (h.has(minuteWords) || h.has(strings.TrimPrefix(secondWords, "s ")))
}

// hemisphere returns the sign that a cell such as S, West or SW gives, or 0.
func (k axisKind) hemisphere(cell string) float64 {
	if cell == "" {
		return 0
	}
	cell = strings.ToUpper(strings.Trim(cell, ".° "))
	switch lower := strings.ToLower(cell); {
	case isOneOf(lower, "north south east west"):
		cell = cell[:1]
	case isOneOf(lower, southWords):
		cell = "S"
	case isOneOf(lower, westWords):
		cell = "W"
	}
	switch {
	case !isOneOf(cell, "N S E W NE NW SE SW + -"):
		return 0
	case strings.ContainsAny(cell, k.letters[:1]+"+"):
		return 1
	case strings.ContainsAny(cell, k.letters[1:]+"-"):
		return -1
	}
	return 0
}

// signOf is hemisphere for a column that is known to hold them, where 1 and -1 are hemispheres too.
func (k axisKind) signOf(cell string) float64 {
	if cell == "1" || cell == "+1" || cell == "-1" {
		cell = cmp.Or(strings.TrimSuffix(cell, "1"), "+")
	}
	return k.hemisphere(cell)
}

// holdsHemispheres also counts O, which is west in some languages and east in others, so that its rows are refused.
func (k axisKind) holdsHemispheres(s *sample, name string) bool {
	return s.share(name, func(v string) bool { return k.hemisphere(v) != 0 || v == "O" && k == longitude }) > 0.5
}

// holdsDegrees is false for a column that has only another part of a coordinate.
func (k axisKind) holdsDegrees(s *sample, name string) bool {
	return !k.heading(name).isFraction() && !k.holdsHemispheres(s, name)
}

// holdsLengths holds for x (m) or ymin (px), which are a place on a plot or in a picture. Beside degrees, m and mm are minutes.
func holdsLengths(s *sample, name string) bool {
	words := wordsOf(s.header(name))
	return strings.Trim(strings.NewReplacer("min", "", "max", "").Replace(key(name)), "xy") == "" &&
		!slices.ContainsFunc(words, func(word string) bool { return word[0] == 'd' && strings.Trim(word, "dms") == "" }) &&
		slices.ContainsFunc(words, func(word string) bool { return isOneOf(word, "m km cm mm ft px meters metres feet") })
}

// bareHemispheres drops a degree sign that only goes with a hemisphere, as in lat_min (°S).
var bareHemispheres = strings.NewReplacer("°N", " N", "°S", " S", "°E", " E", "°W", " W")

// newAxis looks for the other parts of a column of degrees.
func (k axisKind) newAxis(s *sample, name string) axis {
	a := axis{axisKind: k, degrees: name}
	if name == "" {
		return a
	}
	own, at := k.heading(name), slices.Index(s.names, name)
	// A part shares the stem of the degrees, or comes next and is named by the part alone.
	part := func(next int, suits func(name string, h heading) bool) string {
		return s.first(func(other string) bool {
			h := k.heading(bareHemispheres.Replace(other))
			return other != name && (h.ofAxis && h.stem == own.stem || !h.ofAxis && h.stem == "" && next < len(s.names) && other == s.names[next]) && suits(other, h)
		})
	}
	hasMaximum := s.first(func(other string) bool { h := k.heading(other); return h.ofAxis && strings.Contains(h.stem, "max") }) != ""
	isWhole := func(v string) bool { d, ok := readDegrees(v, k.letters); return ok && d.size == math.Trunc(d.size) }
	if s.share(name, isWhole) > 0 || s.isUnseen(name) {
		a.minutes = part(at+1, func(_ string, h heading) bool {
			return h.isFraction() && h.has(minuteWords) && (!hasMaximum || !h.has("min"))
		})
	}
	if a.minutes != "" {
		a.seconds = part(at+2, func(other string, h heading) bool {
			return other != a.minutes && h.has(secondWords) && !k.holdsHemispheres(s, other)
		})
	}
	a.hemispheres, a.doubtful = a.findHemispheres(s, own)
	return a
}

// readHeaders reads that of the degrees, with what those of the minutes and the seconds say of hemispheres.
// A lone s may be for seconds or a plural. It is south only if the other axis lacks it, and it is not all that names the seconds.
func (a *axis) readHeaders(s *sample, other *axis) {
	var said []string
	for _, names := range [][2]string{{a.minutes, other.minutes}, {a.seconds, other.seconds}} {
		name, words := names[0], wordsOf(s.header(names[0]))
		if s.captions[name] == spreadsheet.Mixed {
			said = append(said, spreadsheet.Mixed)
		}
		mayBeSouth := !slices.Contains(wordsOf(s.header(names[1])), "s") && (s.captions[name] != "" || a.heading(bareHemispheres.Replace(name)).isFraction())
		for _, word := range words {
			if len(word) != 2 && a.hemisphere(word) != 0 && (word != "s" || mayBeSouth) {
				said = append(said, word)
			}
		}
	}
	if len(said) > 0 && a.hemispheres == "" {
		a.saidOfParts = " (" + strings.Join(said, " ") + ")"
	}
	if a.degrees != "" {
		a.readHeader(s, s.header(a.degrees)+a.saidOfParts, true)
	}
}

// wholeAxis is newAxis for one side of a box or half of a pair, which has no further columns of minutes or seconds.
func (k axisKind) wholeAxis(s *sample, name, header string) axis {
	a := axis{axisKind: k, degrees: name}
	if name != "" {
		a.hemispheres, _ = a.findHemispheres(s, heading{})
		a.readHeader(s, header, false)
	}
	return a
}

// readHeader takes what a header, or else a line above it, says of the signs and the form of the degrees.
// If the column may be one side of a box, its name alone does not give a hemisphere.
func (a *axis) readHeader(s *sample, header string, mayBeSide bool) {
	said := header
	if caption := s.captions[a.degrees]; signForm().MatchString(caption) { // the cells show what their signs mean
		said = caption
	}
	a.reversed, a.signed, a.oneSided = a.isReversed(s, a.degrees, said, mayBeSide)
	switch header := strings.ToLower(header); {
	case strings.Contains(header, "ddmmss"):
		a.packed = 2
	case strings.Contains(header, "ddmm"):
		a.packed = 1
	case strings.Contains(header, "dd.mm"):
		a.packed = -1
	}
}

var signForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:^|[^a-z])(?:(pos(?:itive)?|plus)|neg(?:ative)?|minus)(?:$|[^a-z])|(\+)\D|[(\[=,;]\s?-\D|-(?:ve|[)\],;])`)
})

// isReversed holds for "Longitude (°W)" and "positive west". It does not for "E/W" or "negative west",
// nor for west_lon beside east_lon. It also reports whether the header says what a sign means, and whether it names just one hemisphere.
func (k axisKind) isReversed(s *sample, name, said string, mayBeSide bool) (reversed, signed, oneSided bool) {
	hemispheres := func(header string) (signs []float64) {
		for _, word := range wordsOf(header) {
			for prefix := range strings.FieldsSeq(k.words + " degrees degree deg") {
				word = strings.TrimPrefix(word, prefix)
			}
			if sign := k.hemisphere(word); sign != 0 && len(word) != 2 {
				signs = append(signs, sign)
			}
		}
		return signs
	}
	if len(hemispheres(said)) == 0 {
		said = s.notes.hemisphere(k)
	}
	own, named := k.heading(name), hemispheres(said)
	if sign := signForm().FindStringSubmatch(said); sign != nil && len(named) > 0 { // the first sign goes with the first hemisphere
		return (sign[1]+sign[2] != "") == (named[0] < 0), true, false
	}
	oneSided = len(named) > 0 && !slices.Contains(named, -named[0]) && (!mayBeSide || !slices.ContainsFunc(s.names, func(other string) bool {
		h := k.heading(other)
		return h.ofAxis == own.ofAxis && h.stem == own.stem && slices.Contains(hemispheres(other), -named[0]) && !k.holdsHemispheres(s, other)
	}))
	return oneSided && named[0] < 0, false, oneSided
}

// hasUnnamedMinutes holds for whole degrees before a column of minutes with no name, as under a merged header.
func (a *axis) hasUnnamedMinutes(s *sample) bool {
	next := a.next(s)
	return a.minutes == "" && strings.HasPrefix(next, "column_") &&
		s.share(a.degrees, func(v string) bool { return allDigits(strings.TrimPrefix(v, "-")) }) == 1 &&
		s.share(next, func(v string) bool { d, ok := readDegrees(v, a.letters); return ok && d.size < 60 }) > 0.5
}

// next returns the column after all the parts of the axis.
func (a *axis) next(s *sample) string {
	if at := slices.Index(s.names, cmp.Or(a.seconds, a.minutes, a.degrees)) + 1; at > 0 && at < len(s.names) {
		return s.names[at]
	}
	return ""
}
