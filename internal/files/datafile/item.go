package datafile

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/files/spreadsheet"
)

var errNotUTF8 = errors.New("the text is not UTF-8; name the file's encoding, as in --encoding windows-1252")

// field is a cell, or a member of a JSON object.
type field struct {
	name string
	text string // empty if the value is missing
	json string // as written; empty for a cell that does not show its type
}

type fields []field

func (fs fields) get(name string) field {
	if name != "" {
		for _, f := range fs {
			if f.name == name {
				return f
			}
		}
	}
	return field{}
}

// value is the text of a field that cannot hold prose, where more words mean "missing". A dotted name may lead into an object.
func (fs fields) value(name string) string {
	f := fs.get(name)
	if f.name == "" && strings.Contains(name, ".") {
		f = fs.nested(name)
	}
	if text := f.text; text != "None" && text != "-" && !isNotANumber(text) {
		return text
	}
	return ""
}

// item is a row of any format, as named values.
type item struct {
	columns fields // cells, the properties of a Feature, or the members of another object
	members fields // of a Feature, other than its type and properties
	scanner *rawjson.Scanner
	// goodSystem is the last coordinate system that an earlier row named, and that passed. Judging one is slow.
	goodSystem string
}

// read fills the item again from a row.
func (it *item) read(r *Row, f format) error {
	it.columns, it.members = it.columns[:0], it.members[:0]
	if r.err != nil {
		return r.err
	}
	if t, ok := f.(*table); ok {
		for i, cell := range r.Cells {
			if !utf8.ValidString(cell) || !utf8.ValidString(t.names[i]) {
				return errNotUTF8
			}
			if t.quotesText && slices.Contains(r.quotedTruths, i) {
				it.columns = append(it.columns, field{name: t.names[i], text: cell, json: `"` + cell + `"`})
			} else if !spreadsheet.Missing(cell) {
				it.columns = append(it.columns, field{name: t.names[i], text: t.unguard(cell)})
			}
		}
		return nil
	}
	if it.scanner == nil {
		it.scanner = new(rawjson.Scanner)
	}
	const deepest = 10_000 // as for the library that words the error
	valid := it.scanner.Scan(r.json, deepest)
	if !it.scanner.ASCII && !utf8.ValidString(r.json) {
		return errNotUTF8
	}
	if !valid {
		if text := withNullForNaN(r.json); !it.scanner.Scan(text, deepest) {
			return fmt.Errorf("not valid JSON: %w", json.Unmarshal([]byte(text), new(struct{})))
		}
	}
	return it.readObject(it.scanner)
}

func (it *item) readObject(s *rawjson.Scanner) error {
	if !s.Value(s.Root()).IsObject() {
		return errors.New("a record must be a JSON object")
	}
	it.members = appendFields(it.members, s, s.Root())
	inner := s.Get(s.Root(), "properties")
	kind, properties := it.members.get("type").text, s.Value(inner)
	switch {
	case kind == "FeatureCollection":
		return errors.New("a FeatureCollection cannot be one record among others; import it as a file of its own")
	case (kind == "Collection" || kind == "" && it.members.get("stac_version").text != "") && it.members.get("extent").text != "":
		return it.readCollection()
	case kind != "Feature" && !properties.IsObject():
		it.columns, it.members = it.members, it.columns
	case properties.IsObject():
		it.columns = appendFields(it.columns, s, inner)
		it.readOuterMembers(kind == "Feature")
	case !properties.IsNull():
		return errors.New("properties must be a JSON object")
	}
	return nil
}

func appendFields(dst fields, s *rawjson.Scanner, object *rawjson.Node) fields {
	for member := range s.Within(object) {
		value := s.Value(member)
		text := string(value)
		if value.IsString() || value.IsNull() {
			if text = strings.TrimSpace(s.Text(member)); spreadsheet.Missing(text) {
				text = ""
			}
		}
		dst = append(dst, field{name: s.Name(member), text: text, json: string(value)})
	}
	return dst
}

// isStructure holds for the JSON of an object or a list.
func isStructure(json string) bool { return json != "" && json[0]|0x20 == '{' }
