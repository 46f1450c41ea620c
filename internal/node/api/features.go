package api

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// itemOverhead is about what record.AppendItem adds to a body.
const itemOverhead = 640

// reply sends a page. One that is larger than delivery.MaxGathered is made as the client reads it, so it is never held twice.
func (s *search) reply(w http.ResponseWriter, result *planner.Result, buffer *bytes.Buffer) (sent *planner.Result) {
	size := 0
	for _, hit := range result.Hits {
		size += len(hit.Body) + itemOverhead
	}
	buffer.Reset()
	buffer.Grow(min(size, delivery.MaxGathered) + len(result.Coverage.Missing)*coverage.MissingSize + len(s.body.Raw) + 2*len(s.http.URL.RawQuery) + 2*itemOverhead)
	page, rest := s.appendHits(s.appendHead(buffer.AvailableBuffer(), result), result, result.Hits)
	switch {
	case len(result.Hits) > 0 && s.lease.Expired(): // a refusal tells more than hanging up would
		return s.reply(w, result.Withheld(), buffer)
	case result.Coverage.Status == coverage.Refused:
		sendSlowly(w, s.Memory, func() { send(w, refusalStatus(result), geoJSONType, page) })
	case len(page) < largeReply:
		s.sendUnlessExpired(w, result, rest, func() { send(w, http.StatusOK, geoJSONType, page) })
	default:
		s.sendUnlessExpired(w, result, rest, func() {
			compress(w, s.http, s.Memory, func(w http.ResponseWriter, _ *http.Request) { s.stream(w, result, page, rest) })
		})
	}
	return result
}

func (s *search) sendUnlessExpired(w http.ResponseWriter, result *planner.Result, rest []planner.Hit, write func()) {
	sendSlowly(w, s.Memory, func() {
		if len(result.Hits) == 0 { // only records expire
			write()
		} else {
			s.lease.Cover(result.Hits)
			s.lease.Advance(s.ends, len(rest))
			port.SendRecords(w, s.http, s.lease, write)
		}
	})
}

// stream sends the start of a page, and then the hits that it lacks.
func (s *search) stream(w http.ResponseWriter, result *planner.Result, part []byte, rest []planner.Hit) {
	if len(rest) == 0 {
		send(w, http.StatusOK, geoJSONType, part)
		return
	}
	w.Header().Set("Content-Type", geoJSONType)
	for {
		_, err := w.Write(part)
		port.SendSoFar(w, s.http) // so that no buffer keeps bytes of a record for which the lease is no longer renewed
		if err != nil || len(rest) == 0 {
			return
		}
		part, rest = s.appendHits(append(part[:0], ','), result, rest)
		s.lease.Advance(s.ends, len(rest))
	}
}

// appendHead begins a page, up to its first record.
func (s *search) appendHead(b []byte, result *planner.Result) []byte {
	b = s.appendGDALPadding(append(b, `{"type":"FeatureCollection",`...), result)
	switch {
	case result.Coverage.Status == coverage.Refused:
		b = append(appendString(append(b, `"code":"Refused","description":`...), result.Refusal), ',')
	case s.Page.Count:
		b = append(strconv.AppendInt(append(b, `"numberMatched":`...), result.Count, 10), ',')
	}
	b = strconv.AppendInt(append(s.appendWeights(s.appendExpanded(s.appendUnplaced(b, result)), result.Weights), `"numberReturned":`...), int64(len(result.Hits)), 10)
	b = result.Coverage.AppendJSON(append(b, `,"coverage":`...))
	if s.Since != nil {
		b = s.appendChanges(b, result)
	}
	return append(b, `,"features":[`...)
}

// appendWeights gives those by which a page is ranked, if it has any, with all their digits.
func (s *search) appendWeights(b []byte, w query.Weights) []byte {
	if len(w.IDF) == 0 {
		return b
	}
	b = append(b, `"weights":{"words":{`...)
	for i, word := range s.Query.ScoredWords() {
		b = append(strconv.AppendFloat(append(appendString(b, word), ':'), float64(w.IDF[i]), 'g', -1, 64), ',')
	}
	return append(strconv.AppendFloat(append(b[:len(b)-1], `},"mean_length":`...), float64(w.MeanWords), 'g', -1, 64), "},"...)
}

