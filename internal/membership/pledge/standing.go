package pledge

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

// Standing is what a node's manifest says about pledges. It is immutable once shared.
type Standing struct {
	// Own is the node's newest committed pledge, or nil.
	Own *Pledge
	// Held is what the node stores as a witness, by ascending owner. It abstains for any other owner.
	Held []Held
	// Absences has a part of the manifest to itself, and is not in Append.
	Absences *Absences
	// Site and Region only help others to choose their witnesses.
	Site   Site
	Region Region
}

// Site names a group of members that are close to each other. Zero stands for one that is not known yet.
type Site uint32

// Region stands for the name that operators give to an area which can fail as one. Zero is none.
type Region uint32

// RegionOf returns the region with a name, whatever its case and spacing.
func RegionOf(name string) Region {
	if name = strings.ToLower(strings.Join(strings.Fields(name), " ")); name == "" {
		return 0
	}
	return Region(xxh3.HashString(name)) | 1
}

// SiteOf returns the site that is named after a member.
func SiteOf(id wire.NodeID) Site { return Site(id) + 1 }

// Edition orders all the manifests that an owner signs: the versions that it
// gossips, and after each the addenda that it sends only to its witnesses.
type Edition struct {
	Version  uint64
	Addendum uint32 // 0 for the version itself
}

// Before reports whether e was signed before o.
func (e Edition) Before(o Edition) bool {
	return e.Version < o.Version || e.Version == o.Version && e.Addendum < o.Addendum
}

// Held is what a witness vouches for of one owner.
type Held struct {
	Owner wire.NodeID
	// Number is that of the highest pledge that it has stored.
	Number uint64
	// Listed is set while the owner is silent. Edition is then the highest that
	// the witness has stored, or zero if the owner has never started.
	Listed  bool
	Edition Edition
}

// Holds returns what is held of owner, or false if the witness abstains.
func (s Standing) Holds(owner wire.NodeID) (Held, bool) {
	i, ok := slices.BinarySearchFunc(s.Held, owner, func(h Held, id wire.NodeID) int { return cmp.Compare(h.Owner, id) })
	if !ok {
		return Held{}, false
	}
	return s.Held[i], true
}

// ListsMoreThan reports whether s lists an edition or a closing that old does not.
func (s Standing) ListsMoreThan(old Standing) bool {
	return slices.ContainsFunc(s.Held, func(h Held) bool { return h.Listed && !slices.Contains(old.Held, h) }) || s.Absences.exceeds(old.Absences)
}

// Append encodes the standing:
//
//	has own | own pledge, if so | held count | (owner | number | listed | version and addendum, if so)... | region<<32 + site, if either is known
//
// A member of 0.5.0 takes that last number for the name of a site.
func (s Standing) Append(dst []byte) []byte {
	dst = wire.AppendBool(dst, s.Own != nil)
	if s.Own != nil {
		dst = s.Own.Append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.Held)))
	for _, h := range s.Held {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(h.Owner)), h.Number)
		if dst = wire.AppendBool(dst, h.Listed); h.Listed {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, h.Edition.Version), uint64(h.Edition.Addendum))
		}
	}
	if place := uint64(s.Region)<<32 | uint64(s.Site); place != 0 {
		dst = binary.AppendUvarint(dst, place)
	}
	return dst
}

// ReadStanding decodes what Append wrote, to the end of the input. The result does not alias the input.
func ReadStanding(r *wire.Reader) Standing {
	var s Standing
	if r.Bool() {
		s.Own = Read(r)
	}
	count := r.Count(3)
	s.Held = slices.Grow(s.Held, count)
	for i := range count {
		h := Held{Owner: r.NodeID(), Number: r.Uvarint(), Listed: r.Bool()}
		if h.Listed {
			h.Edition = Edition{Version: r.Uvarint(), Addendum: uint32(r.Int(math.MaxInt32))}
		}
		if s.Held = append(s.Held, h); i > 0 && h.Owner <= s.Held[i-1].Owner {
			r.Fail()
			return Standing{}
		}
	}
	if r.Len() > 0 {
		place := r.Uvarint()
		s.Site, s.Region = Site(uint32(place)), Region(place>>32)
	}
	return s
}
