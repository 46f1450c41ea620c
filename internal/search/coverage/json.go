package coverage

import (
	"encoding/json"
	"strconv"
	"time"

	"github.com/tidwall/gjson"
)

// MissingSize is about what one missing archive adds to a report's JSON.
const MissingSize = 48

// AppendJSON appends what json.Marshal gives, with a list for Missing even if it is nil. All but an explained report is
// written by hand. Marshal takes a hundredth of a busy node's CPU, and five times as long over a refusal's 1,000 archives.
func (r *Report) AppendJSON(b []byte) []byte {
	if r.EligibleArchives != nil || r.OutrankedArchives != nil || r.RuledOut != nil || r.Probes != 0 || r.Verdicts != nil || r.Requests != nil {
		listed := *r
		listed.Missing = append([]Missing{}, r.Missing...)
		encoded, _ := json.Marshal(&listed) // it holds nothing that cannot be encoded
		return append(b, encoded...)
	}
	b = append(append(b, `{"status":"`...), r.Status...)
	b = strconv.AppendFloat(append(b, `","ratio":`...), r.Ratio, 'f', -1, 64)
	b = strconv.AppendInt(append(b, `,"members":`...), int64(r.Members), 10)
	b = strconv.AppendInt(append(b, `,"eligible":`...), int64(r.Eligible), 10)
	b = strconv.AppendInt(append(b, `,"asked":`...), int64(r.Asked), 10)
	b = strconv.AppendInt(append(b, `,"answered":`...), int64(r.Answered), 10)
	b = strconv.AppendInt(append(b, `,"outranked":`...), int64(r.Outranked), 10)
	b = append(b, `,"missing":[`...)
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
	b = append(r.AsOf.AppendFormat(append(b, `],"as_of":"`...), time.RFC3339Nano), '"')
	if r.RosterInDoubt {
		b = append(b, `,"roster_in_doubt":true`...)
	}
	if !r.UnconfirmedSince.IsZero() {
		b = append(r.UnconfirmedSince.AppendFormat(append(b, `,"unconfirmed_since":"`...), time.RFC3339Nano), '"')
	}
	return append(b, '}')
}
