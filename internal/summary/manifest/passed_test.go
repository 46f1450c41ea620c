package manifest

import (
	"testing"

	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

func TestKeysPassOnlyInTheBaseThatTheyWereLookedUpIn(t *testing.T) {
	key, base := entry.WordKey("petrel"), new(tier.Tier)
	for in, listed := range map[*tier.Tier]int{base: 0, new(tier.Tier): 1} {
		v := &vocabulary{listing: newListing(stack{{Tier: base, file: 1}})}
		if v.admit([]entry.Key{key}, passedKeys{in, []entry.Key{key}}); v.newest.len() != listed {
			t.Errorf("%d keys were listed, not %d", v.newest.len(), listed)
		}
	}
}

func TestCachedKeysOutlastAFoldOnlyIfTheSameBasePassesThem(t *testing.T) {
	passed, listed := entry.WordKey("petrel"), entry.WordKey("fulmar")
	s := stack{{Tier: new(tier.Tier), file: 1, weight: weight{records: 1 << 30}}}
	var known knownKeys
	known.restart(s)
	*known.at(passed), *known.at(listed) = passed|inBase, listed
	if known.restart(s); *known.at(passed) != passed|inBase || *known.at(listed) != 0 || len(known.slots) != mostKnown {
		t.Errorf("with the same base, %d slots have %x and %x", len(known.slots), *known.at(passed), *known.at(listed))
	}
	if known.restart(stack{{Tier: new(tier.Tier), file: 2}}); *known.at(passed) != 0 || len(known.slots) != leastKnown {
		t.Errorf("with another base, %d slots have %x", len(known.slots), *known.at(passed))
	}
}
