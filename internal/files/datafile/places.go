package datafile

import (
	"fmt"
	"os"
	"slices"

	"github.com/tidwall/pretty"

	"tidewater/internal/client"
)

// placedBy names the column by which a record that had no position was given a place's footprint.
const placedBy = "tidewater:placed_by"

// maxFootprint bounds a place's GeoJSON, of which each of its records has a copy. That is some 10,000 vertices.
const maxFootprint = 256 << 10

// readFootprints returns the geometry of each place in a file, by client.PlaceKey. Places that share a name are joined.
func readFootprints(path string, assumeWGS84 bool) (map[string]string, error) {
	geoJSON, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	places, err := client.ReadPlaces(geoJSON)
	if err == nil && !assumeWGS84 {
		err = CheckPlaces(geoJSON)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	named, footprints := map[string][]client.Place{}, map[string]string{}
	for _, p := range places {
		if key := client.PlaceKey(p.Name); key != "" {
			named[key] = append(named[key], p)
		}
	}
	for key, same := range named {
		geometry := same[0].Geometry
		if len(same) > 1 {
			geometry = client.Union(same)
		}
		footprints[key] = string(pretty.Ugly(geometry))
	}
	if len(footprints) == 0 {
		return nil, fmt.Errorf(`%s has no Feature with a geometry and the property "name"`, path)
	}
	return footprints, nil
}

// place returns the footprint of the place that a row names, or "".
func (c *converter) place(f *Feature) (string, error) {
	name := c.item.columns.value(c.options.PlaceColumn)
	footprint := c.footprints[client.PlaceKey(name)]
	switch {
	case footprint == "":
		f.unknownPlace = name
	case len(footprint) > maxFootprint:
		return "", fmt.Errorf("the outline of %.80q is over %d KiB, and each of its records would hold it; simplify it, as with ogr2ogr -simplify 0.001", name, maxFootprint>>10)
	default:
		f.placed, c.item.columns = true, slices.DeleteFunc(c.item.columns, func(f field) bool { return f.name == placedBy })
	}
	return footprint, nil
}

// notePlace counts what place has made of a row.
func (s *Summary) notePlace(f *Feature) {
	const examples = 5
	if f.placed {
		s.Placed++
	} else if f.unknownPlace != "" {
		name := fmt.Sprintf("%.40q", f.unknownPlace)
		if s.InUnknownPlaces++; len(s.UnknownPlaces) < examples && !slices.Contains(s.UnknownPlaces, name) {
			s.UnknownPlaces = append(s.UnknownPlaces, name)
		}
	}
}
