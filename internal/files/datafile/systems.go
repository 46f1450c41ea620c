package datafile

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// likeWGS84 has the EPSG codes of WGS 84, and of the systems in degrees that lie within about 2 m of it:
// NAD83, ETRS89, GDA94, GDA2020, NZGD2000, SIRGAS 2000, RGF93, SWEREF99, JGD2000, JGD2011 and CGCS2000.
const likeWGS84 = "4326 4979 4269 4617 4152 4759 6318 4258 4937 4283 7844 4167 4674 4171 4619 4612 6668 4490 6326"

// The words that may stand beside the name of such a system, and those that say that the system is not known.
const (
	systemWords = "gcs d datum geodetic geographic geographical geo coordinates coordinate coords system reference horizontal map gps lat lon long lng latitude longitude " +
		"latlon latlong lonlat longlat dd deg degree degrees decimal in of is are the and 2d 3d urn ogc def crs http https www opengis net epsg srid " +
		"proj ellps no defs type init ensemble grs80 harn csrs nsrs2007 2011 ellipsoid assumed forced 0 1 3"
	unknownSystem = "unknown unkwn unk notrecorded notavailable notapplicable notspecified unspecified notprovided notreported unavailable undefined missing none"
	// verticalWords name a datum of heights or depths.
	verticalWords = "mllw mlw mhw mhhw msl mtl mwl mlws mhws lat hat cd chart stnd station navd navd88 ngvd ngvd29 odn ahd nap nhn nn igld igld85 lwd egm96 egm2008 " +
		"cgvd28 cgvd2013 dvr90 nzvd2016 prvd02 taw tidal vertical newlyn sea water tide"
	// coordinateWords may stand in brackets in the header of a coordinate, besides partWords and systemWords.
	coordinateWords = "positive negative pos neg plus minus ve for to from with x y 90 180 360 n s e w nord norte est este ost grad grados graus gradi decimales decimaux decimais " +
		"g eg example ddeg degré degrés degres décimal décimale décimales décimaux decimale decimali grado grau grader graden decimalgrader desimalgrader градусы град 度 signed " +
		"dezimal dezimalgrad dms ddm dm ddmm dddmm ddmmss dddmmss mm ss mmm mmmm approx approximate approximately estimated start end begin centre center centroid mean " +
		"optional required float number numeric degn dege degw degs degreesnorth degreeseast degreeswest degreessouth decdeg decdegrees arc unit units unitless avg smp format"
)

