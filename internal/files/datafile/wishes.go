package datafile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A row's wish to be hidden needs only its id and two cells. It is read from those, whatever else is wrong with the row or its file.

// farEmbargo stands for one that cannot be read, until its cell is mended.
const farEmbargo = "9999-12-31"

// Wishes has the values that hide some rows, by id.
type Wishes map[string]sources.Access

// Add notes the wish of a row, unless it has no id or hides nothing.
func (w *Wishes) Add(id string, wish sources.Access) {
	if id == "" || len(id) > record.MaxIDSize || wish == (sources.Access{}) {
		return
	}
	if *w == nil {
		*w = Wishes{}
	}
	(*w)[id] = (*w)[id].Stricter(wish)
}

// AllWishes returns those of every row, good or bad. It takes a Collector's Renamed and Yields. It is all that Options.Refused may ask of its file.
func (im *File) AllWishes(ctx context.Context, renamed map[string]string, yields func(*Feature) bool) (Wishes, error) {
	if im.isRefused {
		s, err := im.readSample(ctx)
		named := Options{ID: im.options.ID}
		if err != nil || s.resolve(&named) != nil { // no row has an id
			return nil, err
		}
		l := &im.layout
		im.options.ID = named.ID
		if l.id, err = im.chooseID(ctx, s); err != nil {
			return nil, err
		}
		l.idNamed, l.hasAccess = named.ID != "" && l.id != "", true
	}
	c := im.NewCollector("", Output{Writers: 1, Reject: func(BadRow) {}, Progress: im.Scanning()})
	c.Renamed, c.Yields = renamed, yields
	c.Visit = func(_ *Row, f *Feature) {
		if f.Err == nil {
			c.Unloaded.Add(f.ID, f.Wish)
		}
	}
	err := im.Collect(ctx, c, func(context.Context, *Batch) error { return nil })
	return c.Unloaded, cmp.Or(err, c.Close())
}

// noteWishes takes those of a bad row.
func (c *Collector) noteWishes(f *Feature) {
	if c.Unloaded.Add(cmp.Or(c.Renamed[f.ID], f.ID), f.Wish); f.Collection != "" {
		c.Unloaded.Add(f.Collection+":"+f.ID, f.Wish)
	}
	for id, wish := range f.salvaged {
		c.Unloaded.Add(cmp.Or(c.Renamed[c.prefix+id], c.prefix+id), wish)
	}
}

// wish returns the values by which a row hides itself. One that means nothing hides it too, unless it may have moved from another column.
func (it *item) wish(inPlace bool) sources.Access {
	return sources.Wish(func(name string) string {
		text := strings.TrimSpace(it.columns.get(name).text)
		lower := strings.ToLower(text)
		switch {
		case text == "" || isNullWord(text):
			return ""
		case name == record.VisibilityProperty && property.CheckVisibility(name, lower) == nil:
			return lower
		case name == record.VisibilityProperty && inPlace:
			return property.Own.String()
		case name == record.EmbargoProperty && inPlace && lower != sources.NoEmbargo && cmp.Or(property.CheckEmbargo(name, text), it.checkEmbargo()) != nil:
			return farEmbargo
		}
		return text
	})
}

// salvage returns the wishes that a row which cannot be read may have.
func (c *converter) salvage(r *Row) (wishes Wishes) {
	// add takes the ways in which one row could be read.
	add := func(inPlace bool, readings ...item) {
		var wish sources.Access
		for i := range readings {
			readings[i].settleAccess(c.LoadsInto)
			wish = wish.Stricter(readings[i].wish(inPlace))
		}
		for _, it := range readings {
			var f Feature
			if reader := (converter{File: c.File, item: it}); wish != (sources.Access{}) && reader.readID(&f) == nil {
				wishes.Add(f.ID, wish)
			}
		}
	}
	t, isTable := c.format.(*table)
	if !isTable {
		add(true, looseObject(gjson.Parse(r.json)))
		return wishes
	}
	names := t.namesUnder(r.header)
	if !errors.Is(r.err, errJoinedRows) { // whose cells are of several rows
		add(len(r.Cells) == len(names) && r.lines == nil, t.fromBothEnds(names, r.Cells)...)
	}
	for _, line := range r.lines {
		add(false, t.fromBothEnds(names, t.splitUnquoted(strings.ReplaceAll(line, `"`, "")))...)
	}
	return wishes
}

// namesUnder returns the names of a second header as the first spells them, or those of the first.
func (t *table) namesUnder(header []string) []string {
	if header == nil {
		return t.names
	}
	names := slices.Clone(header)
	for i := range names {
		names[i] = strings.TrimPrefix(names[i], "\ufeff")
		if at := slices.IndexFunc(t.names, func(name string) bool { return strings.EqualFold(name, names[i]) }); at >= 0 {
			names[i] = t.names[at]
		}
	}
	return names
}

// fromBothEnds names a row's cells by counting from the first, and from the last. They differ if a delimiter is stray or lost, which never moves the first.
func (t *table) fromBothEnds(names, cells []string) (readings []item) {
	for _, shift := range []int{0, len(cells) - len(names)} {
		var it item
		for i, name := range names {
			if at := i + min(i, 1)*shift; at >= min(i, 1) && at < len(cells) && !spreadsheet.Missing(cells[at]) {
				it.columns = append(it.columns, field{name: name, text: t.unguard(cells[at])})
			}
		}
		readings = append(readings, it)
	}
	return readings
}

// looseObject reads as much as it can of JSON that is not valid.
func looseObject(object gjson.Result) item {
	fieldsOf := func(object gjson.Result) (all fields) {
		for name, value := range object.ForEach {
			if text := cmp.Or(value.Str, value.Raw); value.Type != gjson.Null && value.Raw != `""` && !spreadsheet.Missing(text) {
				all = append(all, field{name: name.Str, text: text})
			}
		}
		return all
	}
	if properties := object.Get("properties"); properties.IsObject() {
		return item{members: fieldsOf(object), columns: fieldsOf(properties)}
	}
	return item{columns: fieldsOf(object)}
}
