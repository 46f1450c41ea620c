package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/dates"
)

func otherSystem(where, name string) error {
	return dates.Question(fmt.Sprintf("%s names the coordinate system %.80q, which is not known to be WGS 84; convert the file with "+
		"ogr2ogr -t_srs EPSG:4326, or give --assume-wgs84 to take its numbers as they are", where, name))
}

// otherCRS returns the name in the crs member that GeoJSON had before RFC 7946, unless it is that of WGS 84.
func otherCRS(crs gjson.Result) string {
	name := cmp.Or(crs.Str, crs.Get("properties.name").Str, crs.Get("properties.code").String(), crs.Get("properties.href").Str, crs.Raw)
	if crs.Type == gjson.Null || isWGS84(name) {
		return ""
	}
	return name
}

func checkCRS(crs gjson.Result) error {
	if name := otherCRS(crs); name != "" {
		return otherSystem("crs", name)
	}
	return nil
}

// CheckPlaces refuses a GeoJSON file of areas if any part of it names another system than WGS 84.
func CheckPlaces(geoJSON []byte) error {
	if !bytes.Contains(geoJSON, []byte(`"crs"`)) {
		return nil
	}
	for _, path := range []string{"crs", "geometry.crs", "features.#.crs", "features.#.geometry.crs"} {
		for _, crs := range gjson.GetBytes(geoJSON, path).Array() {
			if name := otherCRS(crs); name != "" {
				return fmt.Errorf("crs names the coordinate system %.80q, which is not known to be WGS 84; convert the file with ogr2ogr -t_srs EPSG:4326", name)
			}
		}
	}
	return nil
}

// checkOuterCRS refuses a whole FeatureCollection by a crs before its features or after them.
func (im *Import) checkOuterCRS(head string) error {
	if im.options.AssumeWGS84 || !gjson.Get(head, "features").IsArray() {
		return nil
	}
	if err := checkCRS(gjson.Get(head, "crs")); err != nil {
		return err
	}
	tail, err := io.ReadAll(io.NewSectionReader(im.file, max(0, im.size-headSize), headSize))
	if err != nil {
		return err
	}
	// Only a member of the outermost object has one closing brace to spare after it.
	if at := strings.LastIndex(string(tail), `"crs"`); at >= 0 && gjson.Valid("{"+string(tail[at:])) {
		return checkCRS(gjson.Get("{"+string(tail[at:]), "crs"))
	}
	return nil
}

// checkOwnCRS looks at the crs of a Feature and of its geometry.
func (it *item) checkOwnCRS(geometry string) error {
	crs := it.members.get("crs").json
	if column := it.columns.get("crs").json; len(it.members) == 0 && strings.HasPrefix(column, "{") { // checkSystem reads text
		crs = column
	}
	if strings.Contains(geometry, `"crs"`) {
		crs = cmp.Or(gjson.Get(geometry, "crs").Raw, crs)
	}
	switch named := gjson.Parse(crs); {
	case named.IsObject():
		return checkCRS(named)
	case (named.Type == gjson.String || named.Type == gjson.Number) && !mayBeWGS84(named.String()):
		return otherSystem("crs", named.String())
	}
	return nil
}
