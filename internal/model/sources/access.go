package sources

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// A record has two visibilities, its own and its source's, and the stricter holds. Only a write that names the record
// changes the first, and only a setting of that source the second. Embargoes are alike.
//
// The value that holds is stored in the property that the archive enforces. The source's is stored in a mark beside it, and
// so is wherever the records are: at both machines, and in every backup. The record's own has a mark only while the source's covers it.
//
// A forwarded record has a third value, the one that holds at its sender. Only a forward changes that, and it covers as the source's does.
const (
	VisibilityMark    = "tidewater:source_visibility"
	EmbargoMark       = "tidewater:source_embargo_until"
	ownVisibilityMark = "tidewater:own_visibility"
	ownEmbargoMark    = "tidewater:own_embargo_until"

	senderVisibilityMark = "tidewater:sender_visibility"
	senderEmbargoMark    = "tidewater:sender_embargo_until"

	// These repeat a record's own value while that only holds it back. See Guard.
	heldVisibilityMark = "tidewater:own_visibility_held"
	heldEmbargoMark    = "tidewater:own_embargo_held"

	// uneditedMark is on a forwarded record that was last written only to change who may see it. It is a sequence of
	// this archive since which nothing else has written the record, so every other write removes it.
	uneditedMark = "tidewater:source_unedited_since"
)

// Marks are the properties that say where a record's visibility and embargo came from. They count only under the record's source.
var Marks = []string{
	VisibilityMark, EmbargoMark, ownVisibilityMark, ownEmbargoMark, senderVisibilityMark, senderEmbargoMark, heldVisibilityMark, heldEmbargoMark, uneditedMark,
}

// NoEmbargo lifts a source's embargo, as the visibility public lifts its visibility.
const NoEmbargo = "none"

// Access is who may see the records of a source. An empty field leaves that as it was.
type Access struct{ Visibility, Embargo string }

// IsAccess reports whether a property only says who may see its record.
func IsAccess(name string) bool {
	return strings.HasPrefix(name, "tidewater:") && (name == property.VisibilityName || name == property.EmbargoName || slices.Contains(Marks, name))
}

// Check returns an error if a field means nothing. It takes the names that the user knows them by.
func (a Access) Check(visibility, embargo string) (err error) {
	if a.Embargo != "" && a.Embargo != NoEmbargo {
		err = property.CheckEmbargo(embargo, a.Embargo)
	}
	return cmp.Or(property.CheckVisibility(visibility, cmp.Or(a.Visibility, property.Public.String())), err)
}

// Parsed returns what the fields mean.
func (a Access) Parsed() property.Access {
	return property.Access{Visibility: audienceOf(a.Visibility), Embargo: record.Time(embargoRule.strictness(a.Embargo))}
}

func audienceOf(value string) property.Audience {
	return property.AudienceNamed(cmp.Or(value, property.Public.String()))
}

// Stated returns the visibility and the embargo that a Feature says it has.
func Stated(feature []byte) Access {
	values := accessIn(feature)
	return Access{values[property.VisibilityName], values[property.EmbargoName]}
}

// Own returns those that a stored record has whatever its source's are.
func Own(stored []byte) Access {
	values := accessIn(stored)
	return Access{visibilityRule.read(values).own, embargoRule.read(values).own}
}

// SettingOf returns those that it has from its source.
func SettingOf(stored []byte) Access {
	values := accessIn(stored)
	return Access{values[VisibilityMark], values[EmbargoMark]}
}

// Wish returns those of a row's own values that are valid, and hide it.
func Wish(valueOf func(name string) string) Access {
	own := func(r rule) string {
		if valueOf(r.name) == "" && valueOf(r.ownMark) == "" {
			return ""
		}
		values := map[string]string{}
		for _, name := range r.names() {
			values[name] = valueOf(name)
		}
		return r.read(values).own
	}
	hiding := func(a Access) Access {
		if a == (Access{}) || a.Check("", "") != nil || a.Parsed() == (property.Access{}) {
			return Access{}
		}
		return a
	}
	return Access{hiding(Access{Visibility: own(visibilityRule)}).Visibility, hiding(Access{Embargo: own(embargoRule)}).Embargo}
}

// Hiding returns the fields that hide a record at a time.
func (a Access) Hiding(now record.Time) Access {
	is := a.Parsed()
	if is.Visibility == property.Public {
		a.Visibility = ""
	}
	if is.Embargo <= now {
		a.Embargo = ""
	}
	return a
}

// Stricter returns the stricter of each field.
func (a Access) Stricter(b Access) Access {
	return Access{visibilityRule.stricter(a.Visibility, b.Visibility), embargoRule.stricter(a.Embargo, b.Embargo)}
}

