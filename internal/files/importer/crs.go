package importer

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/dates"
)

// likeWGS84 has the EPSG codes of WGS 84, and of the systems in degrees that lie within about 2 m of it:
// NAD83, ETRS89, GDA94, GDA2020, NZGD2000, SIRGAS 2000, RGF93, SWEREF99, JGD2000, JGD2011 and CGCS2000.
const likeWGS84 = "4326 4979 4269 4617 4152 4759 6318 4258 4937 4283 7844 4167 4674 4171 4619 4612 6668 4490"

var systemForms = sync.OnceValue(func() (forms struct{ code, like, other *regexp.Regexp }) {
	forms.code = regexp.MustCompile(`(?i)(?:^|(?:epsg|esri|srid)(?:.*[^\d.])?)(\d{4,6})\)?$`)
	forms.like = regexp.MustCompile(`(?i)crs[ :]?8[34]|wgs[ _-]?(?:19)?84|nad[ _-]?(?:19)?83|etrs`)
	forms.other = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:nad[ _-]?(?:19)?27|crs27|north american (?:datum )?(?:of )?1927|ed[ _-]?50|european (?:datum )?1950|` +
		`osgb|agd|nzgd[ _-]?(?:19)?49|sad[ _-]?69|tokyo|pulkovo|ntf|old hawaiian|gcj|utm|mercator|lambert|state ?plane|rad(?:ians?)?|grads?|gon)(?:$|[^a-z])`)
	return forms
})

// isOtherSystem holds for text that names a coordinate system, unless that is like WGS 84.
func isOtherSystem(text string) bool {
	if code := systemForms().code.FindStringSubmatch(text); code != nil {
		return !isOneOf(code[1], likeWGS84)
	}
	return systemForms().other.MatchString(text)
}

func otherSystem(where, name string) error {
	return dates.Question(fmt.Sprintf("%s names the coordinate system %.80q, which is not WGS 84; convert the file with "+
		"ogr2ogr -t_srs EPSG:4326, or give --assume-wgs84 to take its numbers as they are", where, name))
}

// checkCRS takes the crs member that GeoJSON had before RFC 7946.
func checkCRS(crs gjson.Result) error {
	if crs.Type == gjson.Null {
		return nil
	}
	name := cmp.Or(crs.Str, crs.Get("properties.name").Str, crs.Get("properties.code").String(), crs.Get("properties.href").Str, crs.Raw)
	if forms := systemForms(); !isOtherSystem(name) && (forms.code.MatchString(name) || forms.like.MatchString(name)) {
		return nil
	}
	return otherSystem("crs", name)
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
	crs := it.columns.get("crs").json
	if len(it.members) > 0 {
		crs = it.members.get("crs").json
	}
	if strings.Contains(geometry, `"crs"`) {
		crs = cmp.Or(gjson.Get(geometry, "crs").Raw, crs)
	}
	if !strings.HasPrefix(crs, "{") {
		return nil
	}
	return checkCRS(gjson.Parse(crs))
}
