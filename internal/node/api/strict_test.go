package api

import (
	"fmt"
	"strings"
	"testing"
)

const (
	importing = "POST /collections/a0000/import"
	listingOf = "POST /collections/a0000/list"
	deleting  = "POST /collections/a0000/delete"
)

func sourced(i int, title string) string {
	return strings.Replace(titled(i, title), `"title"`, `"tidewater:source":"log","title"`, 1)
}

func TestAWriteWithAParameterThatWouldBeDroppedChangesNothing(t *testing.T) {
	f := start(t)
	etag := f.call(201, "POST"+items, sourced(1, "kept")).header.Get("ETag")
	changed := sourced(1, "changed")
	for _, query := range []string{"dry_run", "dry_run=", "dry_run=true;replace=true", "dry_run=true%", "dry_run=false&dry_run=true", "dryrun=true"} {
		f.call(400, importing+"?"+query, changed)
	}
	for request, body := range map[string]string{
		bulk: changed, "POST" + items: feature(2), "PUT" + items + "/r1": changed, "PATCH" + items + "/r1": changed, "DELETE" + items + "/r1": "",
		deleting: fmt.Sprintf(`{"records":[{"id":"r1","etag":%q}]}`, etag), listingOf: `{"all":true}`,
	} {
		f.call(400, request+"?dry_run=true", body)
	}
	f.want(f.call(200, importing+"?dry_run=true&dry_run=true&replace=false", changed), "replaced", "1")
	f.wantTitle("kept")
}

func TestABodyThatSaysOneThingTwiceIsRefused(t *testing.T) {
	f := start(t)
	f.call(400, "POST"+items, `{"type":"FeatureCollection","features":[`+feature(1)+`],"features":[`+feature(2)+`]}`)
	f.call(400, "POST"+items, `{"type":"FeatureCollection","features":[`+feature(1)+`]}{"type":"FeatureCollection","features":[`+feature(2)+`]}`)
	for _, body := range []string{`{"source":"log","Source":"","all":true}`, `{"all":true}{"source":"log"}`} {
		f.call(400, listingOf, body)
	}
	for _, body := range []string{`{"records":[{"id":"r1","etag":"x"}],"records":[]}`, `{"records":[{"id":"r1","id":"r2","etag":"x"}]}`} {
		f.call(400, deleting, body)
	}
	if len(f.records) > 0 {
		t.Errorf("%d records were written", len(f.records))
	}
}

func TestADeleteKeepsARecordThatWasWrittenAgainAlike(t *testing.T) {
	f := start(t)
	listed := func() string {
		return `{"records":` + f.call(200, listingOf, `{"all":true}`).Get("records.#.{id,etag,listed}").Raw + "}"
	}
	f.call(200, bulk, lines(4))
	versions := listed()
	f.call(204, "DELETE"+items+"/r0", "")
	f.call(201, "POST"+items, feature(0))
	f.call(200, bulk, feature(1))
	f.call(409, "POST"+items, feature(2))
	for range 2 {
		f.want(f.call(200, deleting, versions), "deleted", "2", "changed", "2")
	}

	// Another process cannot tell, even if the log is as it was: an import may have found the records unchanged.
	versions = listed()
	f.call(200, bulk, feature(1))
	f.pause(f.handler())()
	f.want(f.call(200, deleting, versions), "deleted", "0", "changed", "2")
	versions = listed()
	f.pause(f.handler())()
	f.want(f.call(200, deleting, versions), "deleted", "0", "changed", "2")
	f.want(f.call(200, deleting, listed()), "deleted", "2", "changed", "0")
}

func TestASearchByGETWithABodyIsRefused(t *testing.T) {
	f := start(t)
	for _, path := range []string{"/search", "/aggregate", items} {
		f.call(400, "GET "+strings.TrimSpace(path), `{"q":"erosion"}`)
	}
	f.call(200, "GET /search", "")
}

func TestAListThatLeavesOutEveryArchiveIsRefused(t *testing.T) {
	f := start(t)
	f.call(200, listingOf, `{"all":true,"search":{"exclude_collections":["other"]}}`)
	f.call(400, listingOf, `{"all":true,"search":{"exclude_collections":["all"]}}`)
}
