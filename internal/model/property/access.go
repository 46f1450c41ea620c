package property

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// The properties that say who may see a record.
const (
	VisibilityName = record.VisibilityProperty
	EmbargoName    = record.EmbargoProperty
)

// Audience is who may see a record. Each has fewer readers than the one before. The numbers are stored.
// A reader goes by the last audience that it belongs to, and sees the records of that one and those before.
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
	if !r.HasAccess {
		return a
	}
	for key, value := range gjson.Get(wire.Lent(r.JSON), "properties").ForEach {
		switch {
		case value.Type == gjson.Null:
		case key.Str == VisibilityName:
			a.Visibility = max(a.Visibility, AudienceNamed(value.Str))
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

// CheckAccess returns an error if either property of a record has a value that means nothing.
func CheckAccess(r *record.Record) (err error) {
	if !r.HasAccess {
		return nil
	}
	for key, value := range gjson.Get(wire.Lent(r.JSON), "properties").ForEach {
		switch {
		case value.Type == gjson.Null:
		case key.Str == VisibilityName:
			err = cmp.Or(err, CheckVisibility(VisibilityName, value.String()))
		case key.Str == EmbargoName:
			err = cmp.Or(err, CheckEmbargo(EmbargoName, value.String()))
		}
	}
	return err
}

// CheckVisibility returns an error unless the value of the named property or setting is a visibility.
func CheckVisibility(name, value string) error {
	if !slices.Contains(audienceNames[:], value) {
		return fmt.Errorf("%s must be public, members or own, and is %.40q", name, value)
	}
	return nil
}

// CheckEmbargo is CheckVisibility for the end of an embargo.
func CheckEmbargo(name, value string) error {
	if _, typ := ParseTime(value); typ == 0 {
		return fmt.Errorf("%s must be a date or a time, such as 2031-06-01 or 2031-06-01T12:00:00Z, and is %.40q", name, value)
	}
	return nil
}

var audienceNames = [Audiences]string{"public", "members", "own"}

// AudienceNamed returns that of a visibility. A name that means nothing is Own.
func AudienceNamed(name string) Audience {
	if at := slices.Index(audienceNames[:], name); at >= 0 {
		return Audience(at)
	}
	return Own
}

func (a Audience) String() string { return audienceNames[a] }

// Embargoes has, for Public and for Members, the first time at which an embargo gives that audience a record. Zero means never.
type Embargoes [Own]record.Time

// Add takes in the embargo of a record, unless that has lapsed by a time.
func (e *Embargoes) Add(a Access, clock record.Time) {
	if a.Embargo > clock && a.Visibility < Own {
		e[a.Visibility] = earlier(e[a.Visibility], a.Embargo)
	}
}

// With returns the earlier times of two.
func (e Embargoes) With(o Embargoes) Embargoes {
	return Embargoes{earlier(e[Public], o[Public]), earlier(e[Members], o[Members])}
}

// For returns the first time at which a reader may see more records, or zero.
func (e Embargoes) For(reader Audience) record.Time {
	return [Audiences]record.Time{Public: e[Public], Members: e.First()}[reader]
}

// First returns the first of the times, or zero.
func (e Embargoes) First() record.Time { return earlier(e[Public], e[Members]) }

// Lapsed reports whether a reader may see more records by a time.
func (e Embargoes) Lapsed(reader Audience, by record.Time) bool {
	first := e.For(reader)
	return first != 0 && first <= by
}

func earlier(a, b record.Time) record.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }
