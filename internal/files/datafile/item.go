package datafile

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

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
	if !utf8.ValidString(r.json) {
		return errNotUTF8
	}
	text := r.json
	if !json.Valid([]byte(text)) {
		if text = withNullForNaN(text); !json.Valid([]byte(text)) {
			return fmt.Errorf("not valid JSON: %w", json.Unmarshal([]byte(text), new(struct{})))
		}
	}
	return it.readObject(gjson.Parse(text))
}

func (it *item) readObject(object gjson.Result) error {
	if !object.IsObject() {
		return errors.New("a record must be a JSON object")
	}
	it.members = appendFields(it.members, object)
	kind, properties := it.members.get("type").text, gjson.Parse(it.members.get("properties").json)
	switch {
	case kind == "FeatureCollection":
		return errors.New("a FeatureCollection cannot be one record among others; import it as a file of its own")
	case (kind == "Collection" || kind == "" && it.members.get("stac_version").text != "") && it.members.get("extent").text != "":
		return it.readCollection()
	case kind != "Feature" && !properties.IsObject():
		it.columns, it.members = it.members, it.columns
	case properties.IsObject():
		it.columns = appendFields(it.columns, properties)
		it.readOuterMembers(kind == "Feature")
	case properties.Type != gjson.Null:
		return errors.New("properties must be a JSON object")
	}
	return nil
}

func appendFields(dst fields, object gjson.Result) fields {
	for key, value := range object.ForEach {
		f := field{name: key.Str, text: value.Raw, json: value.Raw}
		if value.Type == gjson.String || value.Type == gjson.Null {
			if f.text = strings.TrimSpace(value.Str); spreadsheet.Missing(f.text) {
				f.text = ""
			}
		}
		dst = append(dst, f)
	}
	return dst
}
