package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"tidewater/internal/when"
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
	minuteWords     = "m min mins minute minutes"
	secondWords     = "s sec secs second seconds"
	hemisphereWords = "h hem hemi hemis hemisphere ns ew quadrant n s e w north south east west"
	neutralWords    = "dd dec decimal wgs84 dir direction ref sign ind indicator column"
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
	cell = strings.ToUpper(strings.Trim(cell, ".° "))
	if isOneOf(cell, "NORTH SOUTH EAST WEST") {
		cell = cell[:1]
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

func (k axisKind) holdsHemispheres(s *sample, name string) bool {
	return s.share(name, func(v string) bool { return k.hemisphere(v) != 0 }) > 0.5
}

// holdsDegrees is false for a column that has only another part of a coordinate.
func (k axisKind) holdsDegrees(s *sample, name string) bool {
	return !k.heading(name).isFraction() && !k.holdsHemispheres(s, name)
}

// axis says which columns give a longitude or a latitude, and how to read them.
type axis struct {
	axisKind
	degrees, minutes, seconds, hemispheres string
	reversed                               bool // the header says west or south
	packed                                 int  // parts after the degrees in one number, as in 4131.5; -1 if they follow the point
	to360                                  func() bool
	signs                                  func() signs
}

// newAxis reads the header of a column of degrees, and looks for its other parts.
func (k axisKind) newAxis(s *sample, name string) axis {
	a := axis{axisKind: k, degrees: name}
	if name == "" {
		return a
	}
	own, at := k.heading(name), slices.Index(s.names, name)
	// A part shares the stem of the degrees, or comes next and is named by the part alone.
	part := func(next int, suits func(name string, h heading) bool) string {
		return s.first(func(other string) bool {
			h := k.heading(other)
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
		a.seconds = part(at+2, func(other string, h heading) bool { return h.has(secondWords) && !k.holdsHemispheres(s, other) })
	}
	a.hemispheres = s.first(func(other string) bool {
		h := k.heading(other)
		return (h.ofAxis && h.stem == own.stem || h.stem == "" && h.has(hemisphereWords)) && k.holdsHemispheres(s, other) ||
			other != name && h.ofAxis && h.stem == own.stem && h.has("hem hemi hemisphere ns ew dir") && s.isUnseen(name) && s.isUnseen(other)
	})
	a.reversed = k.isReversed(s, name)
	switch header := strings.ToLower(s.header(name)); {
	case strings.Contains(header, "ddmmss"):
		a.packed = 2
	case strings.Contains(header, "ddmm"):
		a.packed = 1
	case strings.Contains(header, "dd.mm"):
		a.packed = -1
	}
	return a
}

// isReversed holds for "Longitude (°W)" and "positive west". It does not for "E/W"
// or "negative west", nor for west_lon beside east_lon.
func (k axisKind) isReversed(s *sample, name string) bool {
	says := func(header string, sign float64) bool {
		return slices.ContainsFunc(wordsOf(header), func(word string) bool {
			for _, prefix := range strings.Fields(k.words + " degrees degree deg") {
				word = strings.TrimPrefix(word, prefix)
			}
			return len(word) != 2 && k.hemisphere(word) == sign
		})
	}
	header, own := s.header(name), k.heading(name)
	lower := strings.ToLower(header)
	negated := strings.Contains(lower, "neg") || strings.Contains(lower, "minus") || strings.Contains(lower, "(-") || strings.Contains(lower, "-)") || strings.Contains(lower, "= -")
	return says(header, -1) && !says(header, 1) && !negated && !slices.ContainsFunc(s.names, func(other string) bool {
		h := k.heading(other)
		return h.ofAxis == own.ofAxis && h.stem == own.stem && says(other, 1) && !k.holdsHemispheres(s, other)
	})
}

// next returns the column after all the parts of the axis.
func (a *axis) next(s *sample) string {
	if at := slices.Index(s.names, cmp.Or(a.seconds, a.minutes, a.degrees)) + 1; at > 0 && at < len(s.names) {
		return s.names[at]
	}
	return ""
}

func (a *axis) String() string {
	text := a.name + " " + join(" + ", a.degrees, a.minutes, a.seconds, a.hemispheres)
	if a.reversed && a.hemispheres == "" {
		text += " as degrees " + a.letters[1:]
	}
	return text
}

// read returns the signed degrees of a row. The text is that of its degrees.
func (a *axis) read(text string, columns fields) (float64, error) {
	d, ok := readDegrees(text, a.letters)
	switch {
	case ok && d.plain && a.packed < 0:
		return 0, fmt.Errorf("%s: in %.60q the header puts minutes after the point; write it like 41 31.5", a.degrees, text)
	case ok && a.packed > 0 && (d.plain || d.size > a.limit):
		d.size, ok = unpack(d.size, a.packed)
	case ok && a.minutes != "":
		if err := a.addMinutes(&d, columns); err != nil {
			return 0, err
		}
	}
	if ok {
		if err := a.settleSign(&d, text, columns); err != nil {
			return 0, err
		}
	}
	if ok && a.to360 != nil && d.size > 180 && d.size <= 360 && (d.sign >= 0 || a.reversed) {
		if !a.to360() {
			return 0, fmt.Errorf("%s: %.60q is not a longitude from -180 to 180; if they run to 360, give --lon-360", a.degrees, text)
		}
		return rounded(d.signed() - math.Copysign(360, d.signed())), nil
	}
	if !ok || d.size > a.limit {
		return 0, fmt.Errorf("%s: %.60q is not a %s from %v to %v", a.degrees, text, a.name, -a.limit, a.limit)
	}
	return d.signed(), nil
}

// addMinutes takes degrees that have a fraction as they are, if the minutes agree with it.
func (a *axis) addMinutes(d *degrees, columns fields) error {
	whole, fraction := math.Trunc(d.size), 0.0
	for i, name := range [...]string{a.minutes, a.seconds} {
		text := columns.value(name)
		if text == "" {
			continue
		}
		part, ok := readDegrees(text, a.letters)
		if !ok || part.size >= 60 || part.sign*d.sign < 0 || part.sign < 0 && !part.lettered && d.sign == 0 && d.size > 0 {
			return fmt.Errorf("%s: %.60q is not from 0 to 60, or its sign is not that of %s", name, text, a.degrees)
		}
		fraction += part.size / math.Pow(60, float64(i+1))
		d.sign, d.lettered = cmp.Or(d.sign, part.sign), d.lettered || part.lettered
	}
	if d.size == whole {
		d.size = rounded(whole + fraction)
	} else if fraction > 0 && math.Abs(d.size-whole-fraction) > 1.0/60 {
		return fmt.Errorf("%s has a fraction that is not the minutes in %s", a.degrees, a.minutes)
	}
	return nil
}

// settleSign applies the hemisphere of a row, or else that of the header.
func (a *axis) settleSign(d *degrees, text string, columns fields) error {
	switch cell := columns.get(a.hemispheres).text; {
	case a.hemispheres != "" && (cell != "" || d.sign == 0 && d.size > 0):
		sign := a.hemisphere(cell)
		if sign == 0 {
			return fmt.Errorf("%s: %.60q is not %c or %c", a.hemispheres, cell, a.letters[0], a.letters[1])
		}
		if d.sign == -sign {
			return fmt.Errorf("%s is %.60q, but %s is %.60q", a.degrees, text, a.hemispheres, cell)
		}
		d.sign = sign
	case !a.reversed || d.lettered:
	case d.sign >= 0:
		d.sign = -1
	case a.signs().positive > 0: // if all are negative, the sign only repeats the header
		return when.Question(fmt.Sprintf("%s: the header says %c and the column has both signs, so is %.60q %c or %c? Write the letter in each cell, or take it out of the header",
			a.degrees, a.letters[1], text, a.letters[0], a.letters[1]))
	}
	return nil
}
