package datafile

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

// crsNames are the spellings of the member.
const crsNames = "crs CRS Crs"

// lastCRS returns where the name of such a member last stands in some JSON, or -1.
func lastCRS(json string) int {
	at := -1
	for name := range strings.SplitSeq(crsNames, " ") {
		at = max(at, strings.LastIndex(json, `"`+name+`"`))
	}
	return at
}

// crsOf returns that member of an object, whose text may be cut short.
func crsOf(object string) (crs gjson.Result) {
	for name := range strings.SplitSeq(crsNames, " ") {
		if crs = gjson.Get(object, name); crs.Type != gjson.Null {
			break
		}
	}
	return crs
}

// crs returns the JSON of that member, or "".
func (fs fields) crs() string {
	for _, f := range fs {
		if f.text != "" && len(f.name) == len("crs") && isOneOf(f.name, crsNames) {
			return f.json
		}
	}
	return ""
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
	for member := range strings.SplitSeq(crsNames, " ") {
		if !bytes.Contains(geoJSON, []byte(`"`+member+`"`)) {
			continue
		}
		for _, path := range []string{"", "geometry.", "features.#.", "features.#.geometry."} {
			for _, crs := range gjson.GetBytes(geoJSON, path+member).Array() {
				if name := otherCRS(crs); name != "" {
					return fmt.Errorf("crs names the coordinate system %.80q, which is not known to be WGS 84; convert the file with ogr2ogr -t_srs EPSG:4326", name)
				}
			}
		}
	}
	return nil
}

// checkOuterCRS refuses a whole FeatureCollection by a crs before its features or after them.
func (im *File) checkOuterCRS(head string) error {
	if im.options.AssumeWGS84 || !gjson.Get(head, "features").IsArray() {
		return nil
	}
	if err := checkCRS(crsOf(head)); err != nil {
		return err
	}
	tail, err := io.ReadAll(io.NewSectionReader(im.text, max(0, im.text.size-headSize), headSize))
	if err != nil {
		return err
	}
	// Only a member of the outermost object has one closing brace to spare after it.
	if at := lastCRS(string(tail)); at >= 0 && gjson.Valid("{"+string(tail[at:])) {
		return checkCRS(crsOf("{" + string(tail[at:])))
	}
	return nil
}

// checkOwnCRS looks at the crs of a Feature and of its geometry.
func (it *item) checkOwnCRS(geometry string) error {
	crs := it.members.crs()
	if column := it.columns.crs(); len(it.members) == 0 && strings.HasPrefix(column, "{") { // checkSystem reads text
		crs = column
	}
	if (strings.IndexByte(geometry, 'R') >= 0 || strings.Contains(geometry, "rs")) && lastCRS(geometry) >= 0 {
		crs = cmp.Or(crsOf(geometry).Raw, crs)
	}
	if crs == "" {
		return nil
	}
	return checkNamedCRS(gjson.Parse(crs))
}

// checkNamedCRS goes by the first of a list, which is the horizontal part of a compound system, or the default among several.
func checkNamedCRS(named gjson.Result) error {
	switch {
	case named.IsArray():
		return checkNamedCRS(named.Get("0"))
	case named.IsObject():
		return checkCRS(named)
	case (named.Type == gjson.String || named.Type == gjson.Number) && !mayBeWGS84(named.String()):
		return otherSystem("crs", named.String())
	}
	return nil
}
