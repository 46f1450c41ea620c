package datafile

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/model/record"
)

// mark makes a property searchable, if it holds text that the title and the
// description do not. That depends on its value and its column's alone, and not on its
// part in the layout, so an export imports with the same marks.
func (c *converter) mark(name string, f field) {
	text := f.text
	if strings.HasPrefix(f.json, "[") {
		text = ""
		for _, v := range rawjson.Value(f.json).Members() {
			if text = v.Text(); text != "" {
				break
			}
		}
	} else if text == c.written[0] || hasParagraph(c.written[1], c.paragraphs, text) || text != "" && strings.IndexByte("{[", text[0]) >= 0 && gjson.Valid(text) {
		return
	}
	isCode := c.layout.codes[f.name] && allDigits(text) && !c.layout.times.uses(f.name)
	if text != "" && !c.layout.textNamed && (isCode || !isQuantity(text) && !isTimestamp(text)) && !c.layout.zoneColumns[f.name] && name != placedBy {
		c.marked = append(c.marked, name)
	}
}

// isQuantity holds for 17 and for 1,250.5, but not for a code such as 007 or 12-345.
func isQuantity(text string) bool {
	if text = strings.TrimPrefix(text, "-"); text != "" && text[0] > '9' {
		return false
	}
	return strings.Trim(text, "0123456789.,") == "" && (len(text) < 2 || text[0] != '0' || !allDigits(text[1:2]))
}

// isTimestamp is isDate for text that begins with a digit. It knows the commonest dates by their shape alone.
func isTimestamp(text string) bool {
	if len(text) < len("1/1/2000") || len(text) > 40 || !allDigits(text[:1]) {
		return false
	}
	return len(text) >= 10 && text[4] == '-' && text[7] == '-' && allDigits(text[:4]) && (len(text) == 10 || hasColon(text)) ||
		len(text) <= 10 && strings.Count(text, "/") == 2 && strings.Trim(text, "0123456789/") == "" || isDate(text)
}

// appendParagraphs appends the offsets at which those of a text start.
func appendParagraphs(starts []int, text string) []int {
	for start := 0; ; {
		starts = append(starts, start)
		length := strings.Index(text[start:], "\n\n")
		if length < 0 {
			return starts
		}
		start += length + len("\n\n")
	}
}

// hasParagraph reports whether part is all of text, or stands in it between blank lines.
func hasParagraph(text string, paragraphs []int, part string) bool {
	return slices.ContainsFunc(paragraphs, func(start int) bool {
		rest, ok := strings.CutPrefix(text[start:], part)
		return ok && (rest == "" || strings.HasPrefix(rest, "\n\n"))
	})
}

func (c *converter) appendMarks(b []byte) []byte {
	if len(c.marked) == 0 {
		return b
	}
	slices.Sort(c.marked)
	b = append(appendKey(b, record.TextProperty), '[')
	for _, name := range slices.Compact(c.marked) {
		b = append(appendString(b, name), ',')
	}
	return append(b[:len(b)-1], ']')
}
