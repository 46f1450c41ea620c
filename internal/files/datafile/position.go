package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/dates"
)

// positionLayout says which columns give a record's geometry.
type positionLayout struct {
	lon, lat   axis
	pointNamed bool // by flags: it beats a Feature's geometry
	shape      string
	box        [4]axis  // west, south, east and north
	pair       string   // one column with both coordinates
	paired     [2]axis  // its longitude and its latitude
	latFirst   bool     // in pair
	systems    []string // the columns that name each row's coordinate system
	datum      string   // a column that may, or that is about heights
	late       bool     // later rows may have properties that the first lack
	// assumeWGS84 lets pass whatever system a row names.
	assumeWGS84 bool
}

func (p *positionLayout) choose(s *sample, o *Options, survey func() *evidence) error {
	p.pointNamed, p.assumeWGS84 = o.Lon != "", o.AssumeWGS84
	if s.isExported() && !p.pointNamed { // its other columns are properties, which say nothing of these
		p.lon, p.lat, p.shape = axis{axisKind: longitude, degrees: "longitude"}, axis{axisKind: latitude, degrees: "latitude"}, "geometry"
		return nil
	}
	lon, lat := o.Lon, o.Lat
	if !p.pointNamed {
		var doubt error
		lon, lat = findPoint(s)
		lon, lat, doubt = preferNamedAxes(s, lon, lat)
		if p.shape = s.find(shapeNames, nil); doubt != nil && p.shape == "" && !s.hasMember("geometry") {
			return doubt
		}
		if box := findBox(s); lon != "" && (lon == box[0].degrees || lon == box[2].degrees) { // that is only a corner
			lon, lat = "", ""
		} else if pair, _ := findPair(s); lon+lat+p.shape+pair+box[0].degrees == "" && !s.hasMember("geometry") {
			if lon, lat, doubt = findNestedPoint(s); doubt != nil {
				return doubt
			}
		}
	}
	if (lon == "") != (lat == "") {
		if lone := lon + lat; !isOneOf(key(lone), "x y long") && !s.hasMember("geometry") && p.shape == "" {
			return errors.New("the column " + lone + " is half of a position; name both halves with --lon and --lat; " + s.listNames())
		}
		lon, lat = "", ""
	}
	if !p.pointNamed && seemSwapped(s, lon, lat) {
		return fmt.Errorf("most of %s is beyond 90°, and none of %s, so the two seem swapped; say which is which with --lon and --lat", lat, lon)
	}
	first := s
	s = s.withLater()
	p.lon, p.lat = longitude.newAxis(s, lon), latitude.newAxis(s, lat)
	isNegative := func(v string) bool { return strings.HasPrefix(v, "-") }
	for _, a := range []*axis{&p.lon, &p.lat} {
		a.mayLackHemisphere = first.isUnseen(a.hemispheres) && (!s.isTable || first.share(lon, isNegative)+first.share(lat, isNegative) > 0)
	}
	if lon == "" {
		p.late = s.cut && !s.isTable
		p.box = findBox(s)
		p.pair, p.latFirst = findPair(s)
		p.paired = [2]axis{longitude.wholeAxis(s, p.pair, s.header(p.pair)), latitude.wholeAxis(s, p.pair, s.header(p.pair))}
	}
	if p.lon.hasUnnamedMinutes(s) && p.lat.hasUnnamedMinutes(s) {
		p.lon.minutes, p.lat.minutes = p.lon.next(s), p.lat.next(s)
		if x, y := p.lon.next(s), p.lat.next(s); strings.HasPrefix(x, "column_") && strings.HasPrefix(y, "column_") && s.share(x, isQuantity) > 0.5 {
			p.lon.seconds, p.lat.seconds = x, y
		}
	}
	// Two columns of hemispheres belong to the coordinates that they follow, unless their names may say otherwise.
	if x, y := p.lon.next(s), p.lat.next(s); longitude.holdsHemispheres(s, x) && latitude.holdsHemispheres(s, y) {
		for a, name := range map[*axis]string{&p.lon: x, &p.lat: y} {
			if h := a.heading(name); h.ofAxis || len(h.stem) <= 2 || strings.HasPrefix(name, "column_") {
				a.hemispheres = name
			} else {
				a.doubtful = name
			}
		}
	}
	p.lon.readHeaders(s, &p.lat)
	p.lat.readHeaders(s, &p.lon)
	if p.pointNamed {
		p.lon.doubtful, p.lat.doubtful = "", ""
	}
	isX := key(lon) == "x"
	for _, a := range p.axes() {
		if a.signs = func() signs { return survey().lat }; a.axisKind == longitude {
			stated := o.Lon360 || strings.Contains(s.header(a.degrees), "360") || a.oneSided
			a.signs = func() signs { return survey().lon }
			a.to360 = func() bool { return stated || (p.pointNamed || !isX) && survey().lon.runTo360() }
		}
	}
	if o.AssumeWGS84 {
		return nil
	}
	return p.chooseSystem(s, isX || lon == "")
}

