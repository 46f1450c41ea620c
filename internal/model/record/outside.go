package record

import (
	"bytes"
	"errors"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/wire"
)

// StoredDatetime is the member of a served record's link to itself that repeats a datetime outside the record's span. That
// tells an import that nobody has edited the one without the other.
const StoredDatetime = "tidewater:stored_datetime"

// appendStoredDatetime appends that member and a comma, if an import would need it: for a span that ends as its own days do.
func appendStoredDatetime(dst, body []byte) []byte {
	if bytes.Contains(body, []byte("999999")) {
		if datetime := OutsideSpan(wire.Lent(body)); datetime.Exists() {
			return appendAll(dst, `"`+StoredDatetime+`":`, datetime.Raw, ",")
		}
	}
	return dst
}

// OutsideSpan returns a Feature's datetime if it lies outside the Feature's span, and otherwise nothing.
func OutsideSpan(feature string) gjson.Result {
	if !strings.Contains(feature, "_datetime") && !strings.Contains(feature, `\u00`) { // a name may be escaped
		return gjson.Result{}
	}
	properties := gjson.Get(feature, "properties")
	timeOf := func(name string) (Time, error) { return ParseTime(properties.Get(name).Str) }
	instant, errInstant := timeOf("datetime")
	start, errStart := timeOf("start_datetime")
	end, errEnd := timeOf("end_datetime")
	if errors.Join(errInstant, errStart, errEnd) != nil || start <= instant && instant <= end {
		return gjson.Result{}
	}
	return properties.Get("datetime")
}
