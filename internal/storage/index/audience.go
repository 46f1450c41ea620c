package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// The section "audience" lists the restricted docs: those whose property.Access is not the zero one. It is empty if
// there are none.
//
//	section: | run ... |                                                      by embargo, and then by visibility
//	run:     | visibility u8 | embargo uvarint | count uvarint | gap uvarint ... |      each doc, less the one before
const audienceSection, audienceVersion = "audience", 1

// Restriction is the docs of a segment that have one Access, in ascending order.
type Restriction struct {
	property.Access
	Docs []uint32
}

// restrictions gathers the restricted docs of a segment, which must come in ascending order.
type restrictions map[property.Access][]uint32

func (r restrictions) sorted() (all []Restriction) {
	for access, docs := range r {
		all = append(all, Restriction{access, docs})
	}
	slices.SortFunc(all, func(a, b Restriction) int {
		return cmp.Or(cmp.Compare(a.Embargo, b.Embargo), cmp.Compare(a.Visibility, b.Visibility))
	})
	return all
}

func appendRestrictions(dst []byte, all []Restriction) []byte {
	for _, r := range all {
		dst = appendUvarint(binary.AppendUvarint(append(dst, byte(r.Visibility)), uint64(r.Embargo)), len(r.Docs))
		last := uint32(0)
		for _, doc := range r.Docs {
			dst, last = appendUvarint(dst, int(doc-last)), doc
		}
	}
	return dst
}

func parseRestrictions(section []byte, docs int) (all []Restriction, _ error) {
	r := wire.NewReader(section)
	for r.Len() > 0 && r.Err() == nil {
		next := Restriction{Access: property.Access{Visibility: property.Audience(r.Int(int(property.Own))), Embargo: record.Time(r.Uvarint())}}
		doc := 0
		for range r.Count(1) {
			if doc += r.Int(docs); doc >= docs {
				r.Fail()
			}
			next.Docs = append(next.Docs, uint32(doc))
		}
		all = append(all, next)
	}
	return all, ours(r.Err())
}

// Restrictions returns the docs, deleted or not, that have a visibility other than public or an embargo. It reads every
// record if the section is damaged, or if the segment is of an earlier release and its columns may have such a property.
func (s *Segment) Restrictions() ([]Restriction, error) {
	if stored := s.Section(audienceSection, audienceVersion); stored != nil {
		if section, err := readAll(stored); err == nil {
			return parseRestrictions(section, s.Len())
		}
	}
	if s.lacksExtras() || s.lacksAccess() {
		return nil, nil
	}
	found := restrictions{}
	err := s.Records(Bitmap{}, func(doc uint32, r *record.Record) {
		if access := property.AccessOf(r); access != (property.Access{}) {
			found[access] = append(found[access], doc)
		}
	})
	return found.sorted(), err
}

// lacksExtras reports whether the columns show that no record has a property beyond the core ones.
func (s *Segment) lacksExtras() bool {
	e := s.layout.section(columnsName)
	return (e.version == columnsVersion || e.version == shortColumns) && e.Len == 0
}

// lacksAccess reports whether the columns show that no record has a visibility or an embargo.
func (s *Segment) lacksAccess() (lacks bool) {
	defer guard(new(error), trapFaults()) // damaged columns show nothing
	r := s.scanner()
	for leaf := uint32(0); leaf < leaves(s.layout.Docs); leaf += columnLeaves {
		b, _, _, ok := r.columnsAt(leaf, new(property.Test))
		if !ok {
			return false
		}
		var unlisted blockMasks
		b.marked(overflowDocs, &unlisted)
		_, visibility := b.find(property.VisibilityName)
		if _, embargo := b.find(property.EmbargoName); embargo || visibility || unlisted != (blockMasks{}) {
			return false
		}
	}
	return true
}

// docSet is a set of docs that can change. The zero value is empty.
type docSet []uint64

func (s docSet) has(doc uint32) bool {
	return int(doc>>leafBits) < len(s) && s[doc>>leafBits]&bitOf(doc) != 0
}

func (s *docSet) add(doc uint32) {
	*s = append(*s, make([]uint64, max(int(doc>>leafBits)+1-len(*s), 0))...)
	(*s)[doc>>leafBits] |= bitOf(doc)
}
