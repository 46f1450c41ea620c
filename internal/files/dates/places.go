package dates

import (
	"slices"
	"strings"
)

// notPlaces are the names of zones that mean something else in the name of a column.
var notPlaces = []string{"north", "south", "west", "act", "wake", "midway", "easter", "christmas", "reunion", "troll", "nome"}

// PlaceIn returns the zone that is named for one of some words in lower case, or for two in a row, or "".
func PlaceIn(words []string) string {
	capital := func(word string) string { return strings.ToUpper(word[:1]) + word[1:] }
	const mostWords = 12 // each look-up is slow
	for i, word := range words[:min(len(words), mostWords)] {
		var names []string
		if !slices.Contains(notPlaces, word) {
			names = append(names, capital(word))
		}
		if i > 0 {
			names = append(names, capital(words[i-1])+"_"+capital(word))
		}
		for _, name := range names {
			for region := range strings.FieldsSeq("Africa America Asia Atlantic Australia Europe Indian Pacific") {
				if _, err := Zone(region + "/" + name); err == nil {
					return region + "/" + name
				}
			}
		}
	}
	return ""
}
