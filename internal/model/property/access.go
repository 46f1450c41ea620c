package property

import (
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/transport/wire"
)

// The properties that say who may see a record.
const (
	VisibilityName = "tidewater:visibility"
	EmbargoName    = "tidewater:embargo_until"
)

// Audience is who may see a record. Each has fewer readers than the one before. The numbers are stored.
type Audience uint8

// The audiences.
const (
	Public  Audience = iota
	Members          // readers with a token at any member
	Own              // readers with one of the archive's own tokens

	// Audiences is how many there are.
	Audiences
)

// Access is what a record says of who may see it. The zero value is that of a record that says nothing.
type Access struct {
	Visibility Audience
	Embargo    record.Time // until which it is Own, or 0
}

// At returns the audience of a record at a time, which must not be before 1970.
func (a Access) At(clock record.Time) Audience {
	if a.Embargo > clock {
		return Own
	}
	return a.Visibility
}

// AccessOf reads the two properties. A value that means nothing makes the record Own, and null counts as absent.
func AccessOf(r *record.Record) (a Access) {
	has := func(text string) bool { return strings.Contains(wire.Lent(r.JSON), text) }
	if !r.HasExtras || !has(VisibilityName) && !has(EmbargoName) && !has(`\u00`) { // a name may be spelt with escapes
		return a
	}
	for key, value := range gjson.Get(wire.Lent(r.JSON), "properties").ForEach {
		switch {
		case value.Type == gjson.Null:
		case key.Str == VisibilityName && value.Str == "members":
			a.Visibility = max(a.Visibility, Members)
		case key.Str == VisibilityName && value.Str != "public":
			a.Visibility = Own
		case key.Str == EmbargoName:
			if until, typ := ParseTime(value.Str); typ != 0 {
				a.Embargo = max(a.Embargo, until)
			} else {
				a.Visibility = Own
			}
		}
	}
	return a
}
