package sources

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/model/property"
)

// DerivedID is the form, after any prefix, of an id that an import has made from a row's values.
const DerivedID = `[0-9a-f]{24}(?:-\d+)?$`

var derivedID = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(DerivedID) })

// spelledTime matches what a column of dates, years or times of day may hold. An import keeps those beside the time that it has read.
var spelledTime = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:.{0,24}\d:\d\d.{0,20}|\d{1,4}[-/. ]\w{1,9}[-/. ]\d{1,4}|\w{3,9} \d\d?, \d{4}|(?:19|20)\d\d|[12]\d{7,13})$`)
})

// MayBeTime reports whether a value looks like a time, however that is spelled.
func MayBeTime(text string) bool { return spelledTime().MatchString(text) }

// Facts are hashes of what a record says, by which an archive that never sees its row knows it under another id.
type Facts struct {
	// Time is the same for two records of the same time.
	Time uint64
	all  map[uint64]factKind
	// derived is said of its id, and undated of a record that has only a span, which a whole table may have been given.
	derived, undated bool
}

// factKind says how a value counts. One that is of several kinds takes the last.
type factKind uint8

const (
	absent   factKind = iota
	repeated          // an import has made it of other values, so it does not count
	timely
	plain
	worded // a text with a letter, other than the id, which may be a name
)

// FactsOf counts a value once, however many properties have it, and all times as one.
func FactsOf(id string, feature []byte) Facts {
	rec := gjson.ParseBytes(feature)
	properties := rec.Get("properties")
	instant := properties.Get("datetime").Str
	f := Facts{Time: xxh3.HashString(instant + "/" + properties.Get("start_datetime").Str), derived: derivedID().MatchString(id), undated: instant == ""}
	f.all = map[uint64]factKind{f.Time: timely}
	if place := rec.Get("geometry.coordinates"); place.Exists() {
		f.all[xxh3.HashString(place.Raw)] = plain
	}
	for name, value := range properties.ForEach {
		text, kind := strings.TrimSpace(value.String()), plain
		switch _, isTime := property.ParseTime(value.Str); {
		case isTime != 0 || text == "" || strings.HasPrefix(name.Str, "tidewater:"):
			continue
		case name.Str == "description" && repeatsColumns(rec), value.IsArray() && repeatsList(properties, value.Array()):
			kind = repeated
		case MayBeTime(text):
			kind = timely
		case strings.ContainsFunc(value.Str, unicode.IsLetter) && !strings.HasSuffix(id, text):
			kind = worded
		}
		fact := xxh3.HashString(text)
		f.all[fact] = max(f.all[fact], kind)
	}
	return f
}

// repeatsList reports whether some property is a text that has all the items of a list.
func repeatsList(properties gjson.Result, items []gjson.Result) bool {
	for _, value := range properties.ForEach {
		if !slices.ContainsFunc(items, func(item gjson.Result) bool { return item.Str == "" || !strings.Contains(value.Str, item.Str) }) {
			return true
		}
	}
	return false
}

// lacks counts an older record's facts of at least some kind: those that f does not have, and all.
func (f Facts) lacks(old Facts, least factKind) (n, of int) {
	for fact, kind := range old.all {
		if kind < least {
			continue
		}
		if of++; f.all[fact] == absent {
			n++
		}
	}
	return n, of
}

// MayCorrect reports whether a new record may be an older one, which its sender is not known to have deleted.
func (f Facts) MayCorrect(old Facts) bool {
	n, of := f.lacks(old, timely)
	return (f.derived || old.derived) && f.Time == old.Time && n <= min(1, of-2)
}

// MaySucceed reports whether a new record may be one that its sender has deleted.
func (f Facts) MaySucceed(old Facts, among Crowd) bool {
	if f.derived || old.derived {
		return f.Resembles(old, among)
	}
	n, _ := f.lacks(old, timely)
	return n == 0
}

// Resembles reports whether f has half of a record's values. Unless it has that one's time, or lacks only that or one value,
// they must set it apart from a crowd.
func (f Facts) Resembles(old Facts, among Crowd) bool {
	n, of := f.lacks(old, timely)
	if n*2 > of {
		return false
	}
	besideTime, _ := f.lacks(old, plain)
	return n <= 1 || besideTime == 0 || f.HasInstantOf(old) || !among.hasAllShared(f, old)
}

// HasInstantOf reports whether two records have the same time, which is not a mere span.
func (f Facts) HasInstantOf(old Facts) bool { return f.Time == old.Time && !f.undated }
