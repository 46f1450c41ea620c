package datafile

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/base/wire"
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

// hasExponent holds for a number with any exponent, if a float can hold it.
func hasExponent(text string) bool {
	if text == "" || text[0] > '9' {
		return false
	}
	at := strings.IndexAny(text, "eE")
	if at < 1 || !isPlainNumber(text[:at]) || !allDigits(strings.TrimLeft(text[at+1:], "+-")) {
		return false
	}
	_, err := strconv.ParseFloat(text, 64)
	return err == nil
}

// isScientific holds for 1e-05 and 2.5E7, as programs write quantities, but not for a code such as 3E-4 or 1E5.
func isScientific(text string) bool {
	if !hasExponent(text) {
		return false
	}
	exponent := text[strings.IndexAny(text, "eE"):]
	return strings.Contains(text, ".") || !allDigits(exponent[1:]) && len(exponent) <= len("e-005") && (exponent[0] == 'e' || len(exponent) == len("E-05") || exponent[2] == '0')
}

func allDigits(text string) bool {
	for i := range len(text) {
		if text[i]-'0' > 9 {
			return false
		}
	}
	return text != ""
}

// appendKey begins a member that is not the first of its object.
func appendKey(b []byte, name string) []byte { return append(appendString(append(b, ','), name), ':') }

// appendString takes valid UTF-8. Unlike encoding/json, it allocates nothing and leaves <, > and & readable.
func appendString(b []byte, text string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	for {
		i := rawjson.SkipPlain(wire.Borrowed(text), 0)
		if b = append(b, text[:i]...); i == len(text) {
			return append(b, '"')
		}
		c := text[i]
		text = text[i+1:]
		if short := strings.IndexByte("\"\\\n\r\t", c); short >= 0 {
			b = append(b, '\\', `"\nrt`[short])
		} else {
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
}

// withoutNulls leaves out the assets or the links that are null, or hold only nulls. A table of Items, such as stac-geoparquet, has one for each that only other Items have.
func withoutNulls(value string) string {
	if !isStructure(value) || !strings.Contains(value, "null") {
		return value
	}
	var members []string
	for name, member := range gjson.Parse(value).ForEach {
		if !isAllNull(member) {
			members = append(members, join(":", name.Raw, member.Raw))
		}
	}
	return value[:1] + strings.Join(members, ",") + value[len(value)-1:]
}

func isAllNull(value gjson.Result) bool {
	all := value.Type == gjson.Null
	if value.IsObject() {
		for _, member := range value.ForEach {
			if all = isAllNull(member); !all {
				break
			}
		}
	}
	return all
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
