package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/base/wire"
)

// An edit replaces the bytes from start to end of a JSON text.
type edit struct {
	start, end int
	text       string
}

func replace(v gjson.Result, text string) edit { return edit{v.Index, v.Index + len(v.Raw), text} }

// A flaw is a part of a Feature that makes a standard client fail to read the whole page that
// holds it. A new record with one is refused. In one that is stored, the edit mends it as it is served.
type flaw struct {
	edit
	why string
}

// A finder returns flaws of a valid JSON object, in order and apart.
type finder func(body []byte) []flaw

var finders = [...]finder{memberFlaws, tokenFlaws, smallLetterFlaws} // mending a member may nest it deeper

// Mended returns a stored body as it is served: itself, unless it has flaws.
func Mended(body []byte) []byte {
	for _, find := range finders {
		if flaws := find(body); flaws != nil {
			edits := make([]edit, len(flaws))
			for i, f := range flaws {
				edits[i] = f.edit
			}
			body = edited(body, edits)
		}
	}
	return body
}

func edited(text []byte, edits []edit) (b []byte) {
	done := 0
	for _, e := range edits {
		b, done = append(append(b, text[done:e.start]...), e.text...), e.end
	}
	return append(b, text[done:]...)
}

// tokenFlaws finds what is valid JSON, but that strict readers reject (RFC 7493):
// half of a surrogate pair, a number beyond the range of a float64, and deep nesting.
func tokenFlaws(body []byte) (flaws []flaw) {
	for i, depth := 0, 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == ']' || c == '}':
			depth--
		case (c == '[' || c == '{') && depth < readableNesting:
			depth++
		case c == '[' || c == '{':
			var value json.RawMessage
			_ = json.NewDecoder(bytes.NewReader(body[i:])).Decode(&value) // the body is valid
			text := string(gjson.AppendJSONString(nil, string(value)))
			flaws = append(flaws, flaw{edit{i, i + len(value), text}, fmt.Sprintf("the record nests more than %d deep", readableNesting)})
			i += len(value) - 1
		case c == '"':
			for i = rawjson.SkipPlain(body, i+1); body[i] != '"'; i = rawjson.SkipPlain(body, i+1) {
				if body[i] != '\\' {
					continue
				}
				switch first := escapedRune(body[i:]); {
				case !utf16.IsSurrogate(first):
					i++
				case utf16.DecodeRune(first, escapedRune(body[i+escapeSize:])) != '\ufffd':
					i += 2*escapeSize - 1
				default:
					flaws = append(flaws, flaw{edit{i, i + escapeSize, `\ufffd`}, fmt.Sprintf("%s is half of a surrogate pair", body[i:i+escapeSize])})
					i++
				}
			}
		case '0' <= c && c <= '9':
			start, exponent := i, false
			for ; body[i] != ',' && body[i] != ']' && body[i] != '}' && body[i] > ' '; i++ {
				exponent = exponent || body[i] > '9'
			}
			if number := body[start:i]; (exponent || len(number) > rawjson.MaxDigits) && overflows(number) {
				nearest := strconv.FormatFloat(math.MaxFloat64, 'g', -1, 64)
				flaws = append(flaws, flaw{edit{start, i, nearest}, fmt.Sprintf("the number %.40s is too large for a 64-bit float", number)})
			}
			i--
		}
	}
	return flaws
}

const (
	// readableNesting leaves room for a page round the record, within the 32 levels that GDAL reads.
	readableNesting = 28
	escapeSize      = len(`\u0000`)
)

// escapedRune reads the \u escape that starts the rest of a valid JSON string, or returns zero.
func escapedRune(rest []byte) rune {
	if !bytes.HasPrefix(rest, []byte(`\u`)) {
		return 0
	}
	return rawjson.EscapedUnit(wire.Lent(rest))
}

func overflows(number []byte) bool {
	_, err := strconv.ParseFloat(string(number), 64)
	return err != nil
}

