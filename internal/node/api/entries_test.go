package api

import (
	"net/url"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/model/query"
)

const refused = "refused"

// askBothWays requires the same ids, or a refusal that names the parameter, of a text in a URL and in a body.
func (f *fixture) askBothWays(name, text, want string) {
	f.t.Helper()
	status := 200
	if want == refused {
		status = 400
	}
	for _, r := range []reply{
		f.call(status, "GET /search?"+name+"="+url.QueryEscape(text), ""),
		f.call(status, "POST /search", `{"`+name+`":`+strconv.Quote(text)+`}`),
	} {
		if status == 200 && ids(r) != want || status == 400 && !strings.HasPrefix(r.Get("description").Str, name) {
			f.t.Errorf("%s=%s gives %q %s, want %s", name, text, ids(r), r.Get("description"), want)
		}
	}
}

func TestNoSignOfFreeTextIsDropped(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	for _, minus := range []string{"-", "–", "−"} {
		for _, operand := range []string{"n1", "'n1", "’n1", "`n1", "#n1", "#n1*", "(n1)", `"n1"`} {
			f.askBothWays("q", "erosion "+minus+operand, "r2,r0")
		}
	}
	for _, q := range []string{"erosion - n1", "erosion: n1 ?", "erosion/n1", "erosion n1!", `"n1" & "erosion"`, `+(n1) +"erosion"`} {
		f.askBothWays("q", q, "r1")
	}
	for _, q := range []string{"erosion !n1", "erosion ! n1", "erosion !(n1)", `erosion - "n1"`, "- n1", "n1 | n2", `"n1" / "n2"`, `NOT title:"n1"`, "¬n1", "erosion --n1", "erosion +-n1"} {
		f.askBothWays("q", q, refused)
	}
}

func TestNoEntryOfAListIsDropped(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	f.askBothWays("collections", "nobody, a0000", "r2,r1,r0")
	f.askBothWays("exclude_collections", "nobody, a0000", "")
	f.want(f.call(200, "POST /search", `{"exclude_collections":["nobody"," a0000"]}`), "features", "[]")
	f.call(400, listingOf, `{"all":true,"search":{"exclude_collections":["nobody, a0000"]}}`)
	for _, name := range []string{"ids", "keywords", "instruments"} {
		f.askBothWays(name, " ", "r2,r1,r0")
		f.askBothWays(name, "r1, r2", refused)
		f.call(400, "POST /search", `{"`+name+`":"r1,r2"}`)
		f.call(400, listingOf, `{"search":{"q":"erosion","`+name+`":" "}}`)
		f.want(f.call(200, "POST /search", `{"`+name+`":["r1, r2"]}`), "features", "[]")
	}
}

func TestNoKeyOfAnOrderIsDropped(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	f.askBothWays("sortby", "-datetime,+collection,+id", "r2,r1,r0")
	for _, order := range []string{"-mag,-datetime", "-mag -datetime", "mag desc", "mag:desc", "−mag", "--mag", "-mag,+collection,+id,+depth"} {
		f.askBothWays("sortby", order, refused)
	}
	f.call(200, "GET /search?q=erosion&sortby=-properties.relevance", "")
	if f.last.Page.Order != query.Greatest {
		t.Errorf("a property named relevance gives the order %v", f.last.Page.Order)
	}
	f.call(200, "GET /search?sortby=properties.item+desc", "")
}

func TestNoMemberOfABodyIsDropped(t *testing.T) {
	f := start(t)
	for _, body := range []string{
		`{"sortby":{"field":"mag","order":"desc"}}`, `{"sortby":{"field":"mag","field":"depth"}}`, `{"sortby":{"field":"-mag","direction":"asc"}}`,
		`{"fields":{"excludes":["assets"]}}`, `{"limit":1,"limit":2}`,
		`{"filter":{"op":"=","args":[{"property":"kind"},"Reef"],"nocase":true}}`, `{"filter":{"op":"=","args":[{"property":"a","property":"b"},1]}}`,
	} {
		f.call(400, "POST /search", body)
	}
}