// axes returns all that read a column.
func (p *positionLayout) axes() []*axis {
	all := []*axis{&p.lon, &p.lat, &p.paired[0], &p.paired[1], &p.box[0], &p.box[1], &p.box[2], &p.box[3]}
	return slices.DeleteFunc(all, func(a *axis) bool { return a.degrees == "" })
}

// chooseSystem refuses a header that is not known to be of WGS 84, and finds the columns that name the system of each row.
// Plain is set unless the position is in columns that are named for latitude and longitude.
func (p *positionLayout) chooseSystem(s *sample, plain bool) error {
	headers := []string{s.header(p.shape)}
	for _, a := range p.axes() {
		headers = append(headers, s.header(a.degrees)+a.saidOfParts)
	}
	if (p.shape != "" || len(headers) > 1) && (p.pointNamed || !s.hasMember("geometry")) {
		for i, header := range headers {
			if said := cmp.Or(unknownInHeader(header), cityInHeader(header)); said != "" && (i > 0 || !isOneOf(said, "wkt geojson json")) {
				return dates.Question(fmt.Sprintf("%q in the header %.80q is not known to mean degrees of WGS 84. If it means west or south, write that; if it names another system, "+
					"convert the file with ogr2ogr -t_srs EPSG:4326; or give --assume-wgs84 to take the numbers as they are", said, header))
			}
		}
		for _, k := range []axisKind{longitude, latitude} {
			if reversed, _, _ := k.isReversed(s, p.shape, s.header(p.shape), false); reversed && p.shape != "" && p.lon.degrees == "" {
				return fmt.Errorf("the file gives each %s in degrees %s, which the shapes in %s cannot be; change their signs, or give --assume-wgs84 to take them as they are", k.name, k.letters[1:], p.shape)
			}
		}
		if said := s.notes.otherSystem(); said != "" {
			return otherSystem("a line above the header", said)
		}
	}
	// Beside latitude and longitude, a column such as epsg is about the easting and the northing, if there are any.
	projected := !plain && s.first(func(name string) bool {
		return slices.ContainsFunc(wordsOf(name), func(word string) bool { return isOneOf(word, "easting eastings northing utm x xcoord") })
	}) != ""
	p.systems = s.filter(func(name string) bool {
		return namesSystems(name) || !projected && isOneOf(key(name), "crs srs srid epsg epsgcode coordinatesystem coordinatereferencesystem spatialreference") &&
			s.share(name, func(v string) bool { return strings.HasPrefix(v, "{") }) == 0 // checkOwnCRS reads those
	})
	if len(p.systems) == 0 {
		p.datum = s.find("datum", nil)
	}
	return nil
}

// checkSystem refuses a row unless the system that it names is known to be like WGS 84.
func (p *positionLayout) checkSystem(it *item) error {
	for _, name := range p.systems {
		if system := it.columns.value(name); system != "" && system != it.goodSystem {
			if !mayBeWGS84(system) {
				return otherSystem(name, system)
			}
			it.goodSystem = system
		}
	}
	if datum := it.columns.value(p.datum); datum != "" && isOtherDatum(datum) {
		return otherSystem(p.datum, datum)
	}
	return nil
}

// findPoint takes the usual names, or else the only pair such as site_lat and site_lon.
func findPoint(s *sample) (lon, lat string) {
	find := func(k axisKind, names string) (usual, only string) {
		usual = s.find(names, func(name string) bool {
			return k.holdsDegrees(s, name) && !holdsLengths(s, name)
		})
		others := s.filter(func(name string) bool {
			h := k.heading(name)
			return h.ofAxis && !h.stemIsLast && k.holdsDegrees(s, name)
		})
		if len(others) == 2 && k.heading(others[1]).has(secondWords) { // lat_d, lat_m and lat_s
			if a := k.newAxis(s, others[0]); a.seconds == others[1] {
				others = others[:1]
			}
		}
		if len(others) == 1 {
			only = others[0]
		}
		return usual, only
	}
	lon, onlyLon := find(longitude, lonNames)
	lat, onlyLat := find(latitude, latNames)
	if (lon == "" || lat == "") && onlyLon != "" && onlyLat != "" && onlyLon != onlyLat {
		return onlyLon, onlyLat
	}
	return lon, lat
}

