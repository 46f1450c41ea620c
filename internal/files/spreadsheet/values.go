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
}

// values gives the numbers of a workbook as text.
type values struct {
	from1904 bool     // the workbook counts days from 1904, not from 1900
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
	v := &values{from1904: b.main.Properties.From1904}
	for _, style := range styles.Cells {
		code, ok := codes[style.ID]
		if !ok {
			code = builtIn(style.ID)
		}
		f := format{kind: kindOf(code, literals)}
		if strings.HasPrefix(code, "00") && strings.Trim(code, `0\-`) == "" {
			f.padding = strings.ReplaceAll(code, `\`, "")
		}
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

// builtIn returns a format of the same kind as one that ECMA-376 defines by id.
func builtIn(id int) string {
	switch {
	case id == 17:
		return "my"
	case id == 22:
		return "dmy h"
	case id == 46:
		return "[h]"
	case id >= 18 && id <= 21, id == 32, id == 33, id == 45, id == 47:
		return "h"
	case id >= 14 && id <= 16, id >= 27 && id <= 36, id >= 50 && id <= 58:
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
	switch f := v.format(style); {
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
		return v.time(x).AppendFormat(dst, "15:04:05.999")
	case x != 0 || v.from1904:
		return append(dst, formatDate(v.time(x), f.kind)...)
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

func (v *values) time(days float64) time.Time {
	epoch := time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)
	if v.from1904 {
		epoch = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	} else if days >= 1 && days < 60 { // Excel counts a 29 February 1900
		days++
	}
	return time.UnixMilli(epoch.UnixMilli() + int64(math.Round(days*msPerDay))).UTC()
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

// appendText appends stored text, in which a character that XML cannot hold is spelt like _x000D_.
func appendText(dst, stored []byte) []byte {
	for {
		before, rest, found := bytes.Cut(stored, []byte("_x"))
		if dst = append(dst, before...); !found {
			return dst
		}
		code, err := strconv.ParseUint(string(rest[:min(len(rest), 4)]), 16, 16)
		if err != nil || len(rest) < 5 || rest[4] != '_' {
			dst, stored = append(dst, "_x"...), rest
		} else {
			dst, stored = utf8.AppendRune(dst, rune(code)), rest[5:]
		}
	}
}
