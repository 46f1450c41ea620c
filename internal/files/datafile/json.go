package datafile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// jsonSpace includes the record separator of RFC 8142, and the byte order
// marks that joining files leaves behind.
const jsonSpace = " \t\r\n\x1e\ufeff"

var errCutShort = errors.New("the JSON is cut short, or its brackets do not match")

// startsJSON allows for a broken first line, and for a title such as "[Draft] Harbor log".
func startsJSON(head string) bool {
	inside := strings.TrimLeft(head[1:], jsonSpace)
	_, second, _ := strings.Cut(head, "\n")
	return opensObject(head) || head[0] == '[' && strings.IndexAny(inside, "{]") == 0 || opensObject(second) || hasObjectLine(head)
}

// opensObject does not hold for a GUID in braces.
func opensObject(text string) bool {
	inside, ok := strings.CutPrefix(text, "{")
	return ok && strings.IndexAny(strings.TrimLeft(inside, jsonSpace), `"}`) == 0
}

func hasObjectLine(head string) bool {
	lines := 0
	for line := range strings.Lines(head) {
		if line = strings.TrimLeft(line, "\x1e"); strings.HasPrefix(line, `{"`) && gjson.Valid(line) {
			return true
		}
		if lines++; lines == 10 {
			break
		}
	}
	return false
}

func detectJSON(head string, assumeWGS84 bool) format {
	if gjson.Get(head, "collections.0.extent").Exists() { // a STAC API's list of Collections
		return jsonDocuments{"collections", assumeWGS84}
	}
	d := jsonDocuments{"features", assumeWGS84}
	list := gjson.Get(head, d.listKey)
	if head[0] != '[' && hasObjectLine(head) && (!list.IsArray() || gjson.Get(head, "type").Str != "FeatureCollection" && !d.holdsRecords(head[:list.Index], list.Raw)) {
		return jsonLines{}
	}
	return d
}

// jsonLines has one object a line, so that a broken one costs only its line.
type jsonLines struct{}

func (jsonLines) String() string { return "JSON, one record a line" }

func (jsonLines) rows(text *bufio.Reader) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for n := 1; ; n++ {
			line := readLine(text)
			if line == "" {
				return
			}
			r := Row{Line: n, LastLine: n, json: trimJSON(line), size: len(line)}
			if len(line) > maxRow {
				r.err = errTooLong
			}
			if r.json != "" && !yield(r) {
				return
			}
		}
	}
}

func trimJSON(line string) string {
	if line = strings.TrimSuffix(line, "\n"); strings.HasPrefix(line, "{") && strings.HasSuffix(line, "}") {
		return line
	}
	return strings.Trim(line, jsonSpace)
}

// jsonDocuments is any number of FeatureCollections, lists and single objects.
// It only matches brackets and quotes, and leaves the syntax of each record to
// be checked on its own, where encoding/json would stop at the first error.
type jsonDocuments struct {
	listKey     string // the member that holds the records
	assumeWGS84 bool
}

func (jsonDocuments) String() string { return "JSON" }

func (d jsonDocuments) rows(text *bufio.Reader) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := jsonScanner{jsonDocuments: d, text: text, line: 1, yield: yield}
		for c, ok := s.skip(); ok; c, ok = s.skip() {
			if c == '[' && !s.list() || c != '[' && !s.record(0) {
				return
			}
		}
	}
}

type jsonScanner struct {
	jsonDocuments
	fault   error // of the FeatureCollection being read
	text    *bufio.Reader
	line    int
	yield   func(Row) bool
	records int // yielded so far
	// isCollection is set if the text is known to be one FeatureCollection.
	isCollection bool
	// adrift is set after a lost bracket, when an object that seems to be in the list may be inside a record.
	adrift bool
}

// skip returns the first byte of the next value, and leaves it unread.
func (s *jsonScanner) skip() (byte, bool) {
	for {
		c, err := s.text.ReadByte()
		if err != nil {
			return 0, false
		}
		if c == '\n' {
			s.line++
		} else if c != ',' && strings.IndexByte(jsonSpace, c) < 0 {
			return c, s.text.UnreadByte() == nil
		}
	}
}

// list yields the records of a list. Like record, it returns false if reading must end.
func (s *jsonScanner) list() bool {
	_, _ = s.text.Discard(1) // the opening bracket
	for ordinal := 1; ; ordinal++ {
		switch c, ok := s.skip(); {
		case !ok:
			s.yield(Row{Line: s.line, LastLine: s.line, err: errCutShort})
			return false
		case c == ']':
			_, _ = s.text.Discard(1)
			return true
		case !s.record(ordinal):
			return false
		}
	}
}