// preferNamedAxes checks x, y and long, which may be a row's number, a place in a plot or a length, against the unused columns of degrees.
func preferNamedAxes(s *sample, lon, lat string) (_, _ string, doubt error) {
	box := findBox(s)
	named := func(k axisKind) []string {
		return s.filter(func(name string) bool {
			h := k.heading(name)
			return h.ofAxis && !h.isFraction() && k.holdsDegrees(s, name) && s.share(name, hasDigit) > 0.5 && !holdsLengths(s, name) &&
				!hasWord(name, "delta diff offset error err uncertainty accuracy precision sd std sigma") &&
				!slices.ContainsFunc(box[:], func(a axis) bool { return a.degrees == name })
		})
	}
	lons, lats := named(longitude), named(latitude)
	isX, isY := key(lon) == "x", key(lat) == "y"
	isRival := func(name string) bool { return name != lon && longitude.heading(name).stem == "" }
	// Beside x and y that may be degrees, release_lon may be another place.
	mayBeOther := func(name string) bool {
		return isX && isY && longitude.heading(name).stem != "" && longitude.fits(s, lon) && latitude.fits(s, lat)
	}
	switch {
	case lon == "" || lat == "":
	case (isX || isY) && len(lons) == 1 && len(lats) == 1 && lons[0] != lats[0] && !longitude.heading(lons[0]).stemIsLast && !latitude.heading(lats[0]).stemIsLast && !mayBeOther(lons[0]):
		return lons[0], lats[0], nil
	case isX != isY, isX && len(lons) > 0 && len(lats) > 0, key(lon) == "long" && len(lons) > len(lats) && slices.ContainsFunc(lons, isRival):
		doubt = fmt.Errorf("are %s and %s the position of a record? Name its columns with --lon and --lat; %s", lon, lat, s.listNames())
	}
	return lon, lat, doubt
}

// fits holds if most of a column could be degrees of the axis.
func (k axisKind) fits(s *sample, name string) bool {
	return s.share(name, func(v string) bool { d, ok := readDegrees(v, k.letters); return ok && d.size <= k.limit }) > 0.5
}

// seemSwapped holds if most latitudes could only be longitudes, and every longitude could be a latitude.
func seemSwapped(s *sample, lon, lat string) bool {
	onlyLon := func(v string) bool {
		d, ok := readDegrees(v, latitude.letters)
		return ok && d.size > 90 && d.size <= 180
	}
	distinct := slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(s.values(lat), func(v string) bool { return !onlyLon(v) }))))
	return len(distinct) > 2 && s.share(lat, onlyLon) > 0.5 && s.share(lon, onlyLon) == 0
}

// findPair looks for a column such as lat_lon, whose header gives the order of the two numbers in its cells.
func findPair(s *sample) (name string, latFirst bool) {
	name = s.first(func(name string) bool {
		lower := strings.ToLower(name)
		return strings.Contains(lower, "lat") && (strings.Contains(lower, "lon") || strings.Contains(lower, "lng")) &&
			s.share(name, func(v string) bool {
				a, b := cutPair(v)
				_, northSouth := readDegrees(a, latitude.letters)
				_, eastWest := readDegrees(a, longitude.letters)
				return b != "" && (northSouth || eastWest)
			}) > 0.5
	})
	lower := strings.ToLower(name)
	return name, strings.Index(lower, "lat") < max(strings.Index(lower, "lon"), strings.Index(lower, "lng"))
}

// cutPair splits "(41.5, -70.6)", "41,5; -70,6" and "41.5 -70.6". It returns nothing for other text.
func cutPair(text string) (first, second string) {
	if text == "" {
		return "", ""
	}
	for _, separator := range []string{";", "/", ", ", ",", " "} {
		if parts := strings.Split(strings.Trim(text, "()[] "), separator); len(parts) == 2 && (separator != "," && separator != " " || strings.Contains(text, ".")) {
			return strings.TrimSpace(parts[0]), strings.TrimSpace(parts[1])
		}
	}
	return "", ""
}

func (p *positionLayout) splitPair(columns fields) (lon, lat string) {
	if lon, lat = cutPair(columns.value(p.pair)); p.latFirst {
		return lat, lon
	}
	return lon, lat
}

func (p *positionLayout) readPair(columns fields) (string, error) {
	lon, lat := p.splitPair(columns)
	if lon == "" || lat == "" {
		return "", fmt.Errorf("%s: %.60q is not two coordinates", p.pair, columns.value(p.pair))
	}
	both := positionLayout{lon: p.paired[0], lat: p.paired[1]}
	return both.point(lon, lat, columns)
}