// memberFlaws finds the members that lack the form that STAC clients rely on.
func memberFlaws(body []byte) (flaws []flaw) {
	if !mayHaveMemberFlaws(body) {
		return nil
	}
	for key, value := range gjson.ParseBytes(body).ForEach {
		switch key.Str {
		case "assets":
			for name, asset := range value.ForEach {
				flaws = appendAssetFlaws(flaws, name.Str, asset)
			}
		case "links":
			for _, link := range value.ForEach {
				flaws = appendTargetFlaws(flaws, "a link", link, true)
			}
		case "stac_extensions":
			flaws = appendExtensionFlaws(flaws, value)
		case "properties":
			flaws = appendTimeFlaws(flaws, value)
		}
	}
	return flaws
}

// mayHaveMemberFlaws spares most stored bodies the parsing. An escape could hide any of the other signs.
func mayHaveMemberFlaws(body []byte) bool {
	has := func(text string) bool { return bytes.Contains(body, []byte(text)) }
	return bytes.HasPrefix(body, []byte(fullBody)) || has(`\u`) || has("_extensions") || hasOddTime(body)
}

// hasOddTime reports whether the text has the year 0000 or the second 60 anywhere.
func hasOddTime(body []byte) bool { return hasTime(body, isOddTime[[]byte]) }

// hasTime reports whether such holds for the rest of a text from some place where a time may start.
func hasTime(body []byte, such func([]byte) bool) bool {
	for i := 0; ; i++ {
		// A time has hyphens, which are rare elsewhere. Its first follows the year.
		next := bytes.IndexByte(body[i:], '-')
		if i += next; next < 0 {
			return false
		}
		if start := i - len("2006"); start >= 0 && such(body[start:]) {
			return true
		}
	}
}

func isOddTime[T string | []byte](text T) bool {
	return len(text) > afterSeconds && (string(text[:4]) == "0000" || string(text[16:afterSeconds]) == ":60")
}

func appendExtensionFlaws(flaws []flaw, list gjson.Result) []flaw {
	var kept []string
	entries := list.Array()
	for _, v := range entries {
		if v.Type == gjson.String {
			kept = append(kept, v.Raw)
		}
	}
	if list.Type == gjson.Null || list.IsArray() && len(kept) == len(entries) {
		return flaws
	}
	return append(flaws, flaw{replace(list, "["+strings.Join(kept, ",")+"]"), "stac_extensions must be a list of strings"})
}

// appendTimeFlaws finds the times that RFC 3339 allows and most libraries do not.
func appendTimeFlaws(flaws []flaw, properties gjson.Result) []flaw {
	for key, v := range properties.ForEach {
		if !isTimeName(key.Str) {
			continue
		}
		if t, err := ParseTime(v.Str); err == nil && isOddTime(v.Str) {
			why := fmt.Sprintf("%s: common clients cannot read a leap second or the year 0; write %v for %.50q", key.Str, t, v.Str)
			flaws = append(flaws, flaw{replace(v, `"`+t.String()+`"`), why})
		}
	}
	return flaws
}

func isTimeName(name string) bool {
	return name == "datetime" || name == "start_datetime" || name == "end_datetime"
}

// smallLetterFlaws finds the times with a small t or z, which GDAL reads as none. Capitals mean the same, so a new record may have these.
func smallLetterFlaws(body []byte) (flaws []flaw) {
	if !hasTime(body, hasSmallLetter) && !bytes.Contains(body, []byte(`\u00`)) {
		return nil
	}
	for key, v := range gjson.GetBytes(body, "properties").ForEach {
		if !isTimeName(key.Str) || !strings.ContainsAny(v.Str, "tz") {
			continue
		}
		if _, err := ParseTime(v.Str); err == nil {
			flaws = append(flaws, flaw{edit: replace(v, `"`+strings.ToUpper(v.Str)+`"`)})
		}
	}
	return flaws
}

func hasSmallLetter(text []byte) bool {
	return len(text) > afterSeconds && text[16] == ':' && (text[10] == 't' || bytes.HasPrefix(bytes.TrimLeft(text[afterSeconds:], ".,0123456789"), []byte("z")))
}
