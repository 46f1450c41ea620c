package datafile

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/dates"
	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// Feature is a converted row. Its id is apart, since it depends on the rows before.
type Feature struct {
	ID         string
	Derived    bool   // the id is a hash of the row
	Guessed    bool   // the id is from a column that was chosen by its values
	Collection string // where an exported record came from
	servedAs   string // its id there, if it is as a node has served it
	Given      string // the id as the row has it, with the prefix, unless it is derived
	Rest       []byte // the JSON after the id
	undated    bool
	unplaced   bool
	// placed says that its footprint is that of a place which it names. Otherwise unknownPlace may be that name.
	placed       bool
	unknownPlace string
	// Wish is the row's own values that hide it, and exported says that it was exported from the source that it is loaded into.
	Wish     sources.Access
	exported bool
	// salvaged has, for a row that cannot be read, its wish by each id that it may have, less the prefix.
	salvaged Wishes
	// outsideBox is set if it is as a node has served it, but its bbox does not hold its geometry.
	outsideBox bool
	Err        error
}

func appendRecord(dst []byte, id string, rest []byte) []byte {
	return append(appendString(append(dst, `{"id":`...), id), rest...)
}

// Parsed returns the whole record.
func (f *Feature) Parsed() gjson.Result { return gjson.ParseBytes(appendRecord(nil, f.ID, f.Rest)) }

// converter turns rows into features. Each goroutine has its own.
type converter struct {
	*File
	item    item
	parts   textParts // of the row
	scratch []byte
	checker record.Batch
	// written is the title and the description of the row, and marked the names of its other text.
	written [2]string
	// paragraphs are the offsets at which those of that description start.
	paragraphs []int
	marked     []string
	// lossy has the columns of which the title, the description or the tags hold only the texts.
	lossy []string
	doubt error // about the first of the row's numbers that has two readings
}

func (c *converter) convert(r *Row) (f Feature) {
	if f.Err = c.item.read(r, c.format); f.Err != nil {
		f.salvaged = c.salvage(r)
		return f
	}
	if hasAccess := c.item.settleAccess(c.LoadsInto); r.Cells == nil || c.layout.hasAccess {
		if hasAccess {
			f.Wish = c.item.wish(true)
		}
		f.exported = c.LoadsInto != "" && c.item.columns.get(record.SourceProperty).text == c.LoadsInto
	}
	if c.IsSavedCopy {
		c.item.restore(&f)
	} else if c.takesAsItIs(&c.item) {
		c.item.restore(&f)
		f.servedAs = f.ID
		f.Collection, f.unplaced = c.item.members.get("collection").text, c.item.members.get("geometry").text == ""
	} else if f.Err = c.readID(&f); f.Err == nil && !c.isRefused {
		if f.Err = c.faults[r.Line]; f.Err != nil {
			return f
		}
		c.dropNaN()
		c.item.resolveLinks(c.Fetched.PageAt(r.Line))
		f.Err = cmp.Or(c.item.checkEmbargo(), c.writeRest(&f, r))
	}
	if f.Err != nil || c.isRefused || c.surelyValid(r, &f) {
		return f
	}
	// A node refuses a whole batch for one bad record, so this one is checked by the node's own rules.
	c.scratch = appendRecord(c.scratch[:0], f.ID, f.Rest)
	rec, err := c.checker.Check(c.scratch)
	if f.Err = err; err == nil {
		f.Err, f.outsideBox = property.CheckAccess(rec), f.servedAs != "" && liesOutsideItsBox(rec)
	}
	return f
}

// surelyValid holds for a small record that is made only of cells that were
// checked as they were read. It spares most rows of a table a second parse,
// which would cost as much as all the rest.
func (c *converter) surelyValid(r *Row, f *Feature) bool {
	return r.Cells != nil && !f.placed && !c.layout.exported && !c.layout.hasAccess && c.item.columns.value(c.layout.position.shape) == "" && len(f.Rest) < record.MaxSize/2 &&
		len(f.ID) <= record.MaxIDSize && !strings.ContainsRune(f.ID, utf8.RuneError)
}

func (c *converter) writeRest(f *Feature, r *Row) error {
	it, l := &c.item, &c.layout
	times, err := l.times.read(it.columns)
	if errors.Is(err, dates.ErrRepeated) {
		times, err = l.times.readIn(c.turns()[r.Line], it.columns)
	}
	if err != nil {
		return err
	}
	geometry, geometryFrom, err := l.position.geometry(it)
	if err != nil {
		return err
	}
	if err := l.times.checkZone(it.columns, geometry); err != nil && !times.stand {
		return err
	}
	if geometry == "" && c.footprints != nil {
		if geometry, err = c.place(f); err != nil {
			return err
		}
	}
	f.undated, f.unplaced = times.undated, geometry == ""
	if l.exported {
		it.restoreExported()
	}
	b := append(c.scratch[:0], `,"type":"Feature","geometry":`...)
	if f.unplaced {
		geometry = "null"
	}
	b = appendJSON(b, geometry)
	for _, m := range it.members {
		if m.name == "assets" || m.name == "links" {
			m.json = withoutNulls(m.json)
		}
		if !isOfEveryFeature(m.name) && (m.name != "bbox" || geometryFrom[0] == "") {
			b = appendJSON(appendKey(b, m.name), m.json)
		}
	}
	b = append(c.appendAssets(b), `,"properties":{"datetime":`...)
	if times.values[0] == "" {
		b = append(b, "null"...)
	} else {
		b = appendString(b, times.values[0])
	}
	for i, t := range times.values[1:] {
		if t != "" {
			b = appendString(appendKey(b, stacTimeNames[i+1]), t)
		}
	}
	if f.placed {
		b = appendString(appendKey(b, placedBy), c.options.PlaceColumn)
	}
	c.parts = l.partsOf(it, &c.options)
	c.marked, c.lossy, c.doubt = c.marked[:0], c.lossy[:0], nil
	if b, err = c.appendAllTags(c.appendText(b)); err != nil {
		return err
	}
	c.scratch = append(c.appendMarks(c.appendColumns(b, geometryFrom, times.stand)), "}}"...)
	f.Rest = slices.Clone(c.scratch)
	return c.doubt
}

