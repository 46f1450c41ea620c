package manifest

import "tidewater/internal/wire"

// gaps says what a summary does not cover. Nothing may be ruled out by those things.
type gaps uint8

const (
	gapCells       gaps = 1 << iota // not yet built after a start
	gapWords                        // too many new keys to list; a fold is due
	gapInstruments                  // too many to list, so they are only keys
	gapKeywords                     // likewise
	gapIDs                          // too many to be keys

	allGaps = gapCells | gapWords | gapInstruments | gapKeywords | gapIDs
)

// reach is how far a summary goes.
type reach struct {
	gaps   gaps
	prefix int // the longest start of a word that is a key, in bytes
}

// append encodes r as one byte for each field.
func (r reach) append(dst []byte) []byte { return append(dst, byte(r.gaps), byte(r.prefix)) }

func readReach(r *wire.Reader) reach { return reach{gaps: gaps(r.Byte()), prefix: r.Int(maxPrefix)} }