// findBox looks for four columns of degrees such as west, min_lon and westBoundLongitude.
func findBox(s *sample) (box [4]axis) {
	for i, side := range []string{"west min", "south min", "east max", "north max"} {
		k := [...]axisKind{longitude, latitude}[i%2]
		var names []string
		for word := range strings.FieldsSeq(side) {
			for name := range strings.FieldsSeq(k.words + " " + "xy"[i%2:i%2+1]) {
				names = append(names, word+name, name+word, word+"bound"+name)
				for _, letter := range strings.ToLower(k.letters) {
					names = append(names, word+name+string(letter), name+word+string(letter))
				}
			}
		}
		name := s.find(strings.Fields(side)[0]+" "+strings.Join(names, " "), func(name string) bool {
			return !holdsLengths(s, name) && k.fits(s, name)
		})
		if name == "" {
			return [4]axis{}
		}
		// The name says which side it is, so only a last letter, or what follows in brackets, can give a hemisphere.
		words, unit := wordsOf(name), ""
		if header := s.header(name); strings.ContainsAny(header, "([") {
			unit = header[strings.IndexAny(header, "(["):]
		} else if last := words[len(words)-1]; len(last) == 1 {
			unit = last
		}
		box[i] = k.wholeAxis(s, name, unit)
	}
	return box
}

func (p *positionLayout) String() string {
	point := p.pair
	if p.lon.degrees != "" {
		point = p.lon.String() + ", " + p.lat.String()
	} else if p.box[0].degrees != "" {
		point = "the box " + join(", ", p.box[0].degrees, p.box[1].degrees, p.box[2].degrees, p.box[3].degrees)
	}
	return join(", or ", p.shape, point)
}

// geometry returns a row's GeoJSON geometry, or "" if it has none, and the
// columns that it then stands for.
func (p *positionLayout) geometry(it *item) (geometry string, from [2]string, err error) {
	lon, lat := it.columns.value(p.lon.degrees), it.columns.value(p.lat.degrees)
	hasPoint, inColumns := lon != "" && lat != "", true
	switch own, shape := it.members.get("geometry"), it.columns.value(p.shape); {
	case own.text != "" && (!p.pointNamed || !hasPoint):
		geometry, inColumns = own.json, false
	case shape != "":
		if geometry, err = readShape(shape); err != nil {
			return "", from, fmt.Errorf("%s: %w", p.shape, err)
		}
		from[0] = p.shape
	case hasPoint:
		geometry, err = p.point(lon, lat, it.columns)
		from = [2]string{p.lon.degrees, p.lat.degrees}
	case it.columns.value(p.pair) != "":
		geometry, err = p.readPair(it.columns)
	case p.box[0].degrees != "":
		geometry, err = p.readBox(it.columns)
	default:
		if geometry, from = it.bareGeometry(); geometry == "" && p.late {
			err = lateCoordinates(it)
		}
	}
	switch {
	case p.assumeWGS84 || geometry == "" && err == nil:
	case inColumns && p.checkSystem(it) != nil:
		err = p.checkSystem(it)
	case err == nil:
		err = it.checkOwnCRS(geometry)
	}
	return geometry, from, err
}

// lateCoordinates refuses a row whose position is in properties that the first rows lack.
func lateCoordinates(it *item) error {
	find := func(names string) int {
		return slices.IndexFunc(it.columns, func(f field) bool {
			return len(f.name) > 1 && it.columns.value(f.name) != "" && isOneOf(key(f.name), names)
		})
	}
	if lat := find(latNames); lat >= 0 {
		if lon := find(lonNames); lon >= 0 {
			return fmt.Errorf("the first rows have no position, and this one has: give --lon %s --lat %s", it.columns[lon].name, it.columns[lat].name)
		}
	}
	return nil
}

func (p *positionLayout) point(lon, lat string, columns fields) (string, error) {
	x, err := p.lon.read(lon, columns)
	if err != nil {
		return "", err
	}
	y, err := p.lat.read(lat, columns)
	return pointGeometry(x, y), err
}

func (p *positionLayout) readBox(columns fields) (geometry string, err error) {
	var sides [4]float64
	for i := range p.box {
		text := columns.value(p.box[i].degrees)
		if text == "" {
			return "", nil
		}
		if sides[i], err = p.box[i].read(text, columns); err != nil {
			return "", err
		}
	}
	for i, a := range p.box[:2] { // the least of degrees west is the eastern side
		if (a.reversed || a.hemispheres != "") && sides[i] > sides[i+2] && sides[i] <= 0 && strings.Contains(key(a.degrees), "min") {
			sides[i], sides[i+2] = sides[i+2], sides[i]
		}
	}
	if sides[0] > sides[2] && sides[0]*sides[2] > 0 && sides[0]-sides[2] < 90 { // likelier swapped or unsigned than most of the globe
		return "", fmt.Errorf("%s is east of %s; longitudes west of Greenwich are negative", p.box[0].degrees, p.box[2].degrees)
	}
	return boxGeometry(sides[0], sides[1], sides[2], sides[3])
}
