package engine

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

type tidewater struct {
	corpus   *corpus.Corpus
	archives []string
	options  string
}

func (*tidewater) BeforeLoad(int) []Request { return nil }
func (*tidewater) AfterLoad(int) []Request  { return nil }
func (*tidewater) Lag() time.Duration       { return 0 }

func (t *tidewater) Write(buffer []byte, w mix.Write) Request {
	first := w.Versions[0]
	collection := "/collections/" + t.archives[first.Archive]
	if w.Delete {
		return Request{Method: http.MethodDelete, Path: collection + "/items/" + t.corpus.Members[first.Archive].ID(first.Index)}
	}
	return Request{http.MethodPost, collection + "/bulk", linesType, appendLines(buffer, t.corpus, w.Versions, t.corpus.AppendJSON)}
}

// Acknowledged takes the delete of a record that is already gone as done.
func (*tidewater) Acknowledged(w mix.Write, status int, _ []byte) bool {
	return status/100 == 2 || w.Delete && status == http.StatusNotFound
}

func (t *tidewater) Search(buffer []byte, q *mix.Query) Request {
	return Request{http.MethodPost, q.Path(), jsonType, q.AppendJSON(buffer, t.options)}
}

// Glance skips the records unparsed. None of the corpus has a member named coverage.
func (*tidewater) Glance(status int, reply []byte) Glance {
	_, coverage, found := bytes.Cut(reply, []byte(`"coverage":`))
	if !found {
		return Glance{Reason: gjson.GetBytes(reply, "description").Str}
	}
	g := Glance{
		Status:    gjson.GetBytes(coverage, "status").Str,
		Eligible:  int(gjson.GetBytes(coverage, "eligible").Int()),
		Asked:     int(gjson.GetBytes(coverage, "asked").Int()),
		Outranked: int(gjson.GetBytes(coverage, "outranked").Int()),
		Probes:    int(gjson.GetBytes(coverage, "probes").Int()),
	}
	if refused := g.Status == oracle.Refused; refused && status != http.StatusServiceUnavailable || !refused && status != http.StatusOK {
		return Glance{Reason: "the coverage says " + g.Status}
	}
	if g.Status != oracle.Complete {
		for _, missing := range gjson.GetBytes(coverage, "missing").Array() {
			g.Missing, g.Reasons = append(g.Missing, missing.Get("archive").Str), append(g.Reasons, missing.Get("reason").Str)
		}
		if g.Reason = gjson.GetBytes(coverage, "missing.0.reason").Str; g.Reason == "" {
			g.Reason = gjson.GetBytes(reply, "description").Str
		}
	}
	return g
}

func (*tidewater) Read(reply []byte, _ int64) (oracle.Answer, error) {
	type link struct{ Rel string }
	page := struct {
		Features      []json.RawMessage
		NumberMatched int64
		Links         []link
		Weights       *oracle.Weights
		Aggregations  []struct {
			Name            string
			Value, Overflow int64
			Buckets         []struct {
				Key       string
				Frequency int64
			}
		}
		Coverage struct {
			oracle.Coverage
			AsOf time.Time `json:"as_of"`
		}
	}{NumberMatched: -1}
	if err := json.Unmarshal(reply, &page); err != nil {
		return oracle.Answer{}, err
	}
	answer := oracle.Answer{
		Items: items(page.Features), Last: !slices.Contains(page.Links, link{"next"}), Count: page.NumberMatched,
		AsOf: page.Coverage.AsOf.UnixMicro(), Coverage: page.Coverage.Coverage, Weights: page.Weights,
	}
	for _, a := range page.Aggregations {
		if a.Name == "total_count" {
			answer.Count = a.Value
			continue
		}
		answer.Last, answer.Groups = false, map[string]int64{oracle.NoGroup: a.Overflow}
		for _, b := range a.Buckets {
			answer.Groups[b.Key] += b.Frequency
		}
	}
	return answer, nil
}

// NextPage returns the search that follows the next link of Tidewater's reply to q, or nil if it has none.
func NextPage(q *mix.Query, reply []byte) *mix.Query {
	token, features := gjson.GetBytes(reply, `links.#(rel=="next").body.token`).Str, gjson.GetBytes(reply, "features").Array()
	if token == "" || len(features) == 0 {
		return nil
	}
	last := features[len(features)-1]
	start := last.Get("properties.datetime")
	if start.Str == "" {
		start = last.Get("properties.start_datetime")
	}
	return q.NextPage(token, mix.Place{Time: start.Time().Unix(), Archive: last.Get("collection").Str, ID: last.Get("id").Str})
}

func items(features []json.RawMessage) (items []oracle.Item) {
	for _, f := range features {
		items = append(items, oracle.Item{Archive: gjson.GetBytes(f, "collection").Str, ID: gjson.GetBytes(f, "id").Str, Feature: f})
	}
	return items
}
