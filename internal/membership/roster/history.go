package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// A roster follows from a set of entries, whatever the order in which they came. Each step names
// its parents: the newest entries that its steward had. Two steps of which neither descends from
// the other are a fork. A node that holds both merges them, by applying the longer branch first
// and the other after it, and the next step then names the ends of both as its parents.
//
// A step that changes the stewards is never merged with another. Otherwise a key that it
// retires could still sign, by naming an earlier parent.

// Version names the roster in messages. Its high half is the number, so a later roster
// has a higher version. Its low half is a hash of the entries, which tells the sides of a fork apart.
func (r *Roster) Version() uint64 { return r.Number<<32 | uint64(r.hash) }

// NumberOf returns the number of the roster that a version names.
func NumberOf(version uint64) uint64 { return version >> 32 }

// Includes reports whether a version names r or a roster that led to it. Any other is later, or across a fork.
func (r *Roster) Includes(version uint64) bool {
	n := NumberOf(version)
	return n-1 < r.Number && r.hashes[n-1] == uint32(version)
}

// Shared returns how many of r's entries a member that shows a version is known to store.
func (r *Roster) Shared(version uint64) uint64 {
	if !r.Includes(version) {
		return 0
	}
	return NumberOf(version)
}

// ShowsStewards reports whether a member that shows a version is known to store r's last change of stewards, if there is one.
func (r *Roster) ShowsStewards(version uint64) bool { return r.Shared(version) >= r.StewardsSet }

// Rivals reports whether a version names a roster that is across a fork from r.
func (r *Roster) Rivals(version uint64) bool {
	return NumberOf(version)-1 < r.Number && !r.Includes(version)
}

// branch returns the entries of a roster that is across a fork from r, if r has merged that and it has one newest entry.
func (r *Roster) branch(version uint64) []*entry {
	if !r.Rivals(version) {
		return nil
	}
	g := r.graph()
	for _, head := range r.entries {
		if head.number != NumberOf(version) {
			continue
		}
		order, hash := g.order([]Digest{head.digest}), r.charter.hash
		for _, e := range order[1:] {
			hash ^= e.hash()
		}
		if hash == uint32(version) {
			return order
		}
	}
	return nil
}

// Forks returns how many forks r has merged.
func (r *Roster) Forks() int { return r.forks }

// Entries returns the signed entries after the first n. The caller must not change them.
func (r *Roster) Entries(n uint64) (signed [][]byte) {
	for _, e := range r.entries[min(n, r.Number):] {
		signed = append(signed, e.whole)
	}
	return signed
}

// At returns the roster of the first n entries, or nil if there is none. An earlier one is rebuilt from the charter.
func (r *Roster) At(n uint64) *Roster {
	switch {
	case n == r.Number:
		return r
	case n == 0 || n > r.Number:
		return nil
	}
	return r.rebuild(r.entries[:n])
}

// Keeps reports whether every ID that old gave out still means the same key in r, or nobody, and no member of
// old has another. It is false after a merge in which both branches admitted a member, on the side that is applied last.
func (r *Roster) Keeps(old *Roster) bool {
	for i := range r.Members {
		m := &r.Members[i]
		if was, ok := old.ByKey(m.Key); ok && was.ID != m.ID || !ok && int(m.ID) < old.Slots() {
			return false
		}
	}
	return true
}

// With returns the roster that r's entries and these make together. Parents must come before their children, and
// an entry that r has is no error. With an error it returns what the entries before that one make. It copies what it keeps.
func (r *Roster) With(signed ...[]byte) (*Roster, error) { return r.with(signed, false) }

// with is With. If trusted, the entries come from the operator, who may hand the alliance to new stewards.
func (r *Roster) with(signed [][]byte, trusted bool) (_ *Roster, err error) {
	g := r.graph()
	last, handover := r, r.handover
	for _, b := range signed {
		var e *entry
		if e, err = readStep(b, g); e == nil && err == nil {
			continue
		}
		if err == nil {
			err = r.authenticate(e, g, trusted)
		}
		if err != nil {
			break
		}
		on := last
		if !slices.Equal(e.parents, last.heads) {
			// This is checked before the rebuild, which a retired key could otherwise cause at will.
			order := g.order(e.parents)
			if !slices.Contains(order, g[handover]) {
				err = unmergeable(e)
				break
			}
			on = r.rebuild(order)
		}
		if e.step.Action == SetStewards && len(on.entries) < len(g) {
			err = unmergeable(e)
			break
		}
		var next *Roster
		if next, err = on.next(e, trusted); err != nil {
			break
		}
		g[e.digest], last, handover = e, next, next.handover
	}
	if len(last.entries) < len(g) {
		last = r.rebuild(g.order(g.heads()))
	}
	return last, err
}

