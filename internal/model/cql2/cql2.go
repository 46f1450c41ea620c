// Package cql2 reads filters in OGC's Common Query Language, as text or JSON, into a query.
//
// Both encodings are first read into a node, and lower.go makes the query of that. CQL2's logic has a third
// value, NULL, and a query's has two. So each node gives two queries: where it is TRUE, and where it is FALSE.
package cql2

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
)

// Limits on one filter.
const (
	MaxSize        = 1 << 20 // bytes
	MaxNesting     = query.MaxNesting
	MaxComparisons = 512
	MaxValues      = query.MaxList // in all comparisons together
	MaxGeometries  = 8
)

var errTooDeep = fmt.Errorf("it nests more than %d deep", MaxNesting)

// node is an expression. One of op, name, value and shape is set.
type node struct {
	op   string // in lower case, as JSON spells it, or "list"
	args []node

	name  string // of a property
	value property.Value
	day   bool // value is the first moment of a date, which stands for the whole day
	shape geo.Shape
	// pattern is a string as LIKE reads it, with its backslashes as they were written.
	pattern string
}

func call(op string, args ...node) node { return node{op: op, args: args} }

// Text reads CQL2 text.
func Text(text string) (*query.Query, error) { return parse(text, readText) }

// JSON reads CQL2 JSON.
func JSON(text string) (*query.Query, error) { return parse(text, readJSON) }

func parse(text string, read func(string) (node, error)) (*query.Query, error) {
	switch {
	case len(text) > MaxSize:
		return nil, fmt.Errorf("it is longer than %d MiB", MaxSize>>20)
	case !utf8.ValidString(text):
		return nil, errors.New("it is not valid UTF-8")
	}
	n, err := read(text)
	if err != nil {
		return nil, err
	}
	return new(lowerer).where(n, true)
}

// nameNode reads the name of a property.
func nameNode(name string) (node, error) {
	if name == "" || len(name) > property.MaxName {
		return node{}, fmt.Errorf("a property's name must have 1 to %d bytes", property.MaxName)
	}
	return node{name: name}, nil
}

// timeNode reads the string of a date or a timestamp.
func timeNode(text string, want property.Type) (node, error) {
	t, got := property.ParseTime(text)
	switch {
	case got == want:
		return node{value: property.OfTime(t), day: got == property.Date}, nil
	case want == property.Date:
		return node{}, fmt.Errorf("%.50q is not a date such as 2023-04-02", text)
	}
	return node{}, fmt.Errorf("%.50q is not a timestamp such as 2023-04-02T09:30:00Z", text)
}

// boxNode reads a box of four or six numbers.
func boxNode(sides []node) (n node, err error) {
	var v []float64
	for _, side := range sides {
		if side.is(property.Number) {
			v = append(v, side.value.Float())
		}
	}
	if len(v) != len(sides) || len(v) != 4 && len(v) != 6 {
		return n, errors.New("a bbox must be 4 or 6 numbers: west, south, east, north")
	}
	n.shape, err = geo.BoxShape(v[0], v[1], v[len(v)/2], v[len(v)/2+1])
	return n, err
}

func shapeNode(geoJSON []byte) (n node, err error) {
	if n.shape, err = geo.ParseGeoJSON(geoJSON); err == nil && len(n.shape) == 0 {
		err = errors.New("a geometry is empty")
	}
	return n, err
}

// is reports whether n is a literal of some kind.
func (n node) is(k property.Kind) bool { return n.value != "" && n.value.Kind() == k }

// text returns a string literal.
func (n node) text() string { return string(n.value[1:]) }
