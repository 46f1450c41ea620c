package importer

import (
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"
)

// maxDigits is what every JSON reader keeps of a number.
const maxDigits = 15

// isPlainNumber leaves out what is likelier a code than a quantity: 007, 1E5, or many digits.
func isPlainNumber(text string) bool {
	whole, fraction, hasPoint := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	return allDigits(whole) && len(whole) <= maxDigits && (whole[0] != '0' || len(whole) == 1) && (!hasPoint || allDigits(fraction))
}

// withPlainStart writes a typographer's minus as a hyphen, and the zero that some programs leave out of .5.
func withPlainStart(number string) string {
	if rest, ok := strings.CutPrefix(number, "−"); ok {
		number = "-" + rest
	}
	if strings.HasPrefix(strings.TrimPrefix(number, "-"), ".") {
		return strings.Replace(number, ".", "0.", 1)
	}
	return number
}

// isScientific holds for 1e-05 and 2.5E+16, as programs write quantities, but not for a code such as 3E-4.
func isScientific(text string) bool {
	at := strings.IndexAny(text, "eE")
	if at < 1 || len(text) < at+3 || len(text) > at+4 || text[at+1] != '-' && text[at+1] != '+' {
		return false
	}
	return isPlainNumber(text[:at]) && allDigits(text[at+2:]) && (text[at] == 'e' || len(text) == at+4)
}

func allDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// appendKey begins a member that is not the first of its object.
func appendKey(b []byte, name string) []byte { return append(appendString(append(b, ','), name), ':') }

// appendString takes valid UTF-8. Unlike encoding/json, it allocates nothing and leaves <, > and & readable.
func appendString(b []byte, text string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	from := 0
	for i := range len(text) {
		c := text[i]
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		b, from = append(b, text[from:i]...), i+1
		if short := strings.IndexByte("\"\\\n\r\t", c); short >= 0 {
			b = append(b, '\\', `"\nrt`[short])
		} else {
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(append(b, text[from:]...), '"')
}

// withoutNulls leaves out the null members of an object. A table of Items, such as stac-geoparquet, has one for each asset that only other Items have.
func withoutNulls(value string) string {
	if !strings.HasPrefix(value, "{") || !strings.Contains(value, "null") {
		return value
	}
	var members []string
	for name, member := range gjson.Parse(value).ForEach {
		if member.Type != gjson.Null {
			members = append(members, name.Raw+":"+member.Raw)
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}

// appendJSON keeps a valid value on one line.
func appendJSON(b []byte, value string) []byte {
	at := len(b)
	b = append(b, value...)
	if strings.Contains(value, "\n") || strings.Contains(value, "\r") {
		return b[:at+len(pretty.UglyInPlace(b[at:]))]
	}
	return b
}
