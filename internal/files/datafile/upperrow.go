package datafile

import (
	"bufio"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// Only one row names a table's columns. What stands around it is skipped, unless it would change who sees a record, or its time or place.

var (
	ourName     = regexp.MustCompile(`(?i)tidewater[:_.-]\w+`)
	secondsUnit = regexp.MustCompile(`(?i)\bm\W+s\b`)             // the S of D M S is not south
	digitsUnit  = regexp.MustCompile(`(?i)\bd+m*s*(\.[dms]+)?\b`) // such as dd.dddd
)

// checkAccessAround refuses a name that hides records, if it stands above or under the header and is no column's.
func (t *table) checkAccessAround() error {
	for _, text := range append(slices.Concat(t.unitRows...), t.notes...) {
		for _, name := range ourName.FindAllString(text, -1) {
			if meant := record.AccessMeant(name); meant != "" && !slices.Contains(t.names, meant) {
				return fmt.Errorf("%.80q hides nothing outside the header, which is line %d: put it there as a column's name, or remove it and give --visibility or --embargo-until", name, t.headerLine)
			}
		}
	}
	return nil
}

// upperRow is a line above the header. Its cells may be labels of columns, or only a title with commas.
type upperRow []string

// upperRow returns the one that is so many lines up, or nil.
func (t *table) upperRow(up int) upperRow {
	if len(t.notes) < up {
		return nil
	}
	for r := range (&table{delimiter: t.delimiter}).rows(bufio.NewReader(strings.NewReader(t.notes[len(t.notes)-up]))) {
		if len(r.Cells) > 1 && (filled(r.Cells[1:]) > 0 || strings.HasSuffix(r.Cells[0], ")")) {
			return r.Cells
		}
	}
	return nil
}

// over returns the place of the cell that would reach over a column if it were merged, or -1.
func (u upperRow) over(column int) int {
	at := min(column, len(u)-1)
	for at >= 0 && u[at] == "" {
		at--
	}
	return at
}

// mayBeTitle holds if the row has no gap, and stops short of a column.
func (u upperRow) mayBeTitle(column int) bool {
	at := u.over(column)
	return at < column && filled(u) == at+1
}

// checkUpperRow refuses a header of two rows, if the upper tells times apart.
func (t *table) checkUpperRow(s *sample, o *Options) error {
	upper := t.upperRow(1)
	for i := range t.header {
		if at := upper.over(i); at >= 0 && o.Time == "" && o.End == "" && o.EndTimeOfDay == "" && t.isOtherTime(upper, s, i) {
			return t.twoRows(upper[at], i)
		}
	}
	return nil
}

func (t *table) twoRows(label string, column int) error {
	return fmt.Errorf("the header seems to have two rows, with %.60q above %.60q. Give each column its whole name on line %d, and remove the line above; "+
		"if that is a title, put a blank line under it", label, t.header[column], t.headerLine)
}

// checkLabelsOfPosition refuses a header whose upper rows give a hemisphere or a datum to the columns that were chosen for the position.
func (t *table) checkLabelsOfPosition(s *sample, p *positionLayout) error {
	var columns []int
	for i, name := range t.names {
		if name == p.shape || slices.ContainsFunc(p.axes(), func(a *axis) bool { return a.degrees == name }) {
			columns = append(columns, i)
		}
	}
	settled := map[int]bool{} // a lower row has given the column's hemisphere
	for up := 1; len(columns) > 0; up++ {
		upper := t.upperRow(up)
		for _, i := range columns {
			at := upper.over(i)
			if at < 0 {
				continue
			}
			said := saidOfPosition(upper[at], slices.Contains(columns, at) || namesAxis(t.names[at]))
			if !p.assumeWGS84 && systemForms().other.MatchString(said) {
				return otherSystem("a line above the header", upper[at])
			}
			mayBeTitle := settled[i] || upper.mayBeTitle(i) && !namesAxis(t.names[i])
			if (!mayBeTitle || !isOneOf(strings.ToLower(said), sideWords)) && p.isTurnedBy(said, s, t.names[i]) {
				return t.twoRows(upper[at], i)
			}
			settled[i] = settled[i] || at == i && p.isNorthOrEast(said, t.names[i])
		}
		if !upper.isOfUnits(columns) {
			break
		}
	}
	return nil
}

// isOfUnits holds for a row between a position's labels and its names. One such as "Vessel,Tern" is not, and makes titles of those above it.
func (u upperRow) isOfUnits(columns []int) bool {
	units := 0
	for _, i := range columns {
		if i >= len(u) || !suitsPosition(digitsUnit.ReplaceAllString(u[i], " ")) {
			return false
		}
		units += filled(u[i : i+1])
	}
	return u[0] == "" || units > 1
}

func namesAxis(name string) bool {
	return longitude.heading(name).ofAxis || latitude.heading(name).ofAxis
}

const positionLabels = "position positions coordinates coords"

// suitsPosition holds for a text that has only words that suit coordinates.
func suitsPosition(text string) bool {
	known := join(" ", positionLabels, "location", partWords, systemWords, coordinateWords, longitude.words, latitude.words)
	rest, _ := beyondWGS84(systemForms().other.ReplaceAllString(text, " "), known)
	return len(rest) == 0
}

// saidOfPosition returns a label, or else its brackets, if that suits coordinates.
// The label must stand right above one, or be like "Position (NAD27)".
func saidOfPosition(label string, isAbove bool) string {
	label = secondsUnit.ReplaceAllString(label, "")
	_, brackets, _ := strings.Cut(label, "(")
	switch named := hasWord(label, positionLabels) && brackets != ""; {
	case (named || isAbove) && suitsPosition(label):
		return label
	case named && isAbove && suitsPosition(brackets):
		return brackets
	}
	return ""
}

// isNorthOrEast holds if a label gives that hemisphere alone to a column of longitudes or of latitudes.
func (p *positionLayout) isNorthOrEast(label, name string) bool {
	return slices.ContainsFunc([]axis{p.lon, p.lat}, func(a axis) bool {
		has := func(sign float64) bool {
			return slices.ContainsFunc(wordsOf(label), func(word string) bool { return a.hemisphere(word) == sign })
		}
		return a.degrees == name && has(1) && !has(-1)
	})
}

// isTurnedBy holds if a label makes the degrees in one of the position's columns west or south, and nothing else does.
// Above a shape, a pair or a box, a bare "West" is rather a title or a side.
func (p *positionLayout) isTurnedBy(label string, s *sample, name string) bool {
	return slices.ContainsFunc([]axisKind{longitude, latitude}, func(k axisKind) bool {
		isAxis := slices.ContainsFunc(p.axes(), func(a *axis) bool { return a.degrees == name && a.axisKind == k })
		isPlain := name == p.lon.degrees || name == p.lat.degrees || k.heading(name).ofAxis
		if !isAxis && (name != p.shape || p.assumeWGS84) || !isPlain && !hasWord(label, positionLabels+" degrees") {
			return false
		}
		isUnsigned := func(v string) bool {
			if name == p.pair {
				first, second := cutPair(v)
				if v = second; p.latFirst == (k == latitude) {
					v = first
				}
			}
			return !strings.ContainsAny(v, "-−") && (name == p.shape && v != "" || startsAsNumber(v) && !strings.ContainsAny(v, "NSEW"))
		}
		byLabel, _, _ := k.isReversed(s, name, label, false)
		already, _, _ := k.isReversed(s, name, s.header(name), false)
		return byLabel && !already && s.share(name, isUnsigned) > 0.5
	})
}

// isOtherTime holds if only its label tells a column of times from another: as an end, or as the second of one name.
func (t *table) isOtherTime(upper upperRow, s *sample, column int) bool {
	at := upper.over(column)
	if !isOneOf(key(t.header[column]), timeNames) || upper.mayBeTitle(column) {
		return false
	}
	if slices.Index(t.header, t.header[column]) < at && !startsAsNumber(upper[at]) {
		return true
	}
	isEnd := hasWord(upper[at], endWords) && !slices.ContainsFunc(wordsOf(upper[at]), func(word string) bool { return !isOneOf(word, endWords+" date time") })
	return isEnd && slices.ContainsFunc(t.names, func(other string) bool {
		return upper.over(slices.Index(t.names, other)) != at && (isOneOf(key(other), timeNames) || s.share(other, isDate) > 0.5)
	})
}