func unmergeable(e *entry) error {
	return fmt.Errorf("roster %d %w, and a change of stewards is never merged", e.number, ErrFork)
}

// authenticate refuses, before any roster is rebuilt for it, an entry that no steward past or present has signed.
func (r *Roster) authenticate(e *entry, g graph, trusted bool) error {
	known := hasKey(r.charter.Stewards, e.steward) || hasKey(r.Stewards, e.steward)
	if !known {
		for _, other := range g {
			known = known || other.step.Action == SetStewards && hasKey(other.step.Stewards, e.steward)
		}
	}
	if !known && (!trusted || !e.isTakeover()) {
		return e.unauthorised()
	}
	if err := e.verify([]ed25519.PublicKey{e.steward}); err != nil {
		return err
	}
	for _, parent := range e.parents {
		if g[parent] == nil {
			return fmt.Errorf("roster %d does not follow %d: %w", e.number, r.Number, ErrGap)
		}
	}
	return nil
}

// graph holds verified entries, together with all their ancestors.
type graph map[Digest]*entry

func (r *Roster) graph() graph {
	g := graph{}
	for _, e := range r.entries {
		g[e.digest] = e
	}
	return g
}

// heads returns the entries that are nobody's parent.
func (g graph) heads() (heads []Digest) {
	parent := map[Digest]bool{}
	for _, e := range g {
		for _, p := range e.parents {
			parent[p] = true
		}
	}
	for digest := range g {
		if !parent[digest] {
			heads = append(heads, digest)
		}
	}
	return heads
}

// order lists some entries and their ancestors in the order in which they apply: parents
// first, and at a fork the branch with the higher number, or else the lower digest.
func (g graph) order(heads []Digest) (order []*entry) {
	seen := map[Digest]bool{}
	var visit func([]Digest)
	visit = func(digests []Digest) {
		for _, digest := range slices.SortedFunc(slices.Values(digests), func(a, b Digest) int {
			return cmp.Or(cmp.Compare(g[b].number, g[a].number), bytes.Compare(a[:], b[:]))
		}) {
			if !seen[digest] {
				seen[digest] = true
				visit(g[digest].parents)
				order = append(order, g[digest])
			}
		}
	}
	visit(heads)
	return order
}

// rebuild applies verified entries, from the charter on. A step that the other side of a fork has made impossible is skipped.
func (r *Roster) rebuild(order []*entry) *Roster {
	built := r.charter
	for _, e := range order[1:] {
		next := built.after(e)
		if err := next.apply(e); err != nil {
			next = built.after(e)
			next.Skipped = append(slices.Clip(built.Skipped), fmt.Errorf("step %d has no effect: %w", next.Number, err))
			if m, ok := next.ByArchive(e.step.Archive); ok && e.step.Action == Admit && !m.Key.Equal(e.step.Key) {
				next.Members = slices.Clone(next.Members)
				next.Members[next.byID[m.ID]].Namesake = true
			}
		}
		built = next
	}
	return built
}

// after returns a copy of r that has the entry, with its step not yet applied.
func (r *Roster) after(e *entry) *Roster {
	next := *r
	next.Number++
	if len(r.Members) == 2 {
		next.pairs = append(slices.Clip(r.pairs), [2]wire.NodeID{r.Members[0].ID, r.Members[1].ID})
	}
	next.entries = append(slices.Clip(r.entries), e)
	next.hash ^= e.hash()
	next.hashes = append(slices.Clip(r.hashes), next.hash)
	next.earlier = append(slices.Clip(r.earlier), r.electorate)
	next.heads = slices.DeleteFunc(slices.Clone(r.heads), func(head Digest) bool { return slices.Contains(e.parents, head) })
	if len(next.heads) == len(r.heads) {
		next.forks++
	}
	next.heads = append(next.heads, e.digest)
	if e.number < next.Number { // entries that its steward lacked come before it
		next.contested = append(slices.Clip(r.contested), [2]uint64{e.number, next.Number})
		next.Members = slices.Clone(r.Members)
		for i := range next.Members {
			m := &next.Members[i]
			m.Contested = m.Contested || m.Admitted >= e.number
		}
	}
	if len(next.heads) == 1 {
		next.trunk = e.number - 1
	}
	return &next
}

func (e *entry) hash() uint32 { return binary.LittleEndian.Uint32(e.digest[:]) }
