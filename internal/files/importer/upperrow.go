package importer

import (
	"bufio"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// Only one row names a table's columns. What stands around it is skipped, unless it would change who sees a record, or its time or place.

var ourName = regexp.MustCompile(`(?i)tidewater[:_.-]\w+`)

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

// upperRow returns the cells of the line right above the header, unless that is a title or has numbers.
func (t *table) upperRow() []string {
	if len(t.notes) == 0 {
		return nil
	}
	for r := range (&table{delimiter: t.delimiter}).rows(bufio.NewReader(strings.NewReader(t.notes[len(t.notes)-1]))) {
		if len(r.cells) > 1 && filled(r.cells[1:]) > 0 && !slices.ContainsFunc(r.cells, startsAsNumber) {
			return r.cells
		}
	}
	return nil
}

// checkUpperRow refuses a header of two rows, if the upper gives a hemisphere or tells times apart. A merged cell reaches to the next.
func (t *table) checkUpperRow(s *sample, o *Options) error {
	upper, label := t.upperRow(), ""
	says := func(words string) bool {
		return hasWord(label, words) && !slices.ContainsFunc(wordsOf(label), func(word string) bool {
			return !isOneOf(word, words+" deg degrees decimal lon long longitude lat latitude date time")
		})
	}
	isUnsigned := func(v string) bool { return startsAsNumber(v) && !strings.ContainsAny(v, "-−NSEW") }
	for i, cell := range t.header {
		if i < len(upper) {
			label = cmp.Or(upper[i], label)
		}
		name := t.names[i]
		turns := longitude.heading(name).ofAxis && says("west w") && !hasWord(name, "west w") || latitude.heading(name).ofAxis && says("south s") && !hasWord(name, "south s")
		isOtherTime := o.Time == "" && o.End == "" && o.EndTimeOfDay == "" && isOneOf(key(cell), timeNames) && (says(endWords) || slices.Index(t.header, cell) < i)
		if label != "" && (turns && s.share(name, isUnsigned) > 0.5 || isOtherTime) {
			return fmt.Errorf("the header seems to have two rows, with %.60q above %.60q. Give each column its whole name on line %d, and remove the line above", label, cell, t.headerLine)
		}
	}
	return nil
}
