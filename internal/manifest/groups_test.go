package manifest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/kit/corpus"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/wire"
)

// sized returns a manifest that names tiers of the given bytes.
func sized(t *testing.T, owner wire.NodeID, sizes ...int) *Manifest {
	var tiers []tier
	for n, bytes := range sizes {
		count, layers := cut(bytes, tiers, 0)
		next := tier{slices: count}
		for i := range layers {
			next.refs = append(next.refs, LayerRef{Root: Digest{byte(n), byte(i)}, Pages: uint32(bytes / layers / filter.PageSize)})
		}
		tiers = append(tiers, next)
	}
	m, err := signParts(&Head{Owner: owner}, nil, nil, content{partLayers, appendTiers(nil, tiers, len(tiers))})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestOneKeyNeedsFewGroupsAndEachHasAllItsTiers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var ms []*Manifest
	for owner := range wire.NodeID(200) {
		sizes := []int{500 << 20, 30 << 20, 100 << 10, 8 << 10}[owner%4:]
		ms = append(ms, sized(t, owner, sizes[:min(len(sizes), maxTiers)]...))
	}
	for groups, want := range map[int]int{1: 1, 4: 1, 8: 1, 32: 4, 128: 16} {
		for range 50 {
			p, probed := &Probe{keys: []filter.Key{filter.NewKey(rng.Uint64())}}, map[int]bool{}
			for _, m := range ms {
				group := p.Keepers(m, 0, groups)
				probed[group] = true
				for i, tier := range m.inUse() {
					if !m.Keeps(group, groups, *tier.of(p.keys[0])) {
						t.Fatalf("group %d of %d lacks tier %d of member %d", group, groups, i, m.owner)
					}
				}
			}
			if len(probed) != want || GroupsOfKey(groups) != want {
				t.Fatalf("a key needs %d of %d groups, want %d", len(probed), groups, want)
			}
		}
	}
}

// fullest returns the bytes of the tiers of so many keys, when the later ones are about to be merged.
func fullest(keys int) []int {
	last := keys / (1 + tierRatio + tierRatio*tierRatio)
	return []int{tierRatio * tierRatio * last * firstTierBits / 8, tierRatio * last * laterTierBits / 8, last * laterTierBits / 8}
}

// The sizes are the corpus's at 60 billion records, and the bytes follow those measured for one archive
// of 1 to 50 million records. Every archive is at its fullest, and each group also holds its largest share twice,
// as it does for a lease when that archive rebuilds.
func TestNoGroupKeepsOver500MBAtFullSize(t *testing.T) {
	const groups = 32
	for seed := range uint64(20) {
		c, err := corpus.New(corpus.Spec{Seed: seed, Archives: 1000, Records: 60e9})
		if err != nil {
			t.Fatal(err)
		}
		kept, largest := make([]int, groups), make([]int, groups)
		for id, archive := range c.Members {
			records := float64(archive.Size)
			words := 0.06*records + 2.5e6*math.Pow(records/50e6, 1/1.9) // labels, and the tail of the vocabulary
			m := sized(t, wire.NodeID(id), fullest(int(words+max(freeKeys, words/8)))...)
			for group := range kept {
				share := 0
				for _, tier := range m.listed {
					for slice := range tier.slices {
						if sliceGroup(m.owner, slice, groups) == group {
							share += tier.refs[slice%len(tier.refs)].Size()
						}
					}
				}
				kept[group], largest[group] = kept[group]+share, max(largest[group], share)
			}
		}
		peak := slices.Max(kept) + slices.Max(largest)
		t.Logf("seed %d: %d to %d MB a group, and %d during a rebuild", seed, slices.Min(kept)/1e6, slices.Max(kept)/1e6, peak/1e6)
		if peak > 500e6 {
			t.Fail()
		}
	}
}
