package manifest

import (
	"github.com/zeebo/xxh3"

	"tidewater/internal/geo"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/record"
	"tidewater/internal/words"
)

// keysVersion must change with anything that changes what a key is.
const keysVersion = 2

// These name this build's reading of a record. A manifest with another wordMeaning
// is ruled out only by area and time, and one with another placeMeaning by nothing.
const (
	placeMeaning = uint64(geo.Version)
	wordMeaning  = uint64(words.Version)<<8 | keysVersion
)

// The starts of a word are half keys, at each length in bytes from minPrefix to
// at most maxPrefix. The whole word is its own longest start, at no cost.
const (
	minPrefix = 4
	maxPrefix = 8
	// Among the newest keys, the start of this length stands for all longer ones,
	// which saves every member half of those bytes.
	listedPrefix = 5
)

// idSeed keeps ids apart from words.
const idSeed = 1

// The first bytes of the terms that stand for tags.
var (
	instrumentMark = record.InstrumentTerm("")[0]
	keywordMark    = record.KeywordTerm("")[0]
)

func termKey(term string) filter.Key { return filter.NewKey(xxh3.HashString(term)) }

func prefixKey(word string, size int) filter.Key { return termKey(word[:size]).Half() }

// listedKey returns what the newest keys have in place of a prefix key.
func listedKey(word string, size int) filter.Key { return prefixKey(word, min(size, listedPrefix)) }

// tagGap returns the gap that hides a term from the list of tags, or 0 for a word.
func tagGap(term string) gaps {
	switch {
	case term == "":
		return 0
	case term[0] == instrumentMark:
		return gapInstruments
	case term[0] == keywordMark:
		return gapKeywords
	}
	return 0
}

// idKey leaves out up to two final digits, so that a hundred serial ids share a key.
func idKey(id string) filter.Key {
	for range 2 {
		if last := len(id) - 1; last >= 0 && '0' <= id[last] && id[last] <= '9' {
			id = id[:last]
		}
	}
	return filter.NewKey(xxh3.HashStringSeed(id, idSeed))
}
