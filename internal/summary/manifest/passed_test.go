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