func (c *converter) appendText(b []byte) []byte {
	l := &c.parts
	title := c.prose(cmp.Or(l.title, "title"), " / ")
	b = appendProse(b, "title", title)
	var text field
	if len(l.text) == 0 {
		text = c.prose("description", "\n")
	}
	for _, name := range l.text {
		switch f := c.prose(name, "\n"); {
		case text.text == "" && (f.text != "" || name == "description"):
			text = f
		case f.text != "" && !hasParagraph(text.text, appendParagraphs(nil, text.text), f.text): // as in an exported table
			text = field{text: text.text + "\n\n" + f.text}
		}
	}
	c.written, c.paragraphs = [2]string{title.text, text.text}, appendParagraphs(c.paragraphs[:0], text.text)
	return appendProse(b, "description", text)
}

func appendProse(b []byte, name string, f field) []byte {
	switch {
	case f.name == name && (strings.HasPrefix(f.json, `"`) || f.json == "null"):
		return append(appendKey(b, name), f.json...)
	case f.text != "":
		return appendString(appendKey(b, name), f.text)
	}
	return b
}

func (c *converter) appendAllTags(b []byte) ([]byte, error) {
	b, err := c.appendTags(b, "keywords", c.parts.keywords)
	if err != nil {
		return b, err
	}
	return c.appendTags(b, "instruments", c.parts.instruments)
}

func (c *converter) appendTags(b []byte, name, column string) ([]byte, error) {
	f := c.item.columns.get(cmp.Or(column, name))
	if f.name == name && isListOfTexts(f.json) {
		return appendJSON(appendKey(b, name), f.json), nil
	}
	tags, err := c.tags(name, f)
	if len(tags) == 0 {
		return b, err
	}
	b = append(appendKey(b, name), '[')
	for _, tag := range tags {
		b = append(appendString(b, tag), ',')
	}
	return append(b[:len(b)-1], ']'), nil
}

// appendColumns keeps every column that the record does not already hold under
// its name or as its geometry. One whose name the record needs becomes source_NAME.
func (c *converter) appendColumns(b []byte, geometryFrom [2]string, timesStand bool) []byte {
	l, isFeature := &c.layout, len(c.item.members) > 0 || c.layout.exported
	for _, f := range c.item.columns {
		name, held := f.name, false
		switch name {
		case "datetime", "start_datetime", "end_datetime":
			held = timesStand || name == l.times.start || name == l.times.end
		case record.TextProperty:
			c.marked = append(c.marked, spreadsheet.SplitList(f.text)...)
			continue
		case "title":
			held = name == cmp.Or(c.parts.title, name)
		case "description":
			held = len(c.parts.text) == 0 || slices.Contains(c.parts.text, name)
		case "keywords":
			held = name == cmp.Or(c.parts.keywords, name)
		case "instruments":
			held = name == cmp.Or(c.parts.instruments, name)
			if held && slices.Contains(c.lossy, name) && !l.textNamed {
				c.marked = append(c.marked, name)
			} else if held {
				c.mark(name, f)
			}
		default:
			if isFeature || name == "" || name != geometryFrom[0] && name != geometryFrom[1] && (name != "id" || l.id != name) {
				b = c.appendProperty(b, name, f)
			}
			continue
		}
		if (!held || slices.Contains(c.lossy, name)) && f.text != "" {
			for name = "source_" + name; c.item.columns.get(name).name != ""; {
				name = "source_" + name
			}
			b = c.appendProperty(b, name, f)
		}
	}
	return b
}

func (c *converter) appendProperty(b []byte, name string, f field) []byte {
	b = appendKey(b, name)
	at := len(b)
	if b = c.appendValue(b, f); (b[at] == '"' || b[at] == '[') && !sources.IsAccess(name) && !c.isUnpacked(f.name) {
		c.mark(name, f)
	}
	return b
}

func (c *converter) appendValue(b []byte, f field) []byte {
	if f.json != "" {
		return appendJSON(b, f.json)
	}
	number, err := c.layout.numberIn(f)
	if c.doubt = cmp.Or(c.doubt, err); number != "" {
		return append(b, number...)
	}
	return appendString(b, f.text)
}
