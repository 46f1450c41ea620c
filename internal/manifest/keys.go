package manifest

import (
	"github.com/zeebo/xxh3"

	"tidewater/internal/geo"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/record"
	"tidewater/internal/words"
)

// keysVersion must change with anything that changes what a key is.
const keysVersion = 1

// meaning names this build's reading of a record. A manifest with another proves nothing.
const meaning = uint64(words.Version)<<16 | uint64(geo.Version)<<8 | keysVersion

// Seeds that keep the kinds of key apart.
const (
	termSeed = iota
	prefixSeed
	idSeed
)

// prefixSizes are the lengths in bytes at which a word's start is a key too.
var prefixSizes = [...]int{4, 6}

// The first bytes of the terms that stand for tags.
var (
	instrumentMark = record.InstrumentTerm("")[0]
	keywordMark    = record.KeywordTerm("")[0]
)

func termKey(term string) filter.Key { return filter.Key(xxh3.HashString(term)) }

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

// eachKey calls visit with every key of a word or tag.
func eachKey(term string, visit func(filter.Key)) {
	visit(termKey(term))
	if tagGap(term) != 0 {
		return
	}
	for _, size := range prefixSizes {
		if len(term) >= size {
			visit(filter.Key(xxh3.HashStringSeed(term[:size], prefixSeed)))
		}
	}
}

// prefixKey returns the most telling key that every word with this prefix has, if there is one.
func prefixKey(prefix string) (key filter.Key, ok bool) {
	for _, size := range prefixSizes {
		if len(prefix) >= size {
			key, ok = filter.Key(xxh3.HashStringSeed(prefix[:size], prefixSeed)), true
		}
	}
	return key, ok
}

// idKey leaves out up to two final digits, so that a hundred serial ids share a key.
func idKey(id string) filter.Key {
	for range 2 {
		if last := len(id) - 1; last >= 0 && '0' <= id[last] && id[last] <= '9' {
			id = id[:last]
		}
	}
	return filter.Key(xxh3.HashStringSeed(id, idSeed))
}
