package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"
	"github.com/tidwall/gjson"

	"tidewater/internal/model/words"
)

// Place is a Feature's geometry and its name property.
type Place struct {
	Name     string
	Geometry json.RawMessage
}

// ReadPlaces reads a GeoJSON FeatureCollection, Feature or bare geometry.
// Features without a geometry are left out.
func ReadPlaces(geoJSON []byte) (places []Place, err error) {
	geoJSON = bytes.TrimPrefix(geoJSON, []byte("\ufeff"))
	if !json.Valid(geoJSON) {
		return nil, errors.New("not valid GeoJSON")
	}
	root := gjson.ParseBytes(geoJSON)
	features := []gjson.Result{root}
	switch root.Get("type").Str {
	case "FeatureCollection":
		features = root.Get("features").Array()
	case "Feature":
	default:
		return []Place{{Geometry: geoJSON}}, nil
	}
	for _, f := range features {
		if geometry := f.Get("geometry"); geometry.IsObject() {
			name := cmp.Or(f.Get("properties.name").Str, f.Get("properties.NAME").Str)
			places = append(places, Place{name, json.RawMessage(geometry.Raw)})
		}
	}
	return places, nil
}

// PlaceKey is the same for names that differ only in case, accents and punctuation.
func PlaceKey(name string) string { return strings.Join(words.Split(name), " ") }

// Named returns the places with the PlaceKey of that name.
// If there are none, the error suggests names that contain it or are spelt much like it, the closest first.
func Named(places []Place, name string) (found []Place, err error) {
	wanted := PlaceKey(name)
	var similar []string
	edits := map[string]int{}
	for _, p := range places {
		folded := PlaceKey(p.Name)
		if wanted != "" && folded == wanted {
			found = append(found, p)
		} else if _, seen := edits[p.Name]; !seen && (strings.Contains(folded, wanted) || resembles(folded, wanted)) {
			similar, edits[p.Name] = append(similar, p.Name), levenshtein.ComputeDistance(folded, wanted)
		}
	}
	slices.SortStableFunc(similar, func(a, b string) int { return edits[a] - edits[b] })
	switch {
	case len(found) > 0:
		return found, nil
	case len(similar) > 0:
		return nil, fmt.Errorf("no place is named %q; try one of %q", name, similar[:min(len(similar), 5)])
	}
	return nil, fmt.Errorf("no place is named %q among the %d known; give --places a GeoJSON file that has it", name, len(places))
}

// resembles reports whether a name, or one of its words, differs from what was typed in at most one letter of three, and three in all.
func resembles(name, typed string) bool {
	most := min(utf8.RuneCountInString(typed)/3, 3)
	return slices.ContainsFunc(append(strings.Fields(name), name), func(s string) bool { return levenshtein.ComputeDistance(s, typed) <= most })
}

// Union returns one geometry for all the places.
func Union(places []Place) json.RawMessage {
	parts := make([][]byte, len(places))
	for i, p := range places {
		parts[i] = p.Geometry
	}
	return fmt.Appendf(nil, `{"type":"GeometryCollection","geometries":[%s]}`, bytes.Join(parts, []byte(",")))
}
