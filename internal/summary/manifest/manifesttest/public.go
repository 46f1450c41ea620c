package manifesttest

import (
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// AllPublic is the manifest.Hidden of a store that has no hidden records.
type AllPublic struct{}

// Clock implements manifest.Hidden.
func (AllPublic) Clock() record.Time { return 0 }

// Embargoes implements manifest.Hidden.
func (AllPublic) Embargoes() (none property.Embargoes) { return none }

// Hidings implements manifest.Hidden.
func (AllPublic) Hidings() uint64 { return 0 }

// HiddenRecords implements manifest.Hidden.
func (AllPublic) HiddenRecords() (members, own int64) { return 0, 0 }

// HiddenOutline implements manifest.Hidden.
func (AllPublic) HiddenOutline(property.Audience) (*summary.Summary, error) {
	return new(summary.Summary), nil
}

// Lapsed implements manifest.Hidden.
func (AllPublic) Lapsed(record.Time, property.Audience) []summary.Source { return nil }