// appendHits splices stored bodies into a page until b holds delivery.MaxGathered, and returns the hits that are left.
// After the last it ends the page. Only fields makes it parse them.
func (s *search) appendHits(b []byte, result *planner.Result, hits []planner.Hit) (_ []byte, rest []planner.Hit) {
	base := baseURL(s.http)
	s.ends = s.ends[:0]
	for i, hit := range hits {
		if i > 0 {
			if len(b) >= delivery.MaxGathered {
				return b, hits[i:]
			}
			b = append(b, ',')
		}
		b = s.appendHit(b, hit, base)
		s.ends = append(s.ends, len(b))
	}
	return s.appendEnd(b, result, base), nil
}

func (s *search) appendEnd(b []byte, result *planner.Result, base string) []byte {
	return append(s.appendLinks(append(b, `],"links":[`...), result, base), "]}"...)
}

// appendPage appends the whole of a page that has no records.
func (s *search) appendPage(b []byte, result *planner.Result) []byte {
	return s.appendEnd(s.appendHead(b, result), result, baseURL(s.http))
}

func (s *search) appendHit(b []byte, hit planner.Hit, base string) []byte {
	start := len(b)
	if s.givesAddress(hit) {
		hit.Body = record.WithThumbnailAddress(hit.Body, hit.Archive, hit.ID, base)
	}
	b = record.AppendItem(b, hit.Body, hit.Archive, hit.ID, base)
	if s.fields != nil {
		b = s.fields.appendRecord(b[:start], gjson.ParseBytes(b[start:]))
	}
	if s.marker != nil {
		b = withSnippet(b[:start], gjson.ParseBytes(b[start:]), s.marker.Of(hit.Body))
	}
	return s.hideIDFromGDAL(s.quoteListsForGDAL(b, start), start)
}

func (s *search) appendLinks(b []byte, result *planner.Result, base string) []byte {
	r := s.http
	b = append(append(append(b, `{"rel":"root","type":"`+jsonType+`","href":"`...), base...), `/"}`...)
	if r.Method != http.MethodPost {
		b = append(appendString(append(b, `,{"rel":"self","type":"`+geoJSONType+`","href":`...), base+r.URL.RequestURI()), '}')
	}
	if archive := r.PathValue("archive"); archive != "" {
		b = append(appendString(append(b, `,{"rel":"collection","type":"`+jsonType+`","href":`...), collectionURL(base, archive)), '}')
	}
	if !result.More || len(result.Hits) == 0 || s.Since != nil {
		return b
	}
	cursor := query.Cursor{
		Order: s.Page.Order, Basis: s.Page.By.Hash() ^ s.synonymsHash(),
		Weights: result.Weights, After: result.Hits[len(result.Hits)-1].Position,
	}.String()
	b = append(b, `,{"rel":"next","type":"`+geoJSONType+`","href":`...)
	if r.Method != http.MethodPost {
		return append(appendString(b, withCursor(r, cursor)), `,"method":"GET"}`...)
	}
	// The body is given whole, since not every client can merge one.
	b = append(appendString(b, withCursor(r, "")), `,"method":"POST","body":{`...)
	for key, value := range s.body.ForEach {
		if key.Str != cursorParam {
			b = append(append(appendKey(b, key), value.Raw...), ',')
		}
	}
	return append(append(append(b, `"`+cursorParam+`":"`...), cursor...), `"}}`...)
}

// withCursor is the URL of r with another cursor, or with none. The other parameters stay as the client spelled them,
// since escaping them anew could make a link too long to follow.
func withCursor(r *http.Request, cursor string) string {
	var pairs []string
	seen := map[[2]string]bool{} // clients add their standing parameters to every link again
	for pair := range strings.SplitSeq(r.URL.RawQuery, "&") {
		name, value, _ := strings.Cut(pair, "=")
		name, _ = url.QueryUnescape(name) // urlParams has checked both
		value, _ = url.QueryUnescape(value)
		if key := [2]string{name, value}; pair != "" && name != cursorParam && !seen[key] {
			pairs, seen[key] = append(pairs, pair), true
		}
	}
	if cursor != "" {
		pairs = append(pairs, cursorParam+"="+url.QueryEscape(cursor))
	}
	if len(pairs) == 0 {
		return baseURL(r) + r.URL.EscapedPath()
	}
	return baseURL(r) + r.URL.EscapedPath() + "?" + strings.Join(pairs, "&")
}

func appendString(b []byte, s string) []byte { return gjson.AppendJSONString(b, s) }
