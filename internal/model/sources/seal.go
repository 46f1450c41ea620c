package sources

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

// A value that only holds its record back becomes the record's own when a write gives it again. Release 0.5.0 does not know the mark
// that says so, and keeps it. So the value and its mark are both stored with their first letter as a JSON escape. They read as
// ever, but no writer can give the value without that showing.

const sealPrefix = `"\u00`

// sealed returns properties in which each value that equals its held mark, and that mark, are spelled so.
func sealed[V any](properties map[string]V) map[string]any {
	spelled := make(map[string]any, len(properties))
	for name, value := range properties {
		spelled[name] = value
	}
	for _, r := range rules {
		if held, _ := spelled[r.heldMark].(string); held != "" && held == spelled[r.name] && held[0] < 0x80 {
			rest, _ := json.Marshal(held[1:]) // strings always encode
			text := json.RawMessage(fmt.Sprintf("%s%02x%s", sealPrefix, held[0], rest[1:]))
			spelled[r.name], spelled[r.heldMark] = text, text
		}
	}
	return spelled
}

// isUnsealed reports whether a record's value has been written since its held mark was.
func (r rule) isUnsealed(properties gjson.Result) bool {
	isSealed := func(name string) bool { return strings.HasPrefix(properties.Get(gjson.Escape(name)).Raw, sealPrefix) }
	return isSealed(r.heldMark) && !isSealed(r.name)
}
