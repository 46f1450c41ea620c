package datafile

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"tidewater/internal/files/dates"
)

// axis says which columns give a longitude or a latitude, and how to read them.
type axis struct {
	axisKind
	degrees, minutes, seconds, hemispheres string
	saidOfParts                            string // what the headers of the minutes and the seconds add to that of the degrees
	reversed                               bool   // the header says west or south
	signed                                 bool   // it also says that the other hemisphere is negative
	oneSided                               bool   // it names one hemisphere, so that degrees east may run to 360
	doubtful                               string // a column that may give hemispheres, or something else
	mayLackHemisphere                      bool   // the first rows have signs in its place, or no such property
	packed                                 int    // parts after the degrees in one number, as in 4131.5; -1 if they follow the point
	to360                                  func() bool
	signs                                  func() signs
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
	case ok && d.lettered && a.isNMEA(text):
		d.size, ok = unpack(d.size, 1)
	case ok && a.minutes != "":
		if err := a.addMinutes(&d, columns); err != nil {
			return 0, err
		}
	}
	if ok {
		if err := a.applyHemisphere(&d, text, columns); err != nil {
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

// isNMEA holds for 4131.5N and 07040.2W, where the degrees have all their digits and the minutes follow.
func (a *axis) isNMEA(text string) bool {
	whole, _, _ := strings.Cut(strings.Trim(text, "NSEW "), ".")
	return allDigits(whole) && len(whole) == len(fmt.Sprint(a.limit))+2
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

// applyHemisphere applies the hemisphere of a row, or else that of the header.
func (a *axis) applyHemisphere(d *degrees, text string, columns fields) error {
	switch cell := columns.get(a.hemispheres).text; {
	case a.hemispheres != "" && (cell != "" || d.sign == 0 && d.size > 0 && !a.mayLackHemisphere):
		sign := a.signOf(cell)
		if sign == 0 {
			return fmt.Errorf("%s: %.60q is not %c or %c", a.hemispheres, cell, a.letters[0], a.letters[1])
		}
		if d.sign == -sign {
			return fmt.Errorf("%s is %.60q, but %s is %.60q", a.degrees, text, a.hemispheres, cell)
		}
		d.sign = sign
	case d.sign == 0 && d.size > 0 && !a.reversed && a.hemisphere(columns.get(a.doubtful).text) < 0:
		return dates.Question(fmt.Sprintf("is %.60q in %s the hemisphere of %s? If so, name that column %s_hem; if not, give --lon and --lat",
			columns.get(a.doubtful).text, a.doubtful, a.degrees, a.name[:3]))
	case !a.reversed || d.lettered:
	case d.sign >= 0:
		d.sign = -1
	case a.signed:
		d.sign = 1
	case a.signs().positive > 0: // if all are negative, the sign only repeats the header
		return dates.Question(fmt.Sprintf("%s: the header says %c and the column has both signs, so is %.60q %c or %c? Write the letter in each cell, or take it out of the header",
			a.degrees, a.letters[1], text, a.letters[0], a.letters[1]))
	}
	return nil
}
