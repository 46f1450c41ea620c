package importer

import (
	"bufio"
	"bytes"
	"errors"
	"iter"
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
	if head[0] != '[' && !gjson.Get(head, "features").IsArray() && hasObjectLine(head) {
		return jsonLines{}
	}
	return jsonDocuments{"features", assumeWGS84}
}

// jsonLines has one object a line, so that a broken one costs only its line.
type jsonLines struct{}

func (jsonLines) String() string { return "JSON, one record a line" }

func (jsonLines) rows(text *bufio.Reader) iter.Seq[row] {
	return func(yield func(row) bool) {
		for n := 1; ; n++ {
			line := readLine(text)
			if line == "" {
				return
			}
			r := row{line: n, lastLine: n, json: strings.Trim(line, jsonSpace), size: len(line)}
			if len(line) > maxRow {
				r.err = errTooLong
			}
			if r.json != "" && !yield(r) {
				return
			}
		}
	}
}

// jsonDocuments is any number of FeatureCollections, lists and single objects.
// It only matches brackets and quotes, and leaves the syntax of each record to
// be checked on its own, where encoding/json would stop at the first error.
type jsonDocuments struct {
	listKey     string // the member that holds the records
	assumeWGS84 bool
}

func (jsonDocuments) String() string { return "JSON" }

func (d jsonDocuments) rows(text *bufio.Reader) iter.Seq[row] {
	return func(yield func(row) bool) {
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
	otherCRS error // of the FeatureCollection being read
	text     *bufio.Reader
	line     int
	yield    func(row) bool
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
			s.yield(row{line: s.line, lastLine: s.line, err: errCutShort})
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
	r := row{line: s.line, ordinal: ordinal, err: s.otherCRS}
	var value []byte
	var b brackets
	collection := false
	for ended := false; !ended; {
		if _, err := s.text.Peek(1); err != nil {
			r.lastLine, r.err = s.line, errCutShort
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
		case atList && s.endsWithListKey(value):
			if !s.assumeWGS84 {
				s.otherCRS = checkCRS(gjson.GetBytes(value, "crs"))
			}
			if collection, value = true, value[:0]; !s.list() {
				return false
			}
			s.otherCRS = nil
		case atList:
			_, _ = s.text.Discard(1)
			value = append(value, '[')
			b.depth++
		}
	}
	if r.lastLine, r.json, r.size = s.line, string(value), len(value); r.size > maxRow {
		r.json, r.err = "", errTooLong
	}
	return collection || s.yield(r)
}

func (d jsonDocuments) endsWithListKey(value []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(value, ":"+jsonSpace), []byte(`"`+d.listKey+`"`))
}

// brackets finds the end of a JSON value that comes in pieces.
type brackets struct {
	depth                    int
	started, quoted, escaped bool
}

// scan returns how much of chunk belongs to the value. With pause, it also
// stops before a list that is a member of the value.
func (b *brackets) scan(chunk []byte, pause bool) (n int, ended bool) {
	for i, c := range chunk {
		switch {
		case b.escaped:
			b.escaped = false
		case b.quoted: // no string holds a line break, so a lost quote costs one line
			b.escaped, b.quoted = c == '\\', c != '"' && c != '\n'
		case c == '"':
			b.quoted = true
		case b.depth == 0 && b.started && (c == ',' || c == '\n' || c == ']' || c == '{'):
			return i, true
		case c == '[' && pause && b.depth == 1:
			return i, false
		case c == '{' || c == '[':
			b.depth++
		case c == '}' || c == ']':
			if b.depth--; b.depth <= 0 {
				return i + 1, true
			}
		}
		b.started = true
	}
	return len(chunk), false
}
