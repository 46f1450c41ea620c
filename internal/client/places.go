package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/words"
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

// Named returns the places of that name, ignoring case, accents and punctuation.
// If there are none, the error suggests names that contain it.
func Named(places []Place, name string) (found []Place, err error) {
	fold := func(name string) string { return strings.Join(words.Split(name), " ") }
	wanted := fold(name)
	var similar []string
	for _, p := range places {
		if folded := fold(p.Name); wanted != "" && folded == wanted {
			found = append(found, p)
		} else if strings.Contains(folded, wanted) && !slices.Contains(similar, p.Name) {
			similar = append(similar, p.Name)
		}
	}
	switch {
	case len(found) > 0:
		return found, nil
	case len(similar) > 0:
		return nil, fmt.Errorf("no place is named %q; try one of %q", name, similar[:min(len(similar), 5)])
	}
	return nil, fmt.Errorf("no place is named %q among the %d known; give --places a GeoJSON file that has it", name, len(places))
}

// Union returns one geometry for all the places.
func Union(places []Place) json.RawMessage {
	parts := make([][]byte, len(places))
	for i, p := range places {
		parts[i] = p.Geometry
	}
	return fmt.Appendf(nil, `{"type":"GeometryCollection","geometries":[%s]}`, bytes.Join(parts, []byte(",")))
}