// Carriers is for a row that enters another source, and so loses its marks. For each of the two properties
// that must then take its value from a mark, it returns the name of that mark.
func Carriers(valueOf func(name string) string) map[string]string {
	carriers := map[string]string{}
	for _, r := range rules {
		if valueOf(r.name) != "" && cmp.Or(valueOf(r.mark), valueOf(r.senderMark)) != "" {
			continue // an exported record says what holds, and may have been edited
		}
		strictest := r.name
		for _, mark := range r.names() {
			if held := valueOf(strictest); r.stricter(held, valueOf(mark)) != held {
				strictest = mark
			}
		}
		if strictest != r.name {
			carriers[r.name] = strictest
		}
	}
	return carriers
}

// rule is how one of the two properties is stored.
type rule struct {
	name, mark, ownMark, senderMark, heldMark string
	lifted                                    string // the setting that ends a source's
	of                                        func(Access) string
	strictness                                func(value string) int64 // highest for a value that means nothing, which hides its record
}

var (
	visibilityRule = rule{
		property.VisibilityName, VisibilityMark, ownVisibilityMark, senderVisibilityMark, heldVisibilityMark, property.Public.String(),
		func(a Access) string { return a.Visibility },
		func(value string) int64 { return int64(audienceOf(value)) },
	}
	embargoRule = rule{
		property.EmbargoName, EmbargoMark, ownEmbargoMark, senderEmbargoMark, heldEmbargoMark, NoEmbargo,
		func(a Access) string { return a.Embargo },
		func(value string) int64 {
			until, typ := property.ParseTime(value)
			if typ == 0 && value != "" && value != NoEmbargo {
				return math.MaxInt64
			}
			return max(int64(until), 0)
		},
	}
	rules = [...]rule{visibilityRule, embargoRule}
)

// stricter returns the first of two values that are equally strict, unless it is empty.
func (r rule) stricter(a, b string) string {
	if a == "" || r.strictness(b) > r.strictness(a) {
		return b
	}
	return a
}

func (r rule) names() []string { return []string{r.name, r.mark, r.ownMark, r.senderMark} }

// wishes are a record's values under one rule. Any may be empty. Held equals own if that only holds the record back.
type wishes struct{ own, source, sender, held string }

// heldIfOwn ends the holding back of a record whose own value has become another.
func (p wishes) heldIfOwn() wishes {
	if p.held != p.own {
		p.held = ""
	}
	return p
}

// cover is the stricter of the values that are not the record's own.
func (r rule) cover(p wishes) string { return r.stricter(p.source, p.sender) }

func (r rule) holds(p wishes) string { return r.stricter(r.cover(p), p.own) }

func (r rule) read(values map[string]string) wishes {
	p := wishes{values[r.name], values[r.mark], values[r.senderMark], values[r.heldMark]}
	switch cover := r.cover(p); {
	case cover == "":
		p.own = r.stricter(p.own, values[r.ownMark])
	case p.own == "" || r.strictness(p.own) == r.strictness(cover):
		p.own = values[r.ownMark]
	}
	return p.heldIfOwn()
}

// carried is what a record takes to another source: the value that held, as its own.
func (r rule) carried(p wishes) wishes { return wishes{own: r.holds(p)} }

// accessIn returns the values of the properties that IsAccess names. Of a name that a record of 0.4.0 has twice, it takes the stricter.
func accessIn(feature []byte) map[string]string {
	values, properties := map[string]string{}, gjson.GetBytes(feature, "properties")
	for name, value := range properties.ForEach {
		for _, r := range rules {
			if value.Type != gjson.Null && (slices.Contains(r.names(), name.Str) || name.Str == r.heldMark) {
				values[name.Str] = r.stricter(values[name.Str], cmp.Or(value.Str, value.Raw))
			}
		}
	}
	for _, r := range rules {
		if held := values[r.heldMark]; held != "" && held == values[r.name] && r.isUnsealed(properties) {
			values[r.heldMark] = r.lifted // which holds nothing back, and goes at the next settle
		}
	}
	return values
}

// settle returns a JSON merge patch that stores wishes for each rule in a Feature, or nil if it has those. Choose is given those that it has.
func settle(feature []byte, choose func(r rule, is wishes) wishes) []byte {
	changes, is := map[string]any{}, accessIn(feature)
	if uneditedIn(feature).Exists() {
		changes[uneditedMark] = nil
	}
	for _, r := range rules {
		p := choose(r, r.read(is)).heldIfOwn()
		if p.source == r.lifted {
			p.source = ""
		}
		holds := r.holds(p)
		if holds != r.cover(p) {
			p.own = ""
		}
		for name, wanted := range map[string]string{r.name: holds, r.mark: p.source, r.ownMark: p.own, r.senderMark: p.sender, r.heldMark: p.held} {
			switch wanted {
			case is[name]:
			case "":
				changes[name] = nil
			default:
				changes[name] = wanted
			}
		}
		if p.held != "" && p.held == holds && (changes[r.name] != nil || changes[r.heldMark] != nil) {
			changes[r.name], changes[r.heldMark] = holds, holds
		}
	}
	return patchOf(changes)
}

func patchOf[V any](properties map[string]V) []byte {
	if len(properties) == 0 {
		return nil
	}
	patch, _ := json.Marshal(map[string]any{"properties": sealed(properties)}) // strings always encode
	return patch
}
