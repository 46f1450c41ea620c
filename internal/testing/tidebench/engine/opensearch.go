package engine

import (
	_ "embed" // for the index's settings
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// openSearchIndex sorts the index in the order of a page, so that a search without a count stops early, and
// indexes no more than the mixes ask for.
//
//go:embed opensearch.json
var openSearchIndex []byte

// openSearch drives single-node clusters: one for each archive, or one for all. Each has an index named
// records, and knows any others as remote clusters.
type openSearch struct {
	corpus   *corpus.Corpus
	archives []string
	clusters int
}

func (o *openSearch) BeforeLoad(archive int) []Request {
	if archive >= o.clusters {
		return nil
	}
	return []Request{{http.MethodPut, "/records", jsonType, openSearchIndex}}
}

// AfterLoad turns refreshing on, which the load does without, and commits what was loaded.
func (o *openSearch) AfterLoad(archive int) []Request {
	if archive >= o.clusters {
		return nil
	}
	return []Request{
		{http.MethodPut, "/records/_settings", jsonType, []byte(`{"refresh_interval":"20s"}`)},
		{Method: http.MethodPost, Path: "/records/_refresh"},
		{Method: http.MethodPost, Path: "/records/_flush"},
	}
}

// Lag allows for a refresh that comes late.
func (*openSearch) Lag() time.Duration { return oracle.Lease * time.Microsecond }

func (o *openSearch) Write(buffer []byte, w mix.Write) Request {
	action := func(dst []byte, name string, key corpus.Key) []byte {
		dst = append(append(append(dst, `{"`...), name...), `":{"_id":"`...)
		dst = o.corpus.Members[key.Archive].AppendID(dst, key.Index)
		if o.clusters < len(o.archives) { // two archives may have the same id
			dst = append(append(dst, '@'), o.archives[key.Archive]...)
		}
		return append(dst, "\"}}\n"...)
	}
	if w.Delete {
		buffer = action(buffer, "delete", w.Versions[0].Key)
	} else {
		buffer = appendLines(buffer, o.corpus, w.Versions, func(dst []byte, r *corpus.Record) []byte {
			dst = o.corpus.AppendJSON(action(dst, "index", r.Key), r)
			return append(append(append(dst[:len(dst)-1], `,"collection":"`...), o.archives[r.Archive]...), `"}`...)
		})
	}
	return Request{http.MethodPost, "/records/_bulk?filter_path=errors,items.*.error", linesType, buffer}
}

func (*openSearch) Acknowledged(_ mix.Write, status int, reply []byte) bool {
	return status == http.StatusOK && gjson.GetBytes(reply, "errors").Type == gjson.False
}

func (o *openSearch) Search(buffer []byte, q *mix.Query) Request {
	path := "/records/_search"
	if o.clusters > 1 {
		path = "/records,*:records/_search?ccs_minimize_roundtrips=true"
	}
	return Request{http.MethodPost, path, jsonType, fmt.Appendf(buffer,
		`{"size":%d,"track_total_hits":%t,"sort":[{"start":"desc"},"collection","id"],"query":{"bool":{"filter":[%s]}}}`,
		q.PageSize(), q.Count, strings.Join(o.filters(q), ","))}
}

func (o *openSearch) filters(q *mix.Query) (all []string) {
	add := func(format string, args ...any) { all = append(all, fmt.Sprintf(format, args...)) }
	if q.Phrase {
		add(`{"match_phrase":{"text":%s}}`, q.Text())
	} else {
		for _, word := range q.Words {
			add(`{"term":{"text":"%s"}}`, word)
		}
	}
	if q.Prefix != "" {
		add(`{"prefix":{"text":%q}}`, q.Prefix)
	}
	if q.Area != nil {
		shape, relation := q.AppendArea(nil), "intersects"
		if q.IsBox {
			shape = fmt.Appendf(nil, `{"type":"envelope","coordinates":[[%s],[%s]]}`, q.Area[3].Append(nil), q.Area[1].Append(nil))
		}
		if q.Within {
			relation = "within"
		}
		add(`{"geo_shape":{"geometry":{"relation":%q,"shape":%s}}}`, relation, shape)
	}
	if q.From != mix.Dawn {
		add(`{"range":{"end":{"gte":"%s"}}}`, corpus.AppendTime(nil, q.From))
	}
	if q.To != mix.Dusk {
		add(`{"range":{"start":{"lte":"%s"}}}`, corpus.AppendTime(nil, q.To))
	}
	if q.Instruments != 0 {
		add(`{"terms":{"properties.instruments":%s}}`, corpus.AppendInstruments(nil, q.Instruments))
	}
	if q.Keyword != 0 {
		add(`{"term":{"properties.keywords":"%s"}}`, q.Keyword)
	}
	switch {
	case q.IDs == nil:
	case o.clusters < len(o.archives):
		add(`{"terms":{"id":%s}}`, q.AppendIDs(nil))
	default:
		add(`{"ids":{"values":%s}}`, q.AppendIDs(nil))
	}
	return all
}

// Glance takes an answer that lacks a shard for an error, as it does not say which archives it covers.
func (o *openSearch) Glance(status int, reply []byte) Glance {
	if status != http.StatusOK {
		return Glance{Reason: gjson.GetBytes(reply, "error.root_cause.0.type").Str}
	}
	if int(gjson.GetBytes(reply, "_shards.successful").Int()) != o.clusters {
		return Glance{Reason: "a shard did not answer"}
	}
	return Glance{Status: oracle.Complete, Eligible: len(o.archives), Asked: len(o.archives)}
}

func (o *openSearch) Read(reply []byte, began int64) (oracle.Answer, error) {
	var features []json.RawMessage
	if err := json.Unmarshal([]byte(gjson.GetBytes(reply, "hits.hits.#._source").Raw), &features); err != nil {
		return oracle.Answer{}, err
	}
	n := len(o.archives)
	return oracle.Answer{
		Items: items(features), Count: gjson.GetBytes(reply, "hits.total.value").Int(), AsOf: began,
		Coverage: oracle.Coverage{Status: oracle.Complete, Ratio: 1, Members: n, Eligible: n, Asked: n, Answered: n},
	}, nil
}
