package engine

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

func open(t *testing.T, name string) (Engine, *corpus.Corpus) {
	t.Helper()
	c, _ := corpus.New(corpus.Spec{Seed: 1, Archives: 2, Records: 1000})
	e, err := For(&testbed.Cluster{Engine: name, Nodes: []testbed.Node{{Archive: "a"}, {Archive: "b"}}}, c, `,"min_coverage":0`)
	if err != nil {
		t.Fatal(err)
	}
	return e, c
}

func TestRequestsAreJSON(t *testing.T) {
	for _, name := range []string{"", "opensearch", "opensearch-index"} {
		e, c := open(t, name)
		for _, recipe := range mix.Names() {
			m, _ := mix.New(c, recipe, 1)
			writer := m.Writer(0, 1)
			for n := range uint64(20) {
				body := append(e.Write(nil, writer.Next(corpus.Present*1e6)).Body, e.Search(nil, m.Query(n)).Body...)
				for line := range bytes.Lines(body) {
					if !json.Valid(line) {
						t.Fatalf("%q engine, %s mix: %s", name, recipe, line)
					}
				}
			}
		}
	}
}

func TestGlanceTakesNoBadReplyForAGoodOne(t *testing.T) {
	for _, test := range []struct {
		engine string
		status int
		reply  string
		want   Glance
	}{
		{"", 200, `{"features":[],"coverage":{"status":"complete","eligible":2,"asked":2}}`, Glance{oracle.Complete, 2, 2, 0, 0, "", nil, nil}},
		{"", 503, `{"coverage":{"status":"refused","eligible":2,"asked":1,"missing":[{"archive":"b","reason":"busy"}]}}`, Glance{oracle.Refused, 2, 1, 0, 0, "busy", []string{"b"}, []string{"busy"}}},
		{"", 200, `{"coverage":{"status":"refused"}}`, Glance{Reason: "the coverage says refused"}},
		{"", 500, `{"coverage":{"status":"complete"}}`, Glance{Reason: "the coverage says complete"}},
		{"", 400, `{"description":"no such parameter"}`, Glance{Reason: "no such parameter"}},
		{"opensearch", 200, `{"_shards":{"successful":2}}`, Glance{oracle.Complete, 2, 2, 0, 0, "", nil, nil}},
		{"opensearch", 200, `{"_shards":{"successful":1}}`, Glance{Reason: "a shard did not answer"}},
		{"opensearch-index", 200, `{"_shards":{"successful":1}}`, Glance{oracle.Complete, 2, 2, 0, 0, "", nil, nil}},
		{"opensearch", 429, `{"error":{"root_cause":[{"type":"rejected"}]}}`, Glance{Reason: "rejected"}},
	} {
		if e, _ := open(t, test.engine); !reflect.DeepEqual(e.Glance(test.status, []byte(test.reply)), test.want) {
			t.Errorf("%d %s: got %+v", test.status, test.reply, e.Glance(test.status, []byte(test.reply)))
		}
	}
}

func TestBothEnginesReadTheSameAnswer(t *testing.T) {
	const feature = `{"id":"r-1","collection":"b"}`
	want := oracle.Answer{
		Items: []oracle.Item{{Archive: "b", ID: "r-1", Feature: []byte(feature)}}, Count: 40, AsOf: 1e6,
		Coverage: oracle.Coverage{Status: oracle.Complete, Ratio: 1, Members: 2, Eligible: 2, Asked: 2, Answered: 2},
	}
	for name, reply := range map[string]string{
		"": `{"features":[` + feature + `],"numberMatched":40,"links":[{"rel":"next"}],"coverage":{"status":"complete","ratio":1,
			"members":2,"eligible":2,"asked":2,"answered":2,"as_of":"1970-01-01T00:00:01Z"}}`,
		"opensearch": `{"hits":{"total":{"value":40},"hits":[{"_source":` + feature + `}]}}`,
	} {
		e, _ := open(t, name)
		if got, err := e.Read([]byte(reply), 1e6); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q engine: got %+v, %v", name, got, err)
		}
	}
}
