package coverage

import (
	"bytes"
	"encoding/json"

	"github.com/tidwall/gjson"
)

// MissingSize is about what one missing archive adds to a report's JSON.
const MissingSize = 48

// AppendJSON appends what json.Marshal gives, with a list for Missing even if it is nil. Only that list is written
// by hand: an overloaded node mostly sends refusals, and Marshal takes five times as long over 1,000 archives.
func (r *Report) AppendJSON(b []byte) []byte {
	const list = `"missing":[`
	rest := *r
	rest.Missing = []Missing{}
	encoded, _ := json.Marshal(&rest)                    // it holds nothing that cannot be encoded
	at := bytes.Index(encoded, []byte(list)) + len(list) // only the status and numbers come before it
	b = append(b, encoded[:at]...)
	for i, m := range r.Missing {
		if i > 0 {
			b = append(b, ',')
		}
		b = gjson.AppendJSONString(append(b, `{"archive":`...), m.Archive)
		if b = append(append(append(b, `,"reason":"`...), m.Reason...), '"'); m.Stale {
			b = append(b, `,"stale":true`...)
		}
		b = append(b, '}')
	}
	return append(b, encoded[at:]...)
}
