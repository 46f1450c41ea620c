package spreadsheet

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"
)

// kind is what a number format shows.
type kind byte

const (
	number   kind = 'n'
	year     kind = 'y'
	month    kind = 'm'
	day      kind = 'd'
	moment   kind = 't' // a date with a time of day
	clock    kind = 'c' // a time of day
	duration kind = 'e' // hours that may pass 24
)

// format is what matters of a number format. A workbook stores a date as a number of days, and only this tells it from
// any other number. Nothing else of a format is applied, since it could hide decimals, centuries and the order of day and month.
type format struct {
	kind kind
	// padding is the zeros and hyphens of a format such as 00000, which marks a code.
	padding string
	// local is set for a built-in format that shows a month, a day or a time of day, by a language that the workbook does not name.
	// It counts as a month's until a cell has another day than the first. first and later say which days its cells have had.
	local, first, later bool
	// sections have what its text says of a value.
	sections []section
}

// values gives the numbers of a workbook as text.
type values struct {
	from1904 bool     // the workbook counts days from 1904, not from 1900
	byCalc   bool     // LibreOffice wrote it
	formats  []format // by style
}

func (b *book) readFormats() (*values, error) {
	type numberFormat struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	var styles struct {
		Custom []numberFormat `xml:"numFmts>numFmt"`
		Cells  []numberFormat `xml:"cellXfs>xf"`
	}
	if part := b.ofType("styles"); part != nil {
		if err := decodePart(part, &styles); err != nil {
			return nil, err
		}
	}
	codes := map[int]string{}
	for _, f := range styles.Custom {
		codes[f.ID] = f.Code
	}
	literals := regexp.MustCompile(`"[^"]*"|[\\_*].|\[[^]]*]|general|am/pm|a/p|;.*`) // these show no part of a date
	v := &values{from1904: b.main.Properties.From1904, byCalc: b.main.Writer.Name == "Calc"}
	for _, style := range styles.Cells {
		code, ok := codes[style.ID]
		if !ok {
			code = builtIn(style.ID)
		}
		f := format{kind: kindOf(code, literals), local: !ok && slices.Contains(localFormats, style.ID)}
		if strings.HasPrefix(code, "00") && strings.Trim(code, `0\-`) == "" {
			f.padding = strings.ReplaceAll(code, `\`, "")
		}
		f.sections = sectionsOf(code, f.kind)
		v.formats = append(v.formats, f)
	}
	return v, nil
}

func (v *values) format(style int) format {
	if style < 0 || style >= len(v.formats) {
		return format{kind: number}
	}
	return v.formats[style]
}

// localFormats are the ids that show a year and a month, or a time of day, in some of the languages of East Asia, and a whole date in others.
var localFormats = []int{27, 34, 35, 36, 50, 52, 55, 56, 57}

// localKind returns the kind of a cell under a local format, and notes its day.
func (v *values) localKind(style int, days float64) kind {
	f := &v.formats[style]
	if days >= 0 && days < 1 {
		return clock
	}
	if v.time(days, day).Day() == 1 {
		f.first = true
	} else {
		f.later = true
	}
	return f.kind
}

// settleMonths makes days of the local formats whose cells have shown that they are. It reports whether any cell was written as a month by mistake.
func (v *values) settleMonths() (mistaken bool) {
	for i := range v.formats {
		if f := &v.formats[i]; f.local && f.later && f.kind == month {
			f.kind, mistaken = day, mistaken || f.first
		}
	}
	return mistaken
}

// builtIn returns a format of the same kind as one that ECMA-376 defines by id.
func builtIn(id int) string {
	switch {
	case id == 17, id == 74, slices.Contains(localFormats, id):
		return "my"
	case id == 22, id == 77:
		return "dmy h"
	case id == 46, id == 79:
		return "[h]"
	case id >= 18 && id <= 21, id == 32, id == 33, id == 45, id == 47, id == 75, id == 76, id == 78, id == 80:
		return "h"
	case id >= 14 && id <= 16, id >= 27 && id <= 36, id >= 50 && id <= 58, id >= 71 && id <= 73, id == 81:
		return "dmy"
	}
	return ""
}

func kindOf(code string, literals *regexp.Regexp) kind {
	code = strings.ToLower(code)
	shown := literals.ReplaceAllString(code, "")
	switch hasTime := strings.ContainsAny(shown, "hs"); {
	case strings.Contains(code, "[h]") || strings.Contains(code, "[hh]") || strings.Contains(code, "[mm]"):
		return duration
	case hasTime && strings.ContainsAny(shown, "dy"):
		return moment
	case hasTime:
		return clock
	case strings.Contains(shown, "d"):
		return day
	case strings.Contains(shown, "m"):
		return month
	case strings.Contains(shown, "y"):
		return year
	}
	return number
}

// appendNumber appends a stored number as the date, time or code that its style makes it, or else to Excel's 15 digits.
func (v *values) appendNumber(dst, stored []byte, style int) []byte {
	x, err := strconv.ParseFloat(string(stored), 64)
	if err != nil {
		return append(dst, stored...)
	}
	const lastDay = 2958465 // 9999-12-31
	f := v.format(style)
	if f.local && math.Abs(x) < lastDay+1 {
		f.kind = v.localKind(style, x)
	}
	switch {
	case f.padding != "" && x >= 0 && x < 1e15 && x == math.Trunc(x):
		return appendPadded(dst, strconv.FormatFloat(x, 'f', 0, 64), f.padding)
	case f.kind == number, math.Abs(x) >= lastDay+1: // such as 20230402 in a column of dates
	case f.kind == duration:
		if x < 0 {
			dst = append(dst, '-')
		}
		ms := int64(math.Round(math.Abs(x) * msPerDay))
		return fmt.Appendf(dst, "%02d:%s", ms/3_600_000, time.UnixMilli(ms).UTC().Format("04:05.999"))
	case f.kind == clock && x >= 0 && x < 1:
		return v.time(x, clock).AppendFormat(dst, "15:04:05.999")
	case x != 0 || v.from1904:
		return append(dst, formatDate(v.time(x, f.kind), f.kind)...)
	}
	const digits = 15
	switch {
	case len(stored) > digits && !bytes.ContainsAny(stored, ".Ee"): // a long whole number, which some program has stored exactly
		return append(dst, stored...)
	case math.Abs(x) >= 1e15:
		return strconv.AppendFloat(dst, x, 'G', digits, 64)
	case len(stored) > digits:
		x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'e', digits-1, 64), 64)
	}
	return strconv.AppendFloat(dst, x, 'f', -1, 64)
}

// appendPadded puts digits in the places of a format's zeros, from the right.
func appendPadded(dst []byte, digits, padding string) []byte {
	code := []byte(padding)
	for i, c := range slices.Backward(code) {
		if c == '0' && digits != "" {
			code[i], digits = digits[len(digits)-1], digits[:len(digits)-1]
		}
	}
	return append(append(dst, digits...), code...)
}

// appendISODate appends a date that is stored as text, as a strict workbook has it.
func (v *values) appendISODate(dst, stored []byte, style int) []byte {
	if t, err := time.Parse("2006-01-02T15:04:05", string(bytes.TrimSuffix(stored, []byte("Z")))); err == nil && v.format(style).kind != number {
		return append(dst, formatDate(t, v.format(style).kind)...)
	}
	return append(dst, stored...)
}

const msPerDay = 86_400_000

func (v *values) time(days float64, k kind) time.Time {
	epoch := time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)
	if v.from1904 {
		epoch = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	} else if days >= 1 && days < 60 && (!v.byCalc || k == clock) { // Excel counts a 29 February 1900. A time of day has no date to mend, and its row's id follows the cell.
		days++
	}
	t := time.UnixMilli(epoch.UnixMilli() + int64(math.Round(days*msPerDay))).UTC()
	if v.byCalc && t.Before(time.Date(1582, 10, 15, 0, 0, 0, 0, time.UTC)) {
		return julian(t)
	}
	return t
}

// julian returns the date as LibreOffice shows it before the Gregorian reform. The calendars part by a day in three centuries of four.
func julian(t time.Time) time.Time {
	behind := func(t time.Time) int { year := t.AddDate(0, -2, 0).Year(); return year/100 - year/400 - 2 }
	return t.AddDate(0, 0, -behind(t.AddDate(0, 0, -behind(t))))
}

// formatDate writes as much of a date as its format shows, and more if the rest is not zero.
func formatDate(t time.Time, k kind) string {
	switch {
	case k == moment || k == clock || t.UnixMilli()%msPerDay != 0:
		return t.Format("2006-01-02 15:04:05.999")
	case k == year && t.YearDay() == 1:
		return t.Format("2006")
	case k == month && t.Day() == 1:
		return t.Format("2006-01")
	}
	return t.Format(time.DateOnly)
}

// appendText appends stored text, in which a character that XML cannot hold is spelt like _x000D_. One beyond U+FFFF may be two such halves.
func appendText(dst, stored []byte) []byte {
	const size = len("_x000D_")
	for {
		at := bytes.Index(stored, []byte("_x"))
		if at < 0 {
			return append(dst, stored...)
		}
		dst, stored = append(dst, stored[:at]...), stored[at:]
		r, ok := escaped(stored)
		if !ok {
			dst, stored = append(dst, "_x"...), stored[len("_x"):]
			continue
		}
		stored = stored[size:]
		if low, ok := escaped(stored); ok && utf16.DecodeRune(r, low) != utf8.RuneError {
			r, stored = utf16.DecodeRune(r, low), stored[size:]
		}
		dst = utf8.AppendRune(dst, r)
	}
}

// escaped reads the _x000D_ with which text begins, if it does.
func escaped(text []byte) (r rune, ok bool) {
	if len(text) < len("_x000D_") || !bytes.HasPrefix(text, []byte("_x")) || text[6] != '_' {
		return 0, false
	}
	code, err := strconv.ParseUint(string(text[2:6]), 16, 16)
	return rune(code), err == nil
}
