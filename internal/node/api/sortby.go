package api

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

var orders = map[string]query.Order{
	"-datetime": query.Newest, "newest": query.Newest, "-properties.datetime": query.Newest,
	"datetime": query.Oldest, "oldest": query.Oldest, "properties.datetime": query.Oldest,
	"-relevance": query.Relevance, "relevance": query.Relevance,
	"distance": query.Nearest,
}

// maxSortKeys are those of the order, and the two that break its ties.
const maxSortKeys = 3

// foreignOrder is a key that holds a direction or a second key, as other systems write those. After "properties." any name is taken.
var foreignOrder = regexp.MustCompile(`(?i)^[+\p{Pd}−!]|[\s;][+-]\pL|[\s:.]+(asc|desc)(ending)?$|^(asc|desc)[(:]`)

// order reads sortby and near. It takes further keys only if they say how ties are broken anyway.
func (p params) order(oneArchive bool) (query.Order, *query.Basis, error) {
	order, by, known := query.Newest, (*query.Basis)(nil), true
	if keys := p["sortby"]; len(keys) > 0 {
		order, by, known = parseSortKey(strings.TrimSpace(keys[0])) // a + that was not escaped in a URL arrives as a space
		ties := strings.NewReplacer("+", "", " ", "").Replace(strings.Join(keys[1:], ","))
		known = known && (ties == "" || ties == "collection" || ties == "collection,id" || ties == "id" && oneArchive)
	}
	switch {
	case !known:
		return 0, nil, badRequest("sortby: %.80q is not supported; give -datetime (newest first), +datetime (oldest first), -relevance (best first), "+
			"+distance (nearest first), or + or - and a property that holds numbers or times, and then at most +collection,+id", strings.Join(p["sortby"], ","))
	case order == query.Nearest:
		near, err := parseNear(p["near"])
		return order, &query.Basis{Near: near}, err
	case p["near"] != nil:
		return 0, nil, badRequest("near needs sortby=distance; to search only around a point, give bbox or intersects")
	}
	return order, by, nil
}

func parseSortKey(key string) (_ query.Order, _ *query.Basis, known bool) {
	if order, ok := orders[strings.TrimPrefix(key, "+")]; ok {
		return order, nil, key[0] != '+' || order == query.Oldest || order == query.Nearest
	}
	order, field := query.Least, strings.TrimPrefix(key, "+")
	if strings.HasPrefix(key, "-") {
		order, field = query.Greatest, key[1:]
	}
	name := strings.TrimPrefix(field, "properties.")
	_, namesOrder := orders[field]
	holdsText := record.IsCore(name) && !strings.HasSuffix(name, "_datetime")
	isMember := slices.Contains([]string{"id", "collection", "geometry", "bbox"}, field)
	isForeign := name == field && foreignOrder.MatchString(field)
	return order, &query.Basis{Property: name}, name != "" && len(name) <= property.MaxName && !namesOrder && !holdsText && !isMember && !isForeign
}

func parseNear(texts []string) (near geo.Origin, err error) {
	if len(texts) != 2 {
		return near, badRequest("sortby=distance needs near: a longitude and a latitude")
	}
	lon, errLon := strconv.ParseFloat(strings.TrimSpace(texts[0]), 64)
	lat, errLat := strconv.ParseFloat(strings.TrimSpace(texts[1]), 64)
	if near = (geo.Origin{Lon: lon, Lat: lat}); cmp.Or(errLon, errLat, near.Check()) != nil {
		return near, badRequest("near must be a longitude from -180 to 180, and then a latitude from -90 to 90")
	}
	return near, nil
}
