package importer

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/files/dates"
	"tidewater/internal/model/sources"
)

// possibleEdit refuses an import that may store a row twice: the file has a new row, and lacks a record that may be that row before an edit.
// That is so if either has no id of its own, if the two ids may be spellings of one, or if all else in the two is equal. It returns nil if there is no such pair.
func (p *plan) possibleEdit(ctx context.Context) (why, err error) {
	if len(p.lacking) == 0 || p.shared >= p.rows.summary.Records {
		return nil, nil
	}
	var derived string // the id of such a record that the file lacks
	var spellings seen // to a place in p.lacking, from 1
	defer spellings.close()
	for i, id := range p.lacking {
		if p.mayBeDerived(id) {
			derived = id
			break
		}
		for _, spelling := range oldSpellings(strings.TrimPrefix(id, p.options.IDPrefix)) {
			if _, err := spellings.add(spelling, uint64(i+1), 0); err != nil {
				return nil, err
			}
		}
	}
	var alike map[xxh3.Uint128]string
	if derived == "" {
		if alike, err = p.lackingByContent(ctx); err != nil {
			return nil, err
		}
	}
	refuse := func(r *row, how, id string) {
		why = fmt.Errorf("the row on line %d is new, and may be the record %.60q %s. The file lacks %d of the source's %d records. "+
			"Add --sync to delete those, or --append to keep them beside the new rows", r.line, id, how, len(p.lacking), p.held)
	}
	c, err := p.read(ctx, func(r *row, f *feature) {
		switch {
		case why != nil || f.err != nil || p.stored.has(f.id) || p.renamed[f.id] != "":
		case derived != "" || f.derived:
			refuse(r, "after an edit, since no id tells them apart", cmp.Or(derived, p.lacking[0]))
		default:
			rec := f.parsed()
			if id := alike[p.contentOf(rec)]; id != "" {
				refuse(r, fmt.Sprintf("with its id changed to %.60q, since all else is equal", f.id), id)
			}
			for name, value := range rec.Get("properties").ForEach { // another column may have given the ids before
				if name.Str == p.layout.id || !isOneOf(key(name.Str), idNames) {
					continue
				}
				if at := spellings.get(plainSpellings(value.String())[0]); at > 0 {
					refuse(r, fmt.Sprintf("with its id from %s", cmp.Or(p.layout.id, "id")), p.lacking[at-1])
				}
			}
			for _, spelling := range newSpellings(strings.TrimPrefix(f.id, p.options.IDPrefix)) {
				if at := spellings.get(spelling); at > 0 {
					refuse(r, fmt.Sprintf("with its id respelled as %.60q", f.id), p.lacking[at-1])
				}
			}
		}
	})
	return why, cmp.Or(err, c.ids.close())
}

// contentOf hashes what a record says beside any column of ids.
func (p *plan) contentOf(rec gjson.Result) xxh3.Uint128 {
	return p.layout.meaningWithout(rec, p.layout.order, func(name string) bool { return isOneOf(key(name), idNames) })
}

// lackingByContent returns the ids of the records that the file lacks. Content that several have tells no row apart, and gives "".
func (p *plan) lackingByContent(ctx context.Context) (map[xxh3.Uint128]string, error) {
	ids := map[xxh3.Uint128]string{}
	return ids, p.to.fetch(ctx, client.Selection{Whole: true}, p.lacking, func(part []sources.Listed) {
		for _, held := range part {
			content := p.contentOf(gjson.ParseBytes(held.Record))
			if _, taken := ids[content]; taken {
				held.ID = ""
			}
			ids[content] = held.ID
		}
	})
}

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

// oldSpellings returns keys of a stored id. It shares one with newSpellings of any id that it may have been respelled as.
func oldSpellings(id string) []string {
	keys := plainSpellings(id)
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

func newSpellings(id string) []string {
	switch forms := idForms(); {
	case forms.scientific.MatchString(id):
		return append(plainSpellings(id), anyLongNumber)
	case forms.madeDate.MatchString(id):
		return append(plainSpellings(id), anyShortDate)
	}
	return plainSpellings(id)
}

// plainSpellings writes an id without case, punctuation and leading zeros, and by its value if it is a number, a percentage, a time or a date.
func plainSpellings(id string) []string {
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
