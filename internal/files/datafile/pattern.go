package datafile

import (
	"slices"
	"strings"

	"tidewater/internal/files/dates"
	"tidewater/internal/files/spreadsheet"
)

// cellKind is what a cell holds, as far as its own text shows.
type cellKind uint8

const (
	blankCell cellKind = iota
	textCell
	numberCell
	dateCell // in any form that a column of times takes, other than a number
)

func kindOf(cell string) cellKind {
	switch {
	case spreadsheet.Missing(cell) || cell == "-":
		return blankCell
	case !strings.ContainsAny(cell, "0123456789"):
		return textCell
	case isQuantity(cell) && !isDate(cell):
		return numberCell
	}
	if _, err := (dates.Column{}).Read(cell, ""); len(cell) > len("1920") && (err == nil || isQuestion(err)) {
		return dateCell
	}
	return textCell
}

// pattern is the kind of each cell of a row. Rows of data resemble one another in it, and titles, headers and units do not.
type pattern []cellKind

func patternOf(cells []string) pattern {
	p := make(pattern, len(cells))
	for i, cell := range cells {
		p[i] = kindOf(cell)
	}
	return p
}

// patternRows is how many rows show what a table's columns hold.
const patternRows = 20

// usualPattern gives each column the commonest kind that it has in the first of these rows. It is blank only if all its cells are.
func usualPattern(rows []Row, width int) pattern {
	counts := make([][dateCell + 1]int, width)
	for _, r := range rows[:min(len(rows), patternRows)] {
		for i, cell := range r.Cells[:min(len(r.Cells), width)] {
			counts[i][kindOf(cell)]++
		}
	}
	p := make(pattern, width)
	for i, count := range counts {
		count[blankCell] = 0
		for kind := textCell; kind <= dateCell; kind++ {
			if count[kind] > 0 && count[kind] >= count[p[i]] {
				p[i] = kind
			}
		}
	}
	return p
}

func (p pattern) count(kind cellKind) (n int) {
	for _, k := range p {
		if k == kind {
			n++
		}
	}
	return n
}

func (p pattern) filled() int { return len(p) - p.count(blankCell) }

// compare returns the kinds of the cells that two patterns have in common, and how many differ. Blank cells count for neither.
func (p pattern) compare(other pattern) (same pattern, differing int) {
	for i, kind := range p[:min(len(p), len(other))] {
		switch {
		case kind == blankCell || other[i] == blankCell:
		case kind == other[i]:
			same = append(same, kind)
		case kind == textCell || other[i] == textCell: // a year is a number, and may stand among dates
			differing++
		}
	}
	return same, differing
}

// resembles holds for two rows with a date in the same column, or with a number there and no cell of another kind.
func (p pattern) resembles(other pattern) bool {
	same, differing := p.compare(other)
	return slices.Contains(same, dateCell) || differing == 0 && slices.Contains(same, numberCell)
}
