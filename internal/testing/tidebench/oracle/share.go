package oracle

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"tidewater/internal/local/corpus"
)

// Part is one of several runs of the loaded records, which are equally long and numbered from 0. Machines that know
// nothing of the later writes can scan them, since the judge itself scans every record that a write has named.
type Part struct {
	Number, Of int
	Changed    []corpus.Key // the records that are left to the judge
}

// share is what a scan of one part found.
type share struct {
	Number, Of, Changed int
	Moments             int64 // the sum of the searches' beginnings, to tell one check from another
	Tallies             []sharedTally
}

// sharedTally is that of a search with a match in the part. A part has few archives, so most have none.
type sharedTally struct {
	Search       int
	Sure, Unsure int64
	First        []position
	Unloaded     []position
	Groups       groups
	Holders      []int
}

// runsOf yields the run of each archive that has records in a part.
func (o *Oracle) runsOf(number, of int) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		from, to := o.corpus.Records*int64(number)/int64(of), o.corpus.Records*int64(number+1)/int64(of)
		for archive := range o.names {
			size := o.corpus.Members[archive].Size
			if first, end := max(from, 0), min(to, size); first < end && !yield(stretch{archive: archive, from: uint64(first), to: uint64(end)}) {
				return
			}
			from, to = from-size, to-size
		}
	}
}

// Part returns one part, for ScanShare.
func (o *Oracle) Part(number, of int) Part {
	part := Part{Number: number, Of: of}
	for run := range o.runsOf(number, of) {
		for _, change := range o.history.between(run.archive, run.from, run.to) {
			part.Changed = append(part.Changed, change.Key)
		}
	}
	part.Changed = slices.Compact(part.Changed)
	return part
}

// Question returns as much of a search as ScanShare needs.
func (s Search) Question() Search {
	return Search{Query: s.Query, Began: s.Began, Ended: s.Ended, Answer: Answer{AsOf: s.AsOf, Coverage: Coverage{Missing: s.Coverage.Missing}}}
}

func moments(searches []Search) (sum int64) {
	for i := range searches {
		sum += searches[i].Began
	}
	return sum
}

// ScanShare scans a part for the searches, and returns what it finds for a Judgement. The oracle needs no changes.
func (o *Oracle) ScanShare(searches []Search, part Part) ([]byte, error) {
	changed := make(map[corpus.Key]bool, len(part.Changed))
	for _, key := range part.Changed {
		changed[key] = true
	}
	unchanged := o.Only(func(key corpus.Key) bool { return !changed[key] })
	unchanged.history = make(history, len(o.names))
	s := share{Number: part.Number, Of: part.Of, Changed: len(changed), Moments: moments(searches)}
	for i, t := range unchanged.scan(o.prepare(searches), o.runsOf(part.Number, part.Of)) {
		found := sharedTally{i, t.sure, t.unsure, t.contenders(), t.unloaded, t.groups, nil}
		for archive, holds := range t.holders {
			if holds {
				found.Holders = append(found.Holders, archive)
			}
		}
		if t.sure+t.unsure > 0 || found.Holders != nil {
			s.Tallies = append(s.Tallies, found)
		}
	}
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(s)
	return encoded.Bytes(), err
}

// Judgement is Judge with the loaded records scanned elsewhere. It is for one goroutine.
type Judgement struct {
	oracle   *Oracle
	searches []Search
	tallies  []tally
	scanned  []bool // by part
}

// NewJudgement scans the records that writes have named, and expects the others in so many parts.
func (o *Oracle) NewJudgement(searches []Search, parts int) *Judgement {
	searches = o.prepare(searches)
	return &Judgement{o, searches, o.scan(searches, func(yield func(stretch) bool) {
		for archive := range o.names {
			if !yield(stretch{archive, 0, math.MaxUint64, true}) {
				return
			}
		}
	}), make([]bool, parts)}
}

// Add takes in what ScanShare found.
func (j *Judgement) Add(encoded []byte) error {
	var s share
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&s); err != nil {
		return fmt.Errorf("reading a share of the scan: %w", err)
	}
	if s.Of != len(j.scanned) || s.Number < 0 || s.Number >= s.Of || j.scanned[s.Number] {
		return fmt.Errorf("one of %d scans is of share %d/%d: give one for each share", len(j.scanned), s.Number, s.Of)
	}
	if s.Moments != moments(j.searches) || s.Changed != len(j.oracle.Part(s.Number, s.Of).Changed) {
		return errors.New("a share of the scan was made for other searches or writes")
	}
	j.scanned[s.Number] = true
	for _, found := range s.Tallies {
		t := &j.tallies[found.Search]
		t.sure, t.unsure = t.sure+found.Sure, t.unsure+found.Unsure
		for _, p := range found.First {
			t.place(p)
		}
		t.noteUnloaded(found.Unloaded...)
		for key, n := range found.Groups {
			t.groups.add(key, n.Sure, n.Unsure)
		}
		for _, archive := range found.Holders {
			t.holders[archive] = true
		}
	}
	return nil
}

// Verdicts returns one for each search, once every part has been added.
func (j *Judgement) Verdicts() ([]Verdict, error) {
	if lacking := slices.Index(j.scanned, false); lacking >= 0 {
		return nil, fmt.Errorf("nobody has scanned share %d/%d", lacking, len(j.scanned))
	}
	return j.oracle.verdicts(j.searches, j.tallies), nil
}
