package api

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/replication/witness"
)

func TestTransactions(t *testing.T) {
	f := start(t)
	created := f.call(201, "POST"+items, feature(1))
	if created.header.Get(writeHeader) != "1.1.a0000" {
		t.Errorf("no acknowledgement in %v", created.header)
	}
	f.want(f.call(200, "GET "+created.header.Get("Location"), ""), "id", `"r1"`, "collection", `"a0000"`, "bbox", "[1,0,1,0]")
	f.call(409, "POST"+items, feature(1))
	f.call(404, "PUT"+items+"/r2", feature(2))
	f.call(400, "PUT"+items+"/r1", feature(2))
	f.want(f.call(200, "PUT"+items+"/r1", strings.Replace(feature(2), `"id":"r2",`, "", 1)), "id", `"r1"`, "bbox", "[2,0,2,0]")

	f.call(200, "PATCH"+items+"/r1", `{"properties":{"title":null,"depth":1.50}}`)
	f.call(200, "PATCH"+items+"/r1", `{"geometry":{"type":"LineString","coordinates":[[1,1],[2,2]]}}`)
	f.want(f.call(200, "PATCH"+items+"/r1", `{"geometry":{"type":"Point","coordinates":[7,7]}}`),
		"bbox", "[7,7,7,7]", "properties.title", "", "properties.depth", "1.50", "properties.instruments", `["Tool0"]`)
	f.call(400, "PATCH"+items+"/r1", `{"properties":{"datetime":null}}`)

	f.call(204, "DELETE"+items+"/r1", "")
	f.call(404, "DELETE"+items+"/r1", "")
	f.call(404, "GET"+items+"/r1", "")
	if len(f.last.After) != 1 {
		t.Error("a record was called absent without asking its node")
	}
	f.want(f.call(201, "POST"+items, `{"type":"FeatureCollection","features":[`+feature(3)+","+feature(4)+`]}`), "written", "2")
	f.call(400, "POST"+items, `{"type":"FeatureCollection","features":{"a":`+feature(5)+`}}`)
}

func TestARecordOfAnotherArchiveDoesNotReplaceItsNamesake(t *testing.T) {
	f := start(t)
	f.call(201, "POST"+items, feature(1))
	for collection, status := range map[string]int{"a0001": 400, "a0000": 200, "naip": 200} {
		member := `{"collection":"` + collection + `"`
		f.call(status, "PUT"+items+"/r1", member+","+feature(1)[1:])
		f.call(status, "PATCH"+items+"/r1", member+"}")
	}
	f.want(f.call(200, "GET"+items+"/r1", ""), "collection", `"a0000"`)
}

func TestAwkwardIDsSurviveURLs(t *testing.T) {
	f := start(t)
	for _, id := range []string{`a/b`, `..`, `.`, `a//../b/`, `50% ?#+&`, `\"é\\`} {
		created := f.call(201, "POST"+items, strings.Replace(feature(1), "r1", id, 1))
		self := created.Get(`links.#(rel=="self").href`).Str
		f.want(f.call(200, "GET "+self, ""), "id", `"`+id+`"`)
		f.call(204, "DELETE "+self, "")
	}
}

func TestBulk(t *testing.T) {
	f := start(t)
	for cause, body := range map[string]string{
		"line 3001:":                   lines(3000) + "{}\n" + lines(3000) + "nonsense",
		"line 3:":                      feature(1) + "\r\n\r\n" + feature(2)[:50],
		"line 2: the record is larger": feature(1) + "\n" + strings.Repeat(" ", 2*record.MaxSize) + feature(2),
		"no records":                   "\n\n",
	} {
		if got := f.call(400, bulk, body).Get("description").Str; !strings.Contains(got, cause) || len(f.records) > 0 {
			t.Errorf("got %q and %d records, want %q and none", got, len(f.records), cause)
		}
	}
	again := strings.Replace(feature(0), "erosion", "later", 1)
	f.want(f.call(200, bulk, byteOrderMark+strings.ReplaceAll(lines(3000), "\n", "\r\n\n")+again), "written", "3001")
	if len(f.records) != 3000 || f.records["r0"].Text != "later n0" {
		t.Errorf("%d records, of which r0 says %q", len(f.records), f.records["r0"].Text)
	}
}

func TestWritesThatAreNotAcknowledged(t *testing.T) {
	f := start(t)
	f.call(401, bulk, feature(1), "Authorization", "Bearer wrong")
	f.call(401, "DELETE"+items+"/r1", "", "Authorization", "")
	f.call(403, "POST /collections/a0001/bulk", feature(1))
	f.call(415, bulk, feature(1), "Content-Encoding", "gzip")
	f.trouble = witness.ErrSealed
	f.call(403, bulk, feature(1))
	f.trouble = errors.New("disk full")
	if f.call(503, bulk, feature(1)).header.Get(writeHeader) != "" {
		t.Error("a failed write has a token")
	}
	f.call(503, "GET"+items+"/r1", "")
}
