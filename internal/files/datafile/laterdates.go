package datafile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// lastLikelyEnd is the start of the year 2101.
const lastLikelyEnd record.Time = 4133980800e6

// askAboutEnd is the last look at a file whose records have no end. Whatever its name, a column of times that come after its rows'
// own may be one. Only a name that says when the row itself was written, or when something began, rules that out.
func (t *timeLayout) askAboutEnd(s *sample, o *Options) error {
	if t.start == "" || t.end != "" || o.End == noColumn || t.exported || s.hasMember("stac_version") {
		return nil
	}
	s = s.withLater()
	mayBeEnd := t.mayBeEnd(s)
	candidates := t.unused(s, func(name string) bool {
		isRuledOut := saysStart(name) || slices.ContainsFunc(wordsOf(name), isBookkeeping) || bearsOnAccess(name) || name == o.Changed
		isJudged := name == "end_datetime" && t.stac || o.Time == "" && holdsBareNumbers(s, name) // see findCompanions
		return !isRuledOut && !isJudged && s.mostly(name, mayBeEnd)
	})
	for _, name := range candidates {
		if t.isFollowedBy(s, name) {
			return dates.Question(fmt.Sprintf("is %.80q the end of a record? Give --end %[1]q if it is, or else --end %s", name, noColumn))
		}
	}
	return nil
}

// mayBeEnd returns a test for a value. A number passes only as a year, as a day such as 20190801, or if the start is a number of its length.
func (t *timeLayout) mayBeEnd(s *sample) func(string) bool {
	lengths := map[int]bool{}
	for _, v := range s.values(t.start) {
		if whole, _, _ := strings.Cut(v, "."); allDigits(whole) && len(whole) > len("2019") {
			lengths[len(whole)] = true
		}
	}
	return func(v string) bool {
		whole, _, _ := strings.Cut(v, ".")
		if !isPlainNumber(v) && !allDigits(v) {
			return hasDigit(v) && (isTime(v) || t.starts.Format != "" && !hasColon(v))
		}
		return lengths[len(whole)] || withoutPoint(v) == whole && (len(whole) == 4 || len(whole) == 8) && isTime(whole)
	}
}

// isFollowedBy holds if a column's times are after the record's in some rows, and before it in hardly any.
func (t *timeLayout) isFollowedBy(s *sample, name string) bool {
	return slices.ContainsFunc([]dates.Order{dates.DayFirst, dates.MonthFirst}, func(order dates.Order) bool {
		reader := t.ends.Column
		reader.Order, reader.FirstYear, reader.Survey = func() dates.Order { return order }, cmp.Or(reader.FirstYear, 1950), nil
		if _, isCount := dates.ParseEpoch(s.header(name)); isCount || dates.ZoneIn(s.header(name)) != "" {
			reader = timeColumn{Column: reader}.under(s, t.start, name, "").Column
		}
		earlier, later := 0, 0
		for _, it := range s.items {
			times, err := t.read(it.columns)
			text := it.columns.value(name)
			if err != nil || times.undated || text == "" {
				continue
			}
			span := times.span()
			switch end, err := reader.Read(text, ""); {
			case err == nil && end.Start > lastLikelyEnd && allDigits(withoutPoint(text)):
				earlier++ // it is a number or a code, which speaks against the column as much
			case err == nil && end.Start > span.End:
				later++
			case err == nil && end.End < span.Start:
				earlier++
			}
		}
		return later > earlier*4
	})
}

func (r rowTimes) span() (span record.Span) {
	first, last := r.values[0], r.values[0]
	if r.values[1] != "" && r.values[2] != "" {
		first, last = r.values[1], r.values[2]
	}
	span.Start, _ = record.ParseTime(first) // they have been read as times
	span.End, _ = record.ParseTime(last)
	return span
}