// record yields one value or, outside a list, the features that it holds.
func (s *jsonScanner) record(ordinal int) bool {
	r := Row{Line: s.line, Ordinal: ordinal, err: s.fault}
	var value []byte
	var b brackets
	collection, before := false, s.records
	for ended := false; !ended; {
		if _, err := s.text.Peek(1); err != nil {
			r.LastLine, r.err = s.line, errCutShort
			s.yield(r)
			return false
		}
		chunk, _ := s.text.Peek(s.text.Buffered())
		var n int
		n, ended = b.scan(chunk, ordinal == 0)
		if s.line += bytes.Count(chunk[:n], []byte("\n")); len(value) <= maxRow {
			value = append(value, chunk[:n]...)
		}
		atList := !ended && n < len(chunk)
		_, _ = s.text.Discard(n)
		switch {
		case atList && s.endsWithListKey(value) && (s.isCollection || s.holdsRecords(string(value), s.peek())):
			if !s.assumeWGS84 {
				s.fault = checkCRS(crsOf(string(value)))
			}
			s.fault = cmp.Or(checkCollectionAccess(string(value)), s.fault)
			if collection, value = true, append(value, "[]"...); !s.list() {
				return false
			}
			s.fault = nil
		case atList:
			_, _ = s.text.Discard(1)
			value = append(value, '[')
			b.open = append(b.open, '[')
		}
	}
	if r.LastLine, r.json, r.size = s.line, string(value), len(value); r.size > maxRow {
		r.json, r.err = "", errTooLong
	}
	if s.adrift && ordinal > 0 && gjson.Get(r.json, "type").Str != "Feature" {
		r.json, r.err = "", cmp.Or(r.err, errors.New("it follows a lost bracket and is no Feature, so it may be a piece of another record"))
	}
	s.adrift = s.adrift || b.mismatched || strings.HasPrefix(r.json, `"`) && !gjson.Valid(r.json)
	if collection && r.err == nil {
		r.err = checkCollectionAccess(r.json)
	}
	switch {
	case collection && r.err == nil && !isRecordItself(r.json):
		return s.yield(Row{Line: r.Line, LastLine: r.LastLine, envelope: &envelope{r.json, s.records - before}})
	case collection:
		r.err = cmp.Or(r.err, fmt.Errorf("the object has values of its own beside its list of %s, which were read as the records; "+
			`rename the list, or give the object the type "FeatureCollection"`, s.listKey))
	case ordinal == 0 && !s.isCollection && gjson.Get(r.json, "type").Str == "FeatureCollection" && gjson.Get(r.json, s.listKey).IsArray():
		// It named its type only after a list that showed nothing.
		again := jsonScanner{jsonDocuments: s.jsonDocuments, isCollection: true, text: bufio.NewReader(strings.NewReader(r.json)), line: r.Line, yield: s.yield}
		return again.record(0)
	}
	s.records++
	return s.yield(r)
}

// peek returns the start of what is still unread.
func (s *jsonScanner) peek() string {
	next, _ := s.text.Peek(min(s.text.Size(), 1<<16)) // less will do at the end of the file
	return string(next)
}

// holdsRecords reports whether an object is a collection, by its members before its list and by the start of that list.
// The list's name proves nothing, since a record may have one of that name.
func (d jsonDocuments) holdsRecords(before, list string) bool {
	if kind := gjson.Get(before, "type").Str; kind == "FeatureCollection" || isRecordItself(before) {
		return kind == "FeatureCollection"
	}
	first := gjson.Get(list, "0")
	return first.IsObject() && (first.Get("type").Str == "Feature" || slices.ContainsFunc([]string{"geometry", "properties", "attributes", "extent", "stac_version"},
		func(name string) bool { return first.Get(name).Exists() }) || isRecordItself(first.Raw))
}

// isRecordItself holds for an object, or the start of one, that is no FeatureCollection and has an id, a time or a position.
// A timestamp and its kin do not count, since servers put one on a list.
func isRecordItself(object string) bool {
	if kind := gjson.Get(object, "type").Str; kind == "FeatureCollection" || kind == "Feature" {
		return kind == "Feature"
	}
	for name, value := range gjson.Parse(object).ForEach {
		k := key(name.Str)
		stamps := isBookkeeping(k) || isOneOf(strings.TrimSuffix(strings.TrimPrefix(k, "last"), "at"), "timestamp start time")
		if !stamps && (isOneOf(k, idNames+" "+timeNames+" "+latNames+" "+shapeNames) || isDate(value.Str)) {
			return true
		}
	}
	return false
}

// isBookkeeping holds for the key of a time at which data was written, and not observed.
func isBookkeeping(k string) bool {
	return isOneOf(strings.TrimSuffix(strings.TrimPrefix(k, "last"), "at"), "generated created updated modified exported")
}

func (d jsonDocuments) endsWithListKey(value []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(value, ":"+jsonSpace), []byte(`"`+d.listKey+`"`))
}
