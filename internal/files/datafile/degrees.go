package datafile

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// degrees is a coordinate as it is written.
type degrees struct {
	size float64 // never negative
	sign float64 // 1 or -1 if a sign or a hemisphere is written, and otherwise 0
	// lettered is set if the sign is from a hemisphere, and plain if the text is one number.
	lettered, plain bool
}

func (d degrees) signed() float64 {
	if d.sign < 0 {
		return -d.size
	}
	return d.size
}

var degreeForms = sync.OnceValue(func() (forms struct{ units, seconds, hemisphere *regexp.Regexp }) {
	forms.units = regexp.MustCompile(`(?i)(\d) ?(?:degrees?|deg|minutes?|min|seconds?|sec|d|m)\.?`)
	// An s is for seconds if it follows a third number, and is in the case of the m before it.
	forms.seconds = regexp.MustCompile(`(\d ?m ?[\d.]+) ?s($|[^eo])|(\d ?M ?[\d.]+) ?S( ?[NSEW])`)
	forms.hemisphere = regexp.MustCompile(`(?i)(?:(n)orth|(s)outh|(e)ast|(w)est)`)
	return forms
})

// readDegrees takes -76.3, -76,3, 76.3 W, 76°18'00"W, 076-18.0W and 76d 18m 0s West.
// The hemispheres are the letters for positive and negative.
func readDegrees(text, hemispheres string) (d degrees, ok bool) {
	if strings.ContainsFunc(text, func(r rune) bool { return r == ',' || r > '~' }) {
		text = strings.Replace(strings.Replace(strings.Replace(text, ",", ".", 1), "\u2212", "-", 1), "\u2013", "-", 1)
	}
	if v, err := strconv.ParseFloat(text, 64); err == nil {
		if d = (degrees{size: math.Abs(v), plain: true}); text[0] == '-' || text[0] == '+' {
			d.sign = math.Copysign(1, v)
		}
		return d, !strings.ContainsFunc(text, func(r rune) bool { return r > '9' && r != 'e' && r != 'E' }) // NaN, Inf and Go's other literals
	}
	if forms := degreeForms(); strings.ContainsAny(text, "dDmMtT") {
		text = forms.seconds.ReplaceAllString(text, "$1$3 $2$4")
		text = forms.hemisphere.ReplaceAllString(forms.units.ReplaceAllString(text, "$1 "), "$1$2$3$4")
	}
	text = strings.ToUpper(strings.TrimSpace(text))
	for i, mark := range []string{"+", "-", hemispheres[:1], hemispheres[1:]} {
		rest, found := strings.CutPrefix(text, mark)
		if !found && i >= 1 {
			rest, found = strings.CutSuffix(text, mark)
		}
		if sign := float64(1 - i%2*2); found {
			if d.sign == -sign {
				return d, false
			}
			text, d.sign, d.lettered = rest, sign, i >= 2
		}
	}
	if strings.Count(text, ".") == 2 && !strings.ContainsAny(strings.TrimSpace(text), " °:-") { // 41.31.30
		if _, rest, _ := strings.Cut(text, "."); strings.Index(rest, ".") == 3 { // 41.023.045 is a fraction that a spreadsheet took for thousands
			return d, false
		}
		text = strings.ReplaceAll(text, ".", " ")
	}
	parts := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" \u00a0°º˚'′’\"″”:_-", r) })
	for i, part := range parts {
		v, err := strconv.ParseFloat(part, 64)
		if err != nil || strings.Trim(part, "0123456789.") != "" || i > 0 && v >= 60 || i < len(parts)-1 && v != math.Trunc(v) {
			return d, false
		}
		d.size += v / math.Pow(60, float64(i))
	}
	if len(parts) > 1 {
		d.size = rounded(d.size)
	}
	// 41-42 may be a range, and in N-41 the hyphen may be a minus.
	if hyphens := strings.Count(text, "-"); hyphens > 0 && (hyphens >= len(parts) || strings.Contains(text, " -") || text[0] == '-' ||
		len(parts) < 3 && !d.lettered && !strings.Contains(text, ".")) {
		return d, false
	}
	return d, len(parts) >= 1 && len(parts) <= 3
}

// rounded drops the noise that arithmetic leaves, far below a millimetre.
func rounded(degrees float64) float64 { return math.Round(degrees*1e12) / 1e12 }

// unpack reads 4131.5 as 41° 31.5', or with two parts to unpack, 413130 as 41° 31' 30".
func unpack(packed float64, parts int) (degrees float64, ok bool) {
	for range parts {
		part := math.Mod(packed, 100)
		if part >= 60 {
			return 0, false
		}
		degrees, packed = (degrees+part)/60, math.Round((packed-part)/100)
	}
	return rounded(packed + degrees), true
}

// signs is what the plain numbers of a column of coordinates show.
type signs struct {
	negative, positive int
	over180            int     // of the positive ones, up to 360
	mostTo180          float64 // the largest of the others
}

func (s *signs) add(text string) {
	if text == "" {
		return
	}
	switch d, ok := readDegrees(text, "EW"); {
	case !ok || d.lettered || d.size == 0 || d.size > 360:
	case d.sign < 0:
		s.negative++
	case d.size > 180:
		s.positive++
		s.over180++
	default:
		s.positive++
		s.mostTo180 = max(s.mostTo180, d.size)
	}
}

// runTo360 tells longitudes from 0 to 360 from a slip of the hand among others.
// None is negative, and those over 180 are many, or the others come near them.
func (s signs) runTo360() bool {
	return s.negative == 0 && (s.over180*2 > s.positive || s.over180 > 1 && s.over180*10 >= s.positive || s.mostTo180 >= 150)
}
