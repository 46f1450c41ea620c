package datafile

import (
	"net/url"

	"github.com/tidwall/gjson"
)

// resolveLinks makes the links and assets of an item absolute, if it came from the web and has no absolute self link to stand for its place.
func (it *item) resolveLinks(page *url.URL) {
	if page == nil {
		return
	}
	self, err := url.Parse(gjson.Get(it.members.get("links").json, `#(rel=="self").href`).Str)
	if err != nil {
		self = new(url.URL)
	}
	for i, m := range it.members {
		if self.IsAbs() || m.name != "links" && m.name != "assets" {
			continue
		}
		var resolved []byte
		from := 0
		for _, link := range gjson.Parse(m.json).ForEach {
			href := link.Get("href")
			ref, err := url.Parse(href.Str)
			if err != nil || href.Str == "" || ref.IsAbs() {
				continue
			}
			base := page
			if m.name == "assets" || link.Get("rel").Str != "self" {
				base = page.ResolveReference(self)
			}
			resolved, from = appendString(append(resolved, m.json[from:href.Index]...), base.ResolveReference(ref).String()), href.Index+len(href.Raw)
		}
		it.members[i].json = string(resolved) + m.json[from:]
	}
}
