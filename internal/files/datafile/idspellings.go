package datafile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// A spreadsheet loses most of some ids: it writes a long number as 1.23457E+17, and 3-1 or MARCH1 as 1-Mar.
// Each of these stands for all the ids that are open to one such loss.
const (
	anyLongNumber = "\x00number"
	anyShortDate  = "\x00date"
)

var idForms = sync.OnceValue(func() (forms struct{ parts, scientific, mayBeDate, madeDate, clock *regexp.Regexp }) {
	const month = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`
	forms.parts = regexp.MustCompile(`\d+|[\pL\pM]+`)
	forms.scientific = regexp.MustCompile(`(?i)^\d(?:[.,]\d+)?e\+\d+$`)
	forms.mayBeDate = regexp.MustCompile(`(?i)^(?:\d{1,4}[-/.]\d{1,4}|` + month + `[- ]?\d{1,4})$`)
	forms.madeDate = regexp.MustCompile(`(?i)^(?:\d\d?[-. ]+` + month + `|` + month + `[-. ]\d\d|\d\d?[/.]\d\d?[/.]\d{4})$`)
	forms.clock = regexp.MustCompile(`(?i)^(\d+):(\d\d?)(?::(\d\d?))? ?([ap]m)?$`)
	return forms
})

// OldSpellings returns keys of a stored id. It shares one with newSpellings of any id that it may have been respelled as.
func OldSpellings(id string) []string {
	keys := PlainSpellings(id)
	if len(id) > maxDigits && allDigits(id) { // a spreadsheet keeps the first digits
		keys = append(keys, id[:maxDigits]+strings.Repeat("0", len(id)-maxDigits))
	}
	if len(id) > 11 && allDigits(id) {
		keys = append(keys, anyLongNumber)
	}
	if forms := idForms(); forms.mayBeDate.MatchString(id) && !forms.madeDate.MatchString(id) {
		keys = append(keys, anyShortDate)
	}
	return keys
}

// NewSpellings returns keys of a row's id.
func NewSpellings(id string) []string {
	switch forms := idForms(); {
	case forms.scientific.MatchString(id):
		return append(PlainSpellings(id), anyLongNumber)
	case forms.madeDate.MatchString(id):
		return append(PlainSpellings(id), anyShortDate)
	}
	return PlainSpellings(id)
}

// PlainSpellings writes an id without case, punctuation and leading zeros, and by its value if it is a number, a percentage, a time or a date.
func PlainSpellings(id string) []string {
	parts := idForms().parts.FindAllString(strings.ToLower(id), -1)
	for i, part := range parts {
		parts[i] = cmp.Or(strings.TrimLeft(part, "0"), "0")
	}
	keys := []string{cmp.Or(strings.Join(parts, " "), id)}
	for _, comma := range []string{".", ""} {
		if number, err := strconv.ParseFloat(strings.ReplaceAll(id, ",", comma), 64); err == nil && (len(id) <= maxDigits || !allDigits(id)) {
			keys = append(keys, strconv.FormatFloat(number, 'f', -1, 64))
		}
		if percent, ok := strings.CutSuffix(strings.ReplaceAll(id, ",", comma), "%"); ok {
			if number, err := strconv.ParseFloat(strings.TrimSpace(percent)+"e-2", 64); err == nil {
				keys = append(keys, strconv.FormatFloat(number, 'f', -1, 64))
			}
		}
	}
	if clock := idForms().clock.FindStringSubmatch(id); clock != nil {
		hour, _ := strconv.Atoi(clock[1])
		if clock[4] != "" {
			hour %= 12
		}
		if isPM(clock[4]) {
			hour += 12
		}
		keys = append(keys, fmt.Sprintf("%d:%02s:%02s", hour, clock[2], clock[3]))
	}
	if isTimestamp(id) {
		for _, order := range []dates.Order{dates.DayFirst, dates.MonthFirst} {
			if span, err := (dates.Reader{FirstYear: 1950, Order: func() dates.Order { return order }}).Read(id, ""); err == nil {
				keys = append(keys, span.Start.String())
			}
		}
	}
	return slices.Compact(keys)
}
