package simulation

import (
	"bytes"
	"slices"
	"sync"
	"weak"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/gossip"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// versions remembers what members have made of each owner's last heads, so that a signature is checked once and a manifest
// held once. Each result is the one that the member would have come to itself, so no history depends on who was first.
type versions struct {
	byKey   map[string]*ownersVersions
	byOwner []ownersVersions
}

type ownersVersions struct {
	mu     sync.Mutex
	recent []*version // the newest first
}

// remembered is how many of an owner's heads are.
const remembered = 12

type version struct {
	head     *manifest.Head
	manifest *manifest.Manifest // nil until somebody has assembled it
	ways     []way              // by which somebody has
}

// way is an earlier head, or nil, and a delta that leads on from it.
type way struct {
	from  *manifest.Head
	delta []byte
}

func newVersions(r *roster.Roster) *versions {
	v := &versions{byKey: map[string]*ownersVersions{}, byOwner: make([]ownersVersions, r.Slots())}
	for _, m := range r.Members {
		v.byKey[string(m.Key)] = &v.byOwner[m.ID]
	}
	return v
}

func (v *versions) verify(held *manifest.Head, signed []byte, owner *roster.Member, alliance roster.Digest) (*manifest.Head, error) {
	o := v.byKey[string(owner.Key)]
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(o.recent, func(known *version) bool { return known.head.Is(signed) }); i >= 0 {
		return o.recent[i].head, nil
	}
	head, err := manifest.VerifyAfter(held, signed, owner, alliance)
	if err == nil {
		o.recent = slices.Insert(o.recent[:min(len(o.recent), remembered-1)], 0, &version{head: head})
	}
	return head, err
}

func (v *versions) assemble(head *manifest.Head, prev *manifest.Manifest, delta []byte) (*manifest.Manifest, error) {
	o, taken := &v.byOwner[head.Owner], way{delta: delta}
	if prev != nil {
		taken.from = prev.Head
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	i := slices.IndexFunc(o.recent, func(known *version) bool { return known.head == head })
	if i < 0 {
		return manifest.Assemble(head, prev, delta)
	}
	known := o.recent[i]
	if !slices.ContainsFunc(known.ways, func(w way) bool { return w.from == taken.from && bytes.Equal(w.delta, delta) }) {
		m, err := manifest.Assemble(head, prev, delta)
		if err != nil {
			return nil, err
		}
		if known.ways = append(known.ways, way{taken.from, bytes.Clone(delta)}); known.manifest == nil {
			known.manifest = m
		}
	}
	return known.manifest, nil
}

// stock is the layers that owners have listed. Keepers take them from here while the alliance is set up, which spares
// the time and the memory of 8 copies of each. It changes only while no machine runs.
type stock map[wire.NodeID]*[entry.Slices][]*tier.Slice

func (s stock) Held(owner wire.NodeID, slice int) []*tier.Slice {
	if held := s[owner]; held != nil {
		return held[slice]
	}
	return nil
}

// layers is the stock, and those that keepers have been sent since. It implements keeper.Stock.
type layers struct {
	stock
	mu     sync.Mutex
	opened map[sending]weak.Pointer[tier.Layer]
}

// sending is a layer's label, which names those below it, and a hash of its bytes.
type sending struct {
	label string
	sum   xxh3.Uint128
}

func (ls *layers) Open(label tier.Label, sent []byte, below *tier.Slice, most int) (*tier.Layer, error) {
	key := sending{string(label.Append(nil)), xxh3.Hash128(sent)}
	ls.mu.Lock()
	l := ls.opened[key].Value()
	if ls.mu.Unlock(); l != nil && l.Size() <= most {
		return l, nil
	}
	l, err := tier.Open(label, sent, below, most)
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.opened[key] = weak.Make(l)
	return l, err
}

// shareWith makes a machine use the shared manifests.
func (v *versions) shareWith(g *gossip.Gossip) {
	g.SetVerifier(v.verify)
	g.SetAssembler(v.assemble)
}
