package datafile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A position may stand in an object, as in "location": {"lat": 41, "lon": 3}. Its members then go by dotted names, and the object is kept.

// nested returns the member that a dotted name leads to.
func (fs fields) nested(name string) field {
	for _, f := range fs {
		if path, ok := strings.CutPrefix(name, f.name+"."); ok && isStructure(f.json) {
			value := gjson.Parse(f.json)
			for step := range strings.SplitSeq(path, ".") {
				value = value.Get(gjson.Escape(step))
			}
			return field{name: name, text: strings.TrimSpace(value.String()), json: value.Raw}
		}
	}
	return field{}
}

// findNestedPoint returns the dotted names of the only object's members that are named for a longitude and a latitude.
func findNestedPoint(s *sample) (lon, lat string, _ error) {
	const deepest = 3
	var points [][2]string
	var visit func(path string, object gjson.Result, depth int)
	visit = func(path string, object gjson.Result, depth int) {
		var point [2]string
		for name, member := range object.ForEach {
			switch k := key(name.Str); {
			case member.IsObject() && depth < deepest:
				visit(path+"."+name.Str, member, depth+1)
			case len(k) > 1 && isOneOf(k, lonNames):
				point[0] = path + "." + name.Str
			case len(k) > 1 && isOneOf(k, latNames):
				point[1] = path + "." + name.Str
			}
		}
		if point[0] != "" && point[1] != "" && len(points) < 2 && !slices.Contains(points, point) {
			points = append(points, point)
		}
	}
	for _, it := range s.items {
		for _, f := range it.columns {
			if strings.HasPrefix(f.json, "{") {
				visit(f.name, gjson.Parse(f.json), 1)
			}
		}
	}
	switch len(points) {
	case 0:
		return "", "", nil
	case 1:
		return points[0][0], points[0][1], nil
	}
	return "", "", fmt.Errorf("several objects hold a position: name one, as in --lon %s --lat %s", points[0][0], points[0][1])
}
