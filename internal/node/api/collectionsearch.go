package api

import (
	"cmp"
	"encoding/json"
	"strings"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/model/words"
	"tidewater/internal/node"
)

// collectionTest reads the conditions of a search as a test of collections.
func (p params) collectionTest(t *thesaurus.Thesaurus) (func(node.Member) bool, error) {
	q, _, errQuery := p.query(t)
	archives, errArchives := p.archives()
	if err := cmp.Or(errQuery, errArchives); err != nil {
		return nil, err
	}
	if order := strings.Join(p["sortby"], ","); order != "" && strings.TrimLeft(order, "+ ") != "id" {
		return nil, badRequest("sortby: %.80q is not supported here; collections are listed by +id", order)
	}
	return func(m node.Member) bool { return archives.Has(m.Archive) && q.In(m.Archive).Match(asRecord(m)) }, nil
}

// asRecord returns a record that has what a member's collection shows.
func asRecord(m node.Member) *record.Record {
	r := &record.Record{ID: m.Archive, Span: record.AllTime}
	if hasExtent(m) {
		r.Span = m.Span
	}
	box, _ := shownExtent(m)
	r.Shape, _ = geo.BoxShape(box[0], box[1], box[2], box[3]) // a faulty member's box meets no area
	title, description := headings(m)
	var text []byte
	for _, field := range []string{m.Archive, title, description, m.About.Credit} {
		text = append(words.Append(text, field), '\n')
	}
	r.Text = string(text)
	r.JSON, _ = json.Marshal(object{"properties": object{"title": title, "description": description, "license": cmp.Or(m.About.License, "other")}}) // strings cannot fail
	return r
}
