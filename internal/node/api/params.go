package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
)

// form is how a parameter is written in a JSON body. In a URL, the forms from
// list on are joined by commas.
type form uint8

const (
	text form = iota
	number
	boolean
	geometry
	expression // CQL2 text in a string, or CQL2 JSON
	texts      // free text, or a list of phrases; commas are part of its own grammar
	list       // of names
	literals   // tags or ids
	numbers
	sortKeys
	fieldSets
	languages // or true or false
)

// params are the parameters of a search, in the same terms whether they came
// in the URL or in the body. A blank, null or empty one is left out.
type params map[string][]string

const cursorParam = "token"

var forms = map[string]form{
	"q": texts, "stem": languages, "synonyms": boolean, "match": text, "highlight": boolean, "unplaced": boolean,
	"bbox": numbers, "centroid_bbox": numbers, "intersects": geometry, "within": geometry, "datetime": text,
	"instruments": literals, "keywords": literals, "collections": list, "exclude_collections": list, "ids": literals,
	"filter": expression, "filter-lang": text, "filter-crs": text,
	"limit": number, "sortby": sortKeys, "near": numbers, "fields": fieldSets, "count": boolean, cursorParam: text,
	"deadline_ms": number, "max_fanout": number, "min_coverage": number,
	"after": list, "explain": boolean, "why": list,
	"f": text, // OGC clients ask for JSON this way
}

func unsupported(name string) error {
	return badRequest("%.80q is not a parameter that this node supports; see /api for those that it does", name)
}

func (p params) first(name string) string {
	if values := p[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// set allows a repeat only of the same value, as when a client adds its
// standing parameters to a link that has them. Otherwise one would be ignored.
func (p params) set(name string, values []string) error {
	if len(values) == 0 {
		return nil
	}
	if held, ok := p[name]; ok && !slices.Equal(held, values) {
		return badRequest("%s is given twice, with different values", name)
	}
	p[name] = values
	return nil
}

// add appends the entries of a list in a URL.
func (p params) add(name string, kind form, joined string) error {
	entries, err := kind.split(joined)
	if err != nil {
		return badRequest("%s: %v", name, err)
	}
	if len(entries) > 0 {
		p[name] = append(p[name], entries...)
	}
	return nil
}

func urlParams(u *url.URL) (params, error) {
	p := params{}
	if u.RawQuery == "" {
		return p, nil
	}
	given, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, badRequest("the URL's parameters cannot be read: %v", err)
	}
	for name, values := range given {
		kind, ok := formOf(name)
		if !ok {
			return nil, unsupported(name)
		}
		for _, value := range values {
			switch {
			case !utf8.ValidString(value):
				return nil, badRequest("%s is not valid UTF-8", name)
			case value == "":
			case kind.addsUp():
				err = p.add(name, kind, value)
			case kind > list:
				err = p.set(name, strings.Split(value, ","))
			case kind == geometry && !json.Valid([]byte(value)):
				err = badRequest("%s is not valid JSON", name)
			default:
				err = p.set(name, []string{value})
			}
			if err != nil {
				return nil, err
			}
		}
	}
	if f := p.first("f"); f != "" && f != "json" && f != "geojson" {
		return nil, badRequest("f: the only format is json")
	}
	return p, nil
}

// parseObject checks a JSON body once, so that it can be walked without checks.
func parseObject(body []byte) (gjson.Result, error) {
	if !utf8.Valid(body) {
		return gjson.Result{}, badRequest("the body is not valid UTF-8")
	}
	if !json.Valid(body) {
		return gjson.Result{}, badRequest("the body is not valid JSON: %v", json.Unmarshal(body, new(json.RawMessage)))
	}
	object := gjson.ParseBytes(body)
	if !object.IsObject() {
		return object, badRequest("the body must be a JSON object")
	}
	return object, nil
}

func (p params) addBody(object gjson.Result) error {
	if object.Get("limit").Type == gjson.Number { // some clients always send one, beside the URL's
		delete(p, "limit")
	}
	for key, value := range object.ForEach {
		if value.Type == gjson.Null {
			continue
		}
		kind, ok := formOf(key.Str)
		if !ok {
			return unsupported(key.Str)
		}
		if isBlank(value) {
			continue
		}
		values, err := kind.read(value)
		if err != nil {
			return badRequest("%s %v", key.Str, err)
		}
		if err := p.set(key.Str, values); err != nil {
			return err
		}
	}
	return nil
}

// isBlank reports whether a value in a body is an empty string or an empty list, which any parameter may be.
func isBlank(v gjson.Result) bool {
	return v.Type == gjson.String && v.Str == "" || v.IsArray() && !v.Get("0").Exists()
}

func withoutBlanks(entries []string) []string {
	return slices.DeleteFunc(entries, func(entry string) bool { return entry == "" })
}

func (f form) read(v gjson.Result) ([]string, error) {
	switch {
	case f == number && v.Type == gjson.Number, (f == boolean || f == languages) && v.IsBool(), f == geometry && v.IsObject(),
		f == expression && (v.IsObject() || v.IsBool()):
		return []string{v.Raw}, nil
	case (f == text || f == expression) && v.Type == gjson.String:
		return []string{v.Str}, nil
	case f == texts && v.IsArray():
		entries, err := readStrings(v, "")
		if len(entries) == 0 {
			return nil, err
		}
		return []string{query.AnyPhrase(entries)}, nil
	case f.addsUp():
		return f.readEntries(v)
	case f == texts:
		entries, err := readStrings(v, "")
		return withoutBlanks(entries), err
	case f == languages && v.Type == gjson.String:
		return strings.Split(v.Str, ","), nil
	case f == languages && v.IsArray():
		return readStrings(v, "")
	case f == numbers && v.IsArray():
		return readList(v, func(n gjson.Result) (string, error) { return n.Raw, nil })
	case f == sortKeys:
		return readSortKeys(v)
	case f == fieldSets && v.IsObject():
		include, errInclude := readStrings(v.Get("include"), "")
		exclude, errExclude := readStrings(v.Get("exclude"), "-")
		return append(include, exclude...), cmp.Or(errInclude, errExclude, checkMembers(v, "include", "exclude"))
	}
	return nil, errors.New("must be " + [...]string{
		text: "a string", number: "a number", boolean: "true or false", geometry: "a GeoJSON geometry",
		expression: "a CQL2 object, or a string of CQL2 text",
		numbers:    "a list of numbers", fieldSets: `an object with "include" or "exclude"`,
		languages: "true, false or a list of languages",
	}[f])
}

// readList takes a lone value as a list of one. It stops at the limit, since the
// entries of a long list take many times the memory of its text.
func readList(v gjson.Result, read func(gjson.Result) (string, error)) (values []string, err error) {
	switch {
	case v.Type == gjson.Null, isBlank(v):
		return nil, nil
	case !v.IsArray():
		value, err := read(v)
		return []string{value}, err
	}
	for _, entry := range v.ForEach {
		if len(values) == query.MaxList {
			return nil, fmt.Errorf("has more than %d entries", query.MaxList)
		}
		value, err := read(entry)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func readStrings(v gjson.Result, prefix string) ([]string, error) {
	return readList(v, func(s gjson.Result) (string, error) {
		if s.Type != gjson.String {
			return "", errors.New("must be a list of strings")
		}
		return prefix + s.Str, nil
	})
}
