package oracle

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Part is one of several parts of a corpus that are about equally large. They are numbered from 0.
type Part struct{ Number, Of int }

// share is what a scan of one part found. Several machines can so scan a corpus that is too large for one.
type share struct {
	Part    Part
	Changes int // how many writes the scan knew of
	Tallies []sharedTally
}

type sharedTally struct {
	Began        int64 // of the search, to tell one run from another
	Sure, Unsure int64
	First        []position
	Groups       groups
	Holders      []int
}

// ScanShare scans a part for the searches, and writes what it finds for JudgeShares.
func (o *Oracle) ScanShare(w io.Writer, searches []Search, part Part) error {
	s := share{Part: part, Changes: o.changes}
	for i, t := range o.scan(o.prepare(searches), part) {
		found := sharedTally{Began: searches[i].Began, Sure: t.sure, Unsure: t.unsure, First: t.contenders(), Groups: t.groups}
		for archive, holds := range t.holders {
			if holds {
				found.Holders = append(found.Holders, archive)
			}
		}
		s.Tallies = append(s.Tallies, found)
	}
	return gob.NewEncoder(w).Encode(s)
}

// JudgeShares is Judge with the scanning done elsewhere. Each part must be in exactly one share.
func (o *Oracle) JudgeShares(searches []Search, shares []io.Reader) ([]Verdict, error) {
	searches = o.prepare(searches)
	tallies, scanned := o.newTallies(searches), map[int]bool{}
	for _, r := range shares {
		var s share
		if err := gob.NewDecoder(r).Decode(&s); err != nil {
			return nil, fmt.Errorf("reading a share of the scan: %w", err)
		}
		if s.Changes != o.changes || !slices.EqualFunc(s.Tallies, searches, func(t sharedTally, s Search) bool { return t.Began == s.Began }) {
			return nil, errors.New("a share of the scan was made for other searches or writes")
		}
		if s.Part.Of != len(shares) || scanned[s.Part.Number] {
			return nil, fmt.Errorf("one of %d scans is of share %d/%d: give one for each share", len(shares), s.Part.Number, s.Part.Of)
		}
		scanned[s.Part.Number] = true
		for i, found := range s.Tallies {
			t := &tallies[i]
			t.sure, t.unsure = t.sure+found.Sure, t.unsure+found.Unsure
			for _, p := range found.First {
				t.place(p)
			}
			for key, n := range found.Groups {
				t.groups.add(key, n.Sure, n.Unsure)
			}
			for _, archive := range found.Holders {
				t.holders[archive] = true
			}
		}
	}
	return o.verdicts(searches, tallies), nil
}
