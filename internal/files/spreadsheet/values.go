package spreadsheet

import (
	"encoding/xml"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"
)

// A workbook stores a date as a number of days, and only the cell's number format tells it from any other number.
// The library gives a cell as it is shown, which rounds numbers and hides centuries and the order of day and month.
// So each format is replaced, in memory, by one that gives the stored number: after a mark and its kind, if it is a date.
const mark = "\ue000"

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

// Ids of number formats. The library leaves a number alone if it does not know the format.
const (
	unknownFormat = 163
	firstFormat   = 1000
)

// values gives the cells of a workbook as text.
type values struct {
	from1904 bool // the workbook counts days from 1904, not from 1900
	// literals matches the parts of a number format that show no part of a date.
	literals *regexp.Regexp
}

// newValues replaces the number formats of a workbook. One that only pads with zeros is kept, since 007 is a code.
func newValues(book *excelize.File) (values, error) {
	properties, err := book.GetWorkbookProps()
	v := values{
		from1904: properties.Date1904 != nil && *properties.Date1904,
		literals: regexp.MustCompile(`"[^"]*"|[\\_*].|\[[^]]*]|general|am/pm|a/p|;.*`),
	}
	styles := book.Styles
	if err != nil || styles.CellXfs == nil {
		return v, err
	}
	codes := map[int]string{}
	if styles.NumFmts != nil {
		for _, f := range styles.NumFmts.NumFmt {
			codes[f.NumFmtID] = f.FormatCode
		}
	}
	ids, list := map[string]int{"": unknownFormat}, "<numFmts>"
	for i, style := range styles.CellXfs.Xf {
		if style.NumFmtID == nil {
			continue
		}
		code, ok := codes[*style.NumFmtID]
		if !ok {
			code = builtIn(*style.NumFmtID)
		}
		if k := v.kindOf(code); k != number {
			code = fmt.Sprintf(`"%s%c"0.0000000000`, mark, k)
		} else if !strings.HasPrefix(code, "00") || strings.Trim(code, `0\-`) != "" {
			code = ""
		}
		if ids[code] == 0 {
			ids[code] = firstFormat + len(ids)
			list += fmt.Sprintf(`<numFmt numFmtId="%d" formatCode='%s'/>`, ids[code], code)
		}
		styles.CellXfs.Xf[i].NumFmtID = new(ids[code])
	}
	styles.NumFmts = nil // its type is private to the library, so only decoding can make one
	return v, xml.Unmarshal([]byte(list+"</numFmts>"), &styles.NumFmts)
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

func (v values) kindOf(code string) kind {
	code = strings.ToLower(code)
	shown := v.literals.ReplaceAllString(code, "")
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

// text turns a marked number into a date or a time, and returns other cells as they are.
func (v values) text(cell string) string {
	sign, marked, ok := strings.Cut(cell, mark)
	if !ok || marked == "" || sign != "" && sign != "-" {
		return withoutExponent(cell)
	}
	days, err := strconv.ParseFloat(sign+marked[1:], 64)
	if err != nil {
		return cell
	}
	const lastDay = 2958465 // 9999-12-31
	k := kind(marked[0])
	switch {
	case math.Abs(days) >= lastDay+1:
		// A number such as 20230402 in a column of dates.
	case k == duration:
		ms := int64(math.Round(math.Abs(days) * msPerDay))
		return fmt.Sprintf("%s%02d:%s", sign, ms/3_600_000, time.UnixMilli(ms).UTC().Format("04:05.999"))
	case k == clock && days >= 0 && days < 1:
		return v.time(days).Format("15:04:05.999")
	case days != 0 || v.from1904:
		return formatDate(v.time(days), k)
	}
	return strconv.FormatFloat(days, 'f', -1, 64)
}

const msPerDay = 86_400_000

func (v values) time(days float64) time.Time {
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

// withoutExponent rewrites a small number as the library spells it, 1.2E-05, which an import would keep as text.
// One without a point is left, since 1E-05 may be the text of a cell.
func withoutExponent(cell string) string {
	if strings.Contains(cell, "E-") && strings.Contains(cell, ".") {
		if x, err := strconv.ParseFloat(cell, 64); err == nil && strconv.FormatFloat(x, 'G', 15, 64) == cell {
			return strconv.FormatFloat(x, 'f', -1, 64)
		}
	}
	return cell
}