var systemForms = sync.OnceValue(func() (forms struct{ code, like, wkt, other *regexp.Regexp }) {
	forms.code = regexp.MustCompile(`(?i)(?:^|(?:epsg|esri|srid)(?:.*[^\d.])?)(\d{4,6})(?:\.0)?\)?$`)
	// This one is matched against words in lower case, with a space between them.
	forms.like = regexp.MustCompile(`\b(?:crs ?8[34]h?|wgs ?(?:19)?84|wgs$|world geodetic (?:system|survey)(?: of)? (?:19)?84|g\d{3,4}|nad ?(?:19)?83|` +
		`north american(?: datum)?(?: of)? (?:19)?83|etr[sf] ?(?:1989|89|2000)?|european terrestrial reference system 1989|euref ?(?:89|fin)|itrf ?\d*|` +
		`gda ?(?:1994|94|2020)|geocentric datum of australia (?:1994|2020)|nzgd ?2000|sirgas(?: ?2000)?|rgf ?(?:19)?93|sweref ?99|jgd ?20(?:00|11)|cgcs ?2000|` +
		`(?:epsg ?)?(?:` + strings.ReplaceAll(likeWGS84, " ", "|") + `))\b`)
	forms.wkt = regexp.MustCompile(`(?i)^GEO(?:GCS|GCRS|DCRS)\["([^"]*)"`)
	forms.other = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:(?:nad|crs|ed|agd|nzgd|p?sad|twd|wgs|osgb|ch|sk)[ _-]?(?:19)?(?:[0-79]\d|8[0-25-9])(?:$|\D)|(?:agd|north[ _]american[ _]\D*1927|european[ _]\D*19\d\d|` +
		`aratu|(?:lisbon|korean|bermuda|guam|hong[ _]?kong)[ _]?19\d\d|tananarive|palestine[ _]?1923|datum[ _]?73|bd[ _]?72|ngo[ _]?1948|hjorsey|qornoq|nzmg|nztm|bng|ain[ _]el[ _]abd|kandawala|` +
		`kertau|timbalai|kalianpur|everest|bessel|clarke|krass?o[vw]sky|hayford|adindan|minna|corrego|campo[ _]?inchauspe|monte[ _]?mario|roma[ _]?40|amersfoort|rt[ _]?90|kkj|` +
		`ch1903|lv[ _]?(?:03|95)|tm[ _]?(?:65|75)|beijing|xian[ _]?(?:19)?80|hu[ _]?tzu|luzon[ _]?1911|indian[ _]?19\d\d|hartebeesthoek|merchich|nahrwan|ggrs|hd[ _]?72|jtsk|bd[ _]?09|` +
		`osgb|dhdn|mgi|arc[ _]19\d\d|tokyo|pulkovo|potsdam|ntf|old[ _]hawaiian|gcj|utm|mercator|lambert|state ?plane|rad(?:ians?)?|grads|gon)(?:$|[^a-z]))`)
	return forms
})

// beyondWGS84 returns the words of a text that are neither the name of a system like WGS 84 nor among some others, and whether it has such a name.
func beyondWGS84(text, others string) (rest []string, named bool) {
	words := strings.Join(wordForms().of.FindAllString(strings.ToLower(text), -1), " ")
	left := systemForms().like.ReplaceAllString(words, " ")
	return slices.DeleteFunc(strings.Fields(left), func(word string) bool { return isOneOf(word, others) }), left != words
}

// isWGS84 holds only for a name or a code that is known to be of WGS 84, or of a system like it.
func isWGS84(text string) bool {
	forms := systemForms()
	if code := forms.code.FindStringSubmatch(text); code != nil {
		return isOneOf(code[1], likeWGS84) && !forms.other.MatchString(text)
	}
	if name := forms.wkt.FindStringSubmatch(text); name != nil {
		text = name[1]
	}
	rest, named := beyondWGS84(strings.TrimPrefix(text, "not recorded"), systemWords)
	return named && len(rest) == 0
}

// mayBeWGS84 is for what a file gives as its system. It also holds if that says that the system is not known, or only that it is in degrees.
func mayBeWGS84(text string) bool {
	rest, _ := beyondWGS84(text, "")
	beyondDegrees, _ := beyondWGS84(text, "geographic geographical decimal degrees dd lat lon long latitude longitude coordinates")
	return text == "WGS84" || isWGS84(text) || len(rest) > 0 && len(beyondDegrees) == 0 || isOneOf(strings.Join(rest, ""), unknownSystem) || strings.Trim(text, "?") == ""
}

// isOtherDatum is for what a file gives as just its "datum". That may also be one of heights, a height, or German for a date.
func isOtherDatum(text string) bool {
	words := wordsOf(strings.ToLower(text))
	return !mayBeWGS84(text) && (systemForms().other.MatchString(text) || len(text) == len("1927") && allDigits(text) || kindOf(text) == textCell && len(words) > 0 && !startsAsNumber(text) &&
		!slices.ContainsFunc(words, func(word string) bool { return isOneOf(word, verticalWords) }))
}

// namesSystems holds for a column such as geodeticDatum, map_datum or dec_coord_datum_cd.
func namesSystems(name string) bool {
	words := wordsOf(name)
	return isOneOf(key(name), "geodeticdatum horizontaldatum mapdatum") || len(words) > 1 && slices.Contains(words, "datum") &&
		!slices.ContainsFunc(words, func(word string) bool {
			return !isOneOf(word, systemWords+" coord dec cd code name horiz position location dwc")
		})
}

// unknownInHeader returns what the header of a coordinate says that is not known to leave it in degrees of WGS 84, or "". That is the name of
// another system anywhere, or any unknown word in brackets or among its units, which may name a system or, in another language, a hemisphere.
func unknownInHeader(header string) string {
	if said := systemForms().other.FindString(header); said != "" {
		return strings.Trim(said, " _()[]")
	}
	at := strings.IndexAny(header, "([")
	if at < 0 {
		return ""
	}
	rest, _ := beyondWGS84(header[at:], partWords+" "+systemWords+" "+coordinateWords)
	return strings.Join(slices.DeleteFunc(rest, func(word string) bool { return strings.Trim(word, "dmsxº") == "" || len(word) < 4 && allDigits(word) }), " ")
}

// cityInHeader returns a city that the header of a coordinate has in place of WGS 84, or "". Many datums are named for one.
func cityInHeader(header string) string {
	if _, named := beyondWGS84(header, ""); named {
		return ""
	}
	_, city, _ := strings.Cut(dates.PlaceIn(wordsOf(header)), "/")
	return city
}
