package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
)

// parser holds the members of one Feature, and buffers that outlive it.
type parser struct {
	feature
	rawjson.Scanner
	batch             *Batch // which keeps the records, or nil
	wordless          bool   // the record is only checked, so it needs no text or tags
	beforeReadings    bool   // its words are to be those of words.BeforeReadings
	heights           geo.Heights
	buffer, unescaped []byte
	radicals          uint32          // in the text so far
	others            []rawjson.Value // keys and values of members that we do not read
}

type feature struct {
	kind, id, geometry, bbox, properties, links, assets *rawjson.Node
	datetime, start, end                                *rawjson.Node
	title, description, keywords, instruments           *rawjson.Node
	marks, source                                       *rawjson.Node
	// plainTargets says that the links and the assets surely have no flaw.
	plainTargets                   bool
	repeated                       string // one of our own properties that appears twice, which earlier releases stored
	hasExtras, hasAccess, hasMarks bool
	hasNodesMember                 bool // one that the node sets, and never stores
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

// Parse reads a Feature that is to be written, and refuses what this release
// does not store. The record shares no memory with data.
func Parse(data []byte) (*Record, error) { return parseNew(data, true) }

// ParseRewritten is Parse for a record whose names have been accepted before, perhaps by an earlier release.
// A misnamed visibility in it must not keep it from being hidden.
func ParseRewritten(data []byte) (*Record, error) { return parseNew(data, false) }

func parseNew(data []byte, checkNames bool) (*Record, error) {
	p, _ := parsers.Get().(*parser)
	defer parsers.Put(p)
	return p.parseNew(data, checkNames)
}

func (p *parser) parseNew(data []byte, checkNames bool) (*Record, error) {
	err := p.checkJSON(data, MaxWritten)
	if err == nil && p.Spaced {
		err = p.checkJSON(pretty.Ugly(data), MaxWritten)
	}
	if err != nil {
		return nil, err
	}
	r, err := p.read(false)
	if err == nil && checkNames {
		err = p.checkAccessNames()
	}
	if err == nil {
		err = p.writeBody(r)
	}
	if err == nil {
		err = p.checkNew(r)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// ParseStored reads a stored body, and keeps a copy of it unchanged as the record's JSON.
// It accepts all that any release has stored, so a new rule belongs in checkNew.
func ParseStored(body []byte) (*Record, error) {
	p, _ := parsers.Get().(*parser)
	defer parsers.Put(p)
	if err := p.checkJSON(body, MaxSize); err != nil {
		return nil, err
	}
	r, err := p.read(true)
	if err != nil {
		return nil, err
	}
	r.JSON = bytes.Clone(body)
	return r, nil
}

// checkJSON scans data, which must not change until the record has been read.
func (p *parser) checkJSON(data []byte, most int) error {
	if len(data) > most {
		return errTooLarge
	}
	switch valid := p.Scan(wire.Lent(data), MaxNesting); {
	case !p.ASCII && !utf8.Valid(data):
		return errors.New("the record is not valid UTF-8")
	case valid:
		return nil
	case NestsTooDeep(data):
		return fmt.Errorf("the record nests more than %d deep", MaxNesting)
	}
	return fmt.Errorf("the record is not valid JSON: %w", json.Compact(new(bytes.Buffer), data)) // which only says why
}

// read makes a record, all but its JSON, of the text that was scanned. It shares no memory with that.
// It serves stored records too, so it may refuse only what every release has refused.
func (p *parser) read(stored bool) (*Record, error) {
	p.feature, p.others = feature{}, p.others[:0]
	if err := p.split(); err != nil {
		return nil, err
	}
	r := p.batch.newRecord()
	r.HasExtras, r.HasAccess, r.HasMarks, r.Undated = p.hasExtras, p.hasAccess, p.hasMarks, p.Value(p.datetime).IsNull()
	if err := p.readID(r); err != nil {
		return nil, err
	}
	const usualShape = 1 << 10
	p.buffer = slices.Grow(p.buffer[:0], usualShape)
	shape, heights, err := geo.Read(p.buffer, gjson.Parse(string(p.Value(p.geometry))), stored)
	if err != nil {
		return nil, fmt.Errorf("geometry: %w", err)
	}
	r.Shape, p.heights = p.batch.keep(shape), heights
	if err := p.readTime(r); err != nil {
		return nil, err
	}
	if err := p.readText(r); err != nil {
		return nil, err
	}
	return r, nil
}

var errTooLarge = fmt.Errorf("the record is larger than %d MiB", MaxSize>>20)

// NestsTooDeep reports whether data nests deeper than MaxNesting. It is right as
// far as data is valid JSON, so it can come before validation, which recurses.
func NestsTooDeep(data []byte) bool {
	if bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) <= MaxNesting {
		return false
	}
	depth, quoted := 0, false
	for i := 0; i < len(data) && depth <= MaxNesting; i++ {
		switch c := data[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
	}
	return depth > MaxNesting
}

// split finds the members that we read. One that appears twice is refused,
// since a client might read the other value than the index did.
func (p *parser) split() error {
	if !p.Value(p.Root()).IsObject() {
		return errors.New("a record must be a JSON object")
	}
	for m := range p.Within(p.Root()) {
		name := p.Name(m)
		if member := p.member(name); member != nil {
			if err := setOnce(member, name, m); err != nil {
				return err
			}
		} else if setByNode(name) {
			p.hasNodesMember = true
		} else {
			p.others = append(p.others, p.Key(m), p.Value(m))
		}
	}
	if p.Text(p.kind) != "Feature" {
		return errors.New(`a record must have "type": "Feature"`)
	}
	if !p.Value(p.properties).IsObject() {
		return errors.New(`a record needs a "properties" object with a datetime`)
	}
	for m := range p.Within(p.properties) {
		name := p.Name(m)
		if member := p.property(name); member != nil {
			if err := setOnce(member, name, m); err != nil {
				if !strings.HasPrefix(name, ownPrefix) {
					return err
				}
				p.repeated = name
			}
		} else {
			p.hasExtras, p.hasAccess = true, p.hasAccess || name == VisibilityProperty || name == EmbargoProperty
			p.hasMarks = p.hasMarks || isMark(name)
		}
	}
	return nil
}

func setOnce(member **rawjson.Node, name string, value *rawjson.Node) error {
	if *member != nil {
		return fmt.Errorf("member %q appears twice", name)
	}
	*member = value
	return nil
}

func (f *feature) member(name string) **rawjson.Node {
	switch name {
	case "type":
		return &f.kind
	case "id":
		return &f.id
	case "geometry":
		return &f.geometry
	case "bbox":
		return &f.bbox
	case "properties":
		return &f.properties
	case "links":
		return &f.links
	case "assets":
		return &f.assets
	}
	return nil
}

func (f *feature) property(name string) **rawjson.Node {
	switch name {
	case "datetime":
		return &f.datetime
	case "start_datetime":
		return &f.start
	case "end_datetime":
		return &f.end
	case "title":
		return &f.title
	case "description":
		return &f.description
	case "keywords":
		return &f.keywords
	case "instruments":
		return &f.instruments
	case TextProperty:
		return &f.marks
	case SourceProperty:
		return &f.source
	}
	return nil
}

func (p *parser) readID(r *Record) error {
	id, written := p.Text(p.id), p.Value(p.id)
	if written.IsNumber() { // GeoJSON allows it, and STAC needs a string
		id = string(written)
	}
	switch {
	case id == "":
		return errors.New(`a record needs an "id" that is a string and not empty`)
	case len(id) > MaxIDSize:
		return fmt.Errorf("id is longer than %d bytes", MaxIDSize)
	case p.Odd && strings.Contains(id, replacement) && strings.Count(id, replacement) > replacementsWritten(string(written)):
		// Different ids would be read as the same one, and replace each other.
		return errors.New("id holds half of a surrogate pair")
	}
	r.ID = p.batch.keepText(id)
	return nil
}

// replacement is what half of a surrogate pair is read as.
const replacement = "\ufffd"

// replacementsWritten counts those that a JSON string really has, escaped or not.
func replacementsWritten(raw string) int {
	raw = strings.ToLower(strings.ReplaceAll(raw, `\\`, ""))
	return strings.Count(raw, replacement) + strings.Count(raw, `\ufffd`)
}

func (p *parser) readTime(r *Record) error {
	instant, hasInstant, errInstant := p.optionalTime("datetime", p.datetime)
	start, hasStart, errStart := p.optionalTime("start_datetime", p.start)
	end, hasEnd, errEnd := p.optionalTime("end_datetime", p.end)
	switch err := cmp.Or(errInstant, errStart, errEnd); {
	case err != nil:
		return err
	case hasStart && hasEnd && start > end:
		return errors.New("start_datetime is after end_datetime")
	case hasStart && hasEnd:
		r.Sort, r.Span = start, Span{start, end}
	case hasInstant:
		r.Span = Span{instant, instant}
	default:
		return errors.New("a record needs a datetime, or both start_datetime and end_datetime")
	}
	if hasInstant {
		r.Sort = instant
	}
	return nil
}

func (p *parser) optionalTime(name string, n *rawjson.Node) (t Time, present bool, err error) {
	v := p.Value(n)
	if v.IsNull() {
		return 0, false, nil
	}
	text := string(v)
	if v.IsString() {
		text = p.Text(n)
	}
	if t, err = ParseTime(text); err != nil {
		return 0, false, fmt.Errorf("%s: %w", name, err)
	}
	return t, true, nil
}
