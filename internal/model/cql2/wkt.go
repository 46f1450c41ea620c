package cql2

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/peterstace/simplefeatures/geom"
)

// wktItem matches one position, or the name of one geometry's type.
var wktItem = regexp.MustCompile(`[^(),]+`)

// wktNode reads a geometry of CQL2 text.
func wktNode(text string) (node, error) {
	g, err := geom.UnmarshalWKT(wktItem.ReplaceAllStringFunc(strings.ToUpper(text), flatten), geom.NoValidate{})
	if err != nil {
		return node{}, fmt.Errorf("the geometry %.30q: %w", text, err)
	}
	geoJSON, err := g.MarshalJSON()
	if err != nil {
		return node{}, err
	}
	return shapeNode(geoJSON)
}

// flatten rewrites an item as strict well-known text of two dimensions. CQL2 is laxer: any position may have a height,
// with or without the letter Z, and a number may have a plus sign. What is malformed stays, for the reader to refuse.
func flatten(item string) string {
	words := strings.Fields(item)
	notNumber := func(word string) bool {
		_, err := strconv.ParseFloat(word, 64)
		return err != nil
	}
	switch {
	case len(words) > 0 && notNumber(words[0]):
		return strings.TrimSuffix(strings.Join(words, " "), "Z")
	case len(words) < 2 || len(words) > 3 || slices.ContainsFunc(words, notNumber):
		return item
	}
	return strings.TrimPrefix(words[0], "+") + " " + strings.TrimPrefix(words[1], "+")
}
