package datafile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"golang.org/x/text/language"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/files/dates"
	"tidewater/internal/files/spreadsheet"
)

// A title, a description or a list of tags may come as a structure: a list, an object for each item, or a text for each
// language. It may be JSON, or spelled out in a cell. A record takes the texts that are in it, and never its syntax.

// labelNames are the members that give an object's text, best first. The rest are then about that text, as its language or its id.
const labelNames = "title label preflabel displayname name value text term keyword subject description"

// structureOf returns the list or the object that a field is or spells, if any. Bare is as for spreadsheet.Literal.
func (c *converter) structureOf(f field, bare bool) (_ gjson.Result, is bool) {
	text := f.json
	if !isStructure(text) {
		if c.layout.exported { // its text was stored as text
			return gjson.Result{}, false
		}
		text = spreadsheet.Literal(f.text, bare)
	}
	if text == "" {
		return gjson.Result{}, false
	}
	return gjson.Parse(text), true
}

func isListOfTexts(json string) bool {
	if !rawjson.Value(json).IsList() {
		return false
	}
	for _, entry := range rawjson.Value(json).Members() {
		if !entry.IsString() {
			return false
		}
	}
	return true
}

// isTranslations holds for an object whose members are all named for languages.
func isTranslations(value gjson.Result) bool {
	for name := range value.ForEach {
		tag, err := language.Parse(name.Str)
		if base, _, _ := tag.Raw(); !isOneOf(name.Str, "und none @none default") && (err != nil || len(base.String()) > 2) {
			return false
		}
	}
	return value.IsObject()
}

// labelOf returns the member that gives an object's text.
func labelOf(object gjson.Result) (label gjson.Result) {
	best := len(labelNames)
	for name, member := range object.ForEach {
		if at := slices.Index(strings.Fields(labelNames), key(name.Str)); at >= 0 && at < best && member.String() != "" {
			label, best = member, at
		}
	}
	return label
}

// appendTexts adds those of a value. It is not sure of an object with several members, none of which is known to give its text.
func appendTexts(texts []string, value gjson.Result) (_ []string, sure bool) {
	if value.Type != gjson.JSON {
		if text := strings.TrimSpace(value.String()); text != "" {
			texts = append(texts, text)
		}
		return texts, true
	}
	if label := labelOf(value); label.Exists() {
		return appendTexts(texts, label)
	}
	sure = value.IsArray() || len(value.Map()) == 1 || isTranslations(value)
	for _, part := range value.ForEach {
		var known bool
		texts, known = appendTexts(texts, part)
		sure = sure && known
	}
	return texts, sure
}

// prose returns a column with the texts of any structure in it, joined.
func (c *converter) prose(name, separator string) field {
	f := c.item.columns.get(name)
	structure, is := c.structureOf(f, false)
	if !is {
		return f
	}
	if isListOfTexts(f.json) {
		var lines []string
		for _, line := range structure.ForEach {
			lines = append(lines, line.Str)
		}
		return field{name: name, text: strings.Join(lines, "\n")}
	}
	if !isStructure(f.json) && (f.text[0] == '(' || !strings.ContainsAny(f.text, `'"`)) { // such as [1920], which is no list
		return f
	}
	texts, _ := appendTexts(nil, structure)
	c.lossy = append(c.lossy, name)
	return field{name: name, text: strings.Join(texts, separator)}
}

// tags returns those in a field.
func (c *converter) tags(flag string, f field) ([]string, error) {
	if f.text == "" || c.layout.exported {
		return spreadsheet.SplitList(f.text), nil
	}
	structure, is := c.structureOf(f, true)
	if !is && strings.IndexAny(f.text, `'"`) == 0 && strings.Contains(f.text, ",") { // 'a', 'b'
		structure, is = c.structureOf(field{text: "[" + f.text + "]"}, false)
	}
	switch {
	case !is:
		return spreadsheet.SplitTyped(f.text), nil
	case isListOfTexts(structure.Raw):
		return spreadsheet.SplitList(structure.Raw), nil
	}
	tags, sure := appendTexts(nil, structure)
	// An object of keys and values, as in OpenStreetMap, often has a name among them. Only an instrument is commonly one object.
	if !sure || structure.IsObject() && flag == "keywords" && !isTranslations(structure) {
		return nil, dates.Question(fmt.Sprintf("%s: which are the tags in %.60q? Write them as a list of texts, or give --%s %s to keep the column as it is", f.name, f.text, flag, noColumn))
	}
	c.lossy = append(c.lossy, f.name)
	return tags, nil
}

// isUnpacked holds for a column whose texts are searched in the title, the description or the keywords, so that its syntax need not be.
func (c *converter) isUnpacked(name string) bool {
	return name != c.parts.instruments && slices.Contains(c.lossy, name)
}
