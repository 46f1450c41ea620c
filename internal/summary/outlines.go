package summary

import "tidewater/internal/model/property"

// Outlines describes some records that are not at hand.
type Outlines struct {
	// Of has the summary of each audience's records. It is nil or Empty if there are none.
	Of [property.Audiences]*Summary
	// Embargoes are the first that will move any of them to another audience.
	Embargoes property.Embargoes
}

// PublicOnly returns the Outlines of records that are all public.
func PublicOnly(s *Summary) *Outlines { return &Outlines{Of: [property.Audiences]*Summary{s}} }

// OrAnything returns a summary, or one that matches anything if that could not be read.
func OrAnything(s *Summary, err error) *Summary {
	if err != nil {
		return &Summary{Outline{Gaps: Anything}}
	}
	return s
}

// Empty reports whether s, which may be nil, covers no record.
func (s *Summary) Empty() bool { return s == nil || len(s.Steps) == 0 && s.Gaps&AnyPlace == 0 }
