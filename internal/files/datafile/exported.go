package datafile

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/record"
)

func isExportHeader(names []string) bool {
	n := len(spreadsheet.FeatureColumns)
	return len(names) > n && slices.Equal(names[:n], spreadsheet.FeatureColumns)
}

// isSavedHeader holds for a table that the map page has saved.
func isSavedHeader(names []string) bool {
	own := []string{"archive", "id", "longitude", "latitude", "geometry"}
	return len(names) > len(own) && slices.Equal(names[:len(own)], own)
}

func isOurHeader(names []string) bool { return isExportHeader(names) || isSavedHeader(names) }

func (t *table) unguard(cell string) string {
	if t.isOurs {
		return spreadsheet.UnguardAll(cell)
	}
	return spreadsheet.Unguard(cell)
}

// keepSpacesOfNames reads a header of ours again, and takes each quoted name as it stands.
func (t *table) keepSpacesOfNames(head string) {
	c := splitter{delimiter: t.delimiter, untrimmed: true}
	for line := range strings.Lines(head) {
		if c.feed(line); !c.open {
			break
		}
	}
	if isOurHeader(c.cells) && len(c.cells) == len(t.header) {
		t.nameColumns(c.cells)
	}
}

// restoreExported turns the cells of an exported row back into a Feature's
// assets and properties, once its id and its geometry have been read.
func (it *item) restoreExported() {
	properties := it.columns[:0]
	for _, f := range it.columns {
		isText := isOneOf(f.name, "title description keywords instruments")
		if !isText && (spreadsheet.IsTruth(f.text) && f.json == "" || isStructure(f.text) && gjson.Valid(f.text)) {
			f.json = f.text
		}
		switch name, isProperty := spreadsheet.PropertyOf(f.name); {
		case isProperty:
			f.name = name
			properties = append(properties, f)
		case name == "assets" && f.json != "":
			it.members = append(it.members, f)
		case name == "assets":
			properties = append(properties, f)
		}
	}
	it.columns = properties
}

// takesAsItIs holds for a record as a node has served it, in an export or a page, so long as no flag names a column and its times are
// still valid. Each such row shows it by itself, by its link to its own place in its archive, so no other row can change how it is read.
func (im *File) takesAsItIs(it *item) bool {
	links := it.members.get("links").json
	if links == "" || it.members.get("stac_version").text == "" || im.namesColumns {
		return false
	}
	var self string
	var navigation []string
	for _, link := range gjson.Parse(links).ForEach {
		if navigation = append(navigation, link.Get("rel").Str); self == "" {
			self = link.Get("href").Str
		}
		if len(navigation) == len(servedLinks) {
			break
		}
	}
	id := gjson.Parse(it.members.get("id").json).String()
	if !slices.Equal(navigation, servedLinks) || !strings.HasSuffix(self, "/collections/"+it.members.get("collection").text+"/items/"+record.EscapeID(id)) {
		return false
	}
	values, parsed := stacTimes(it.columns)
	for i, name := range stacTimeNames { // GDAL rounds the end of a day to a leap second, which has to be mended
		if values[i] != it.columns.get(name).text {
			return false
		}
	}
	if values[1] == "" || values[2] == "" {
		return values[0] != ""
	}
	// An import gives a day both a datetime and a span, and whoever edits the first in an export may miss the second.
	span, instant := record.Span{Start: parsed[1], End: parsed[2]}, record.Span{Start: parsed[0], End: parsed[0]}
	edited := values[0] != "" && endsAsADay(span) && !span.Overlaps(instant) && gjson.Get(links, "0."+gjson.Escape(spreadsheet.StoredDatetime)).Str != values[0]
	return span.Start <= span.End && !edited
}

// servedLinks begin the links of each record that a node serves.
var servedLinks = []string{"self", "parent", "collection", "root"}

// hasLeftItsBox holds for a point that was moved in an export: its bbox is that of another point. A saved record is taken as it is.
func (it *item) hasLeftItsBox() bool {
	box, geometry := gjson.Parse(it.members.get("bbox").json).Array(), gjson.Parse(it.members.get("geometry").json)
	if geometry.Get("type").Str != "Point" || len(box) < 4 || it.members.get(savedMember).text != "" {
		return false
	}
	isCorner := func(p []gjson.Result) bool { return len(p) >= 2 && p[0].Num == box[0].Num && p[1].Num == box[1].Num }
	return isCorner(box[len(box)/2:]) && !isCorner(geometry.Get("coordinates").Array())
}
