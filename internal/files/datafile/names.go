package datafile

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// The usual names of columns, as keys, best first. Row numbers such as fid are
// not ids: a second file would replace the records of the first.
const (
	idNames = "id occurrenceid eventid recordid uuid guid globalid identifier catalognumber " +
		"observationid sampleid incidentid reportid"
	timeNames = "startdatetime begindatetime datetime eventdate startdate begindate datestart datebegin date timestamp " +
		"starttime begintime start begin time eventtime observedat observedon observed observationdate " +
		"sampledate surveydate opendate epoch datetimeoriginal"
	yearNames       = "year yr yy yyyy"
	monthNames      = "month mon mo"
	dayNames        = "day dy dd dayofmonth date"
	shortMonthNames = "mm m mn mth mnth mnt monthnum monthnumber monthno monthname monthofyear mes monat mois mese maand"
	shortDayNames   = "d da dom daynum daynumber dayno dia tag jour giorno dag"
	minuteNames     = "minute min mi mm mn"
	dayOfYearNames  = "dayofyear doy yday yearday jday julianday startdayofyear"
	clockNames      = "time timeofday localtime starttime begintime"
	endNames        = "enddatetime enddate dateend endtime end"
	zoneNames       = "timezone tz cztimezone utcoffset"
	lonNames        = "longitude decimallongitude lon lng long beginlon startlon startlongitude beginlongitude x"
	latNames        = "latitude decimallatitude lat beginlat startlat startlatitude beginlatitude y"
	shapeNames      = "geometry footprintwkt wkt geom thegeom"
	titleNames      = "title name subject headline scientificname eventtype sitename stationname site station"
	// These may end a longer name, as in EVENT_NARRATIVE.
	textNames = "description narrative abstract summary remarks notes note comments comment details text " +
		"samplingprotocol habitat vernacularname locality"
	keywordNames    = "keywords keyword tags"
	instrumentNames = "instruments instrument sensor"
	allNames        = idNames + " " + timeNames + " " + endNames + " " + lonNames + " " + latNames + " " + shapeNames + " " +
		titleNames + " " + textNames + " " + keywordNames + " year month day"
)

// key reduces "Latitude (°N)", "dwc:eventDate" and "lat_dd" to a usual name.
func key(name string) string {
	name = strings.ToLower(name)
	if at := strings.IndexAny(name, "(["); at > 0 {
		name = name[:at]
	}
	for _, prefix := range []string{"dwc:", "dcterms:", "dc:"} {
		name = strings.TrimPrefix(name, prefix)
	}
	words := strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	for len(words) > 1 && isOneOf(words[len(words)-1], "dd deg degrees decimal wgs84 utc gmt local ms") {
		words = words[:len(words)-1]
	}
	return strings.Join(words, "")
}

var wordForms = sync.OnceValue(func() (forms struct {
	marks             *strings.Replacer
	plural, humps, of *regexp.Regexp
}) {
	forms.marks = strings.NewReplacer("'s ", " ", "’s ", " ", "°", " deg ", "º", " deg ", "''", " sec ", `"`, " sec ", "″", " sec ", "'", " min ", "′", " min ")
	forms.plural = regexp.MustCompile(`(?i:(deg(?:ree)?|min(?:ute)?|sec(?:ond)?))\(s\)`)
	forms.humps, forms.of = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`), regexp.MustCompile(`[\p{L}\d]+`)
	return forms
})

// wordsOf cuts "GPSLat (°N)" into gps, lat, deg and n.
func wordsOf(name string) []string {
	forms := wordForms()
	name = forms.plural.ReplaceAllString(name, "$1")
	return forms.of.FindAllString(strings.ToLower(forms.humps.ReplaceAllString(forms.marks.Replace(name), "$1$3 $2$4")), -1)
}

// isOneOf reports whether a word is among names that spaces part.
func isOneOf(word, names string) bool {
	for start := 0; start+len(word) <= len(names); start++ {
		end := start
		for end < len(names) && names[end] != ' ' {
			end++
		}
		if names[start:end] == word {
			return true
		}
		start = end
	}
	return false
}

// knownNames counts the distinct cells that name a column, by a flag or by custom. A row with a date in it is data,
// whatever else it says. Since x and y are also marks for yes, they count only above numbers, or where below is nil.
func (o *Options) knownNames(cells []string, below pattern) int {
	const longestName = 100
	named := o.columns()
	var known []string
	for i, cell := range cells {
		if cell == "" || len(cell) > longestName {
			continue
		}
		k := key(cell)
		usual := isOneOf(k, allNames) && (len(k) > 1 || below == nil || below[i] == numberCell)
		if (usual || slices.ContainsFunc(named, func(c namedColumn) bool { return strings.EqualFold(*c.name, cell) })) && !slices.Contains(known, k) {
			known = append(known, k)
		}
	}
	if len(known) > 0 && slices.ContainsFunc(cells, isDate) {
		return 0
	}
	return len(known)
}
