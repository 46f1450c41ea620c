package datafile

import (
	"fmt"
	"slices"
	"strings"
)

// labelWords begin a line of a title such as "Exported,2024-01-05".
const labelWords = "date time start end from to period exported export created generated printed updated modified downloaded " +
	"saved report run last version title name station site"

// findStrays makes bad rows of the lines above the header that could be records. The readings are
// the first rows of the file under each delimiter, since such lines may be of a table that has another.
func (t *table) findStrays(readings [][]Row) {
	own := readings[strings.IndexByte(delimiters, t.delimiter)]
	t.data = usualPattern(slices.DeleteFunc(slices.Clone(own), func(r Row) bool { return r.Line <= t.headerLine || t.isUnits(r.Cells) }), t.most)
	for i, rows := range readings {
		var header []string // of a table above this one
		for _, r := range rows {
			if r.LastLine >= t.headerLine {
				break
			}
			if isHeaderOfRecords(r.Cells) {
				header = r.Cells
				continue
			}
			like := t.data
			if delimiters[i] != t.delimiter {
				like = nil
			}
			if couldBeRecord(r.Cells, header, like) && !slices.ContainsFunc(t.strays, func(listed Row) bool { return listed.Line == r.Line }) {
				r.err = fmt.Errorf("it looks like a record, but lies above the header on line %d; move it below, or to a file of its own, or remove it", t.headerLine)
				t.strays = append(t.strays, r)
			}
		}
	}
	slices.SortFunc(t.strays, func(a, b Row) int { return a.Line - b.Line })
}

// couldBeRecord holds for a line that is like the table's rows of data, that fills the columns of a header above it,
// or that has a date and two numbers. It does not for a title, or for labels with their values.
func couldBeRecord(cells, header []string, data pattern) bool {
	p := patternOf(cells)
	if p.filled() < 2 || strings.HasSuffix(cells[0], ":") {
		return false
	}
	if first := wordsOf(cells[0]); p.filled() == 2 && len(first) > 0 && isOneOf(first[0], labelWords) && !strings.ContainsAny(cells[0], "0123456789") {
		return false
	}
	same, differing := p.compare(data)
	switch {
	case len(cells) == len(header) && p.filled()*2 > filled(header):
	case p.filled() == 2 && data.filled() > 2 && strings.Contains(cells[0], " "): // a title with its date
		return false
	case p.filled()*2 >= data.filled() && p.resembles(data):
	case len(cells) == len(data) && p.filled() > 3 && p.filled()*2 > data.filled() && slices.Contains(same, numberCell): // whatever its other cells hold; three may be a label, its value and a unit
	case len(data) >= 3 && differing == 0 && len(same) == data.filled() && len(same) > 0: // in a table of nothing but text
	case p.count(dateCell) > 0 && p.count(numberCell) >= 2:
	default:
		return false
	}
	return true
}

// isHeaderOfRecords holds for a line of names alone, with one for a time or an id and another usual one.
func isHeaderOfRecords(cells []string) bool {
	return new(Options).knownNames(cells, nil) >= 2 && !slices.ContainsFunc(cells, startsAsNumber) &&
		slices.ContainsFunc(cells, func(cell string) bool { return isOneOf(key(cell), idNames+" "+timeNames+" year") })
}

func startsAsNumber(cell string) bool {
	cell = strings.TrimPrefix(cell, "-")
	return cell != "" && allDigits(cell[:1])
}

// isOtherHeader holds for a line that names columns otherwise than the header, as where files were joined or a logger gained a sensor.
func (t *table) isOtherHeader(cells []string) bool {
	if t.names == nil || slices.ContainsFunc(cells, func(cell string) bool { return startsAsNumber(cell) && !slices.Contains(t.header, cell) }) {
		return false
	}
	known := new(Options).knownNames(cells, nil)
	return known >= 3 && isHeaderOfRecords(cells) || known > 0 && sharesNames(t.header, cells)
}

// sharesNames holds if most of the names of the narrower of two headers are in the other.
func sharesNames(a, b []string) bool {
	names, shared := map[string]bool{}, 0
	for _, name := range a {
		names[key(name)] = true
	}
	for _, name := range b {
		if k := key(name); k != "" && names[k] {
			shared, names[k] = shared+1, false
		}
	}
	return shared >= 2 && shared*2 > min(filled(a), filled(b))
}
