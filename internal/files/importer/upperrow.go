package importer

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
	secondsUnit = regexp.MustCompile(`(?i)\bm\W+s\b`) // the S of D M S is not south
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

// upperRow is the line right above the header. Its cells may be labels of columns, or only a title with commas.
type upperRow []string

func (t *table) upperRow() upperRow {
	if len(t.notes) == 0 {
		return nil
	}
	for r := range (&table{delimiter: t.delimiter}).rows(bufio.NewReader(strings.NewReader(t.notes[len(t.notes)-1]))) {
		if len(r.cells) > 1 && (filled(r.cells[1:]) > 0 || strings.HasSuffix(r.cells[0], ")")) {
			return r.cells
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

// checkUpperRow refuses a header of two rows, if the upper gives a hemisphere or a datum, or tells times apart.
func (t *table) checkUpperRow(s *sample, o *Options) error {
	upper := t.upperRow()
	for i, cell := range t.header {
		at := upper.over(i)
		if at < 0 {
			continue
		}
		label, name := upper[at], t.names[i]
		said := saidOfPosition(label, t.names[at])
		if namesAxis(name) && !o.AssumeWGS84 && systemForms().other.MatchString(said) {
			return otherSystem("a line above the header", label)
		}
		if longitude.isTurnedBy(said, s, name) || latitude.isTurnedBy(said, s, name) ||
			o.Time == "" && o.End == "" && o.EndTimeOfDay == "" && t.isOtherTime(upper, s, i) {
			return fmt.Errorf("the header seems to have two rows, with %.60q above %.60q. Give each column its whole name on line %d, and remove the line above; "+
				"if that is a title, put a blank line under it", label, cell, t.headerLine)
		}
	}
	return nil
}

func namesAxis(name string) bool {
	return longitude.heading(name).ofAxis || latitude.heading(name).ofAxis
}

// saidOfPosition returns a label, or else its brackets, if that has only words that suit coordinates.
// The label must stand right above one, or be like "Position (NAD27)".
func saidOfPosition(label, below string) string {
	const places = "position positions coordinates coords"
	suits := func(text string) bool {
		known := join(" ", places, "location", partWords, systemWords, coordinateWords, longitude.words, latitude.words)
		rest, _ := beyondWGS84(systemForms().other.ReplaceAllString(text, " "), known)
		return len(rest) == 0
	}
	label = secondsUnit.ReplaceAllString(label, "")
	_, brackets, _ := strings.Cut(label, "(")
	switch named, isAbove := hasWord(label, places) && brackets != "", namesAxis(below); {
	case (named || isAbove) && suits(label):
		return label
	case named && isAbove && suits(brackets):
		return brackets
	}
	return ""
}

// isTurnedBy holds if a label makes a column's degrees west or south, and nothing else does.
func (k axisKind) isTurnedBy(label string, s *sample, name string) bool {
	if !k.heading(name).ofAxis {
		return false
	}
	byLabel, _, _ := k.isReversed(s, name, label, false)
	already, _, _ := k.isReversed(s, name, s.header(name), false)
	isUnsigned := func(v string) bool { return startsAsNumber(v) && !strings.ContainsAny(v, "-−NSEW") }
	return byLabel && !already && s.share(name, isUnsigned) > 0.5
}

// isOtherTime holds if only its label tells a column of times from another: as an end, or as the second of one name.
func (t *table) isOtherTime(upper upperRow, s *sample, column int) bool {
	at := upper.over(column)
	mayBeTitle := at < column && filled(upper) == at+1 // it has no gap, and stops short of the column
	if !isOneOf(key(t.header[column]), timeNames) || mayBeTitle {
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
