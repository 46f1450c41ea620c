package sources

import (
	"regexp"
	"strings"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/model/property"
)

// DerivedID is the form, after any prefix, of an id that an import has made from a row's values.
const DerivedID = `[0-9a-f]{24}(?:-\d+)?$`

var derivedID = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(DerivedID) })

// Facts are hashes of what a record says, by which an archive that never sees its row knows it under another id.
type Facts struct {
	// Time is the same for two records of the same time.
	Time    uint64
	all     map[uint64]bool
	derived bool
}

// FactsOf counts a value once, however many properties have it, and all times as one.
func FactsOf(id string, feature []byte) Facts {
	properties := gjson.GetBytes(feature, "properties")
	f := Facts{Time: xxh3.HashString(properties.Get("datetime").Str + "/" + properties.Get("start_datetime").Str), derived: derivedID().MatchString(id)}
	f.all = map[uint64]bool{f.Time: true}
	if place := gjson.GetBytes(feature, "geometry.coordinates"); place.Exists() {
		f.all[xxh3.HashString(place.Raw)] = true
	}
	for name, value := range properties.ForEach {
		if _, isTime := property.ParseTime(value.Str); isTime == 0 && value.String() != "" && !strings.HasPrefix(name.Str, "tidewater:") {
			f.all[xxh3.HashString(value.String())] = true
		}
	}
	return f
}

func (f Facts) lacks(old Facts) (n int) {
	for fact := range old.all {
		if !f.all[fact] {
			n++
		}
	}
	return n
}

// MayCorrect reports whether a new record may be an older one, which its sender is not known to have deleted.
func (f Facts) MayCorrect(old Facts) bool {
	return (f.derived || old.derived) && f.Time == old.Time && f.lacks(old) <= min(1, len(old.all)-2)
}

// MaySucceed reports whether a new record may be one that its sender has deleted.
func (f Facts) MaySucceed(old Facts) bool {
	return f.lacks(old) == 0 || (f.derived || old.derived) && f.lacks(old)*2 <= len(old.all)
}
