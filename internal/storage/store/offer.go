package store

import (
	"errors"
	"io"

	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// Offer is a finished segment that the archive is to take as it is, in one write.
type Offer struct {
	// Fill writes its file.
	Fill func(io.Writer) error
	// Entries, if not nil, returns those of all its records, so that a fold need not derive them. It may fail, and gives
	// summary.ErrNotYet to put the fold off.
	Entries func(summary.Stage) (terms.Run, error)
	// Divided says that it is one of some that are divided by region and time already. No cut takes it until the store is opened again.
	Divided bool
}

// The refusals of an offer.
var (
	ErrOfferTaken = errors.New("the archive has all of its ids already")
	ErrOfferUnfit = errors.New("only an archive with no mirror and no shelves can take a segment, and only of public records with ids that it lacks")
)

// OfferOp returns an op that adds the records of a segment. It is written alone, and gets ErrMovedOn if any other write
// comes while its ids are compared. The caller widens the archive's summary first.
func OfferOp(o Offer) Op { return Op{Kind: Entry, offer: &o} }

// offered is an Offer whose ids the archive lacked at some sequence.
type offered struct{ newAt uint64 }

func (s *Store) prepareOffer(o *Offer) (*Batch, error) {
	if s.cfg.Mirrored {
		return nil, ErrOfferUnfit
	}
	if err := s.makeRoom(); err != nil {
		return nil, err
	}
	file, err := s.stage.addSegment(func(snap *Snapshot) (*segment, error) {
		return s.folder.writeSegment(basis{era: snap.era}, func(w io.Writer, _ *index.Segment) error { return o.Fill(w) })
	})
	if err != nil {
		return nil, err
	}
	file.seg.entries, file.seg.divided = o.Entries, o.Divided
	snap := s.Snapshot()
	defer snap.Release()
	if err = file.seg.verify(); err == nil {
		err = snap.mayTake(file.seg.Segment)
	}
	if file, err = s.stage.unlessFailed(file, err); err != nil {
		return nil, err
	}
	return &Batch{store: s, ids: new(sighting), file: file, offered: &offered{snap.seq}}, nil
}

// mayTake returns nil if a segment would replace no record, and hide none.
func (snap *Snapshot) mayTake(seg *index.Segment) (err error) {
	const idsAtOnce = 1 << 14
	if seg.Len() == 0 || seg.Restricts() || len(snap.Shelved().Shelves) > 0 {
		return ErrOfferUnfit
	}
	if snap.Records() == 0 {
		return snap.err
	}
	var ids []index.Key
	found := 0
	seek := func() {
		err, ids = errors.Join(err, index.FindIDs(snap.parts, ids, func(int, int, uint32) { found++ })), ids[:0]
	}
	listing := seg.IDs(index.Bitmap{}, func(id []byte) {
		if ids = append(ids, index.NewKey(string(id))); len(ids) == idsAtOnce {
			seek()
		}
	})
	switch seek(); {
	case errors.Join(err, listing, snap.err) != nil || found == 0:
		return errors.Join(err, listing, snap.err)
	case found == seg.Len():
		return ErrOfferTaken
	}
	return ErrOfferUnfit
}

// withOfferedEntries has a source give the entries that came with its segment. Those would tell of deleted records too.
func withOfferedEntries(source summary.Source, seg *segment, part index.Part) summary.Source {
	if seg == nil || seg.entries == nil || part.Deleted.Len() > 0 {
		return source
	}
	with := source
	with.Fetch = func(after uint64, stage summary.Stage, emit func(terms.Run) error) error {
		run, err := seg.entries(stage)
		switch {
		case err == nil:
			return emit(run)
		case errors.Is(err, summary.ErrNotYet):
			return err
		}
		return source.StagedRuns(after, stage, func(terms.Run) {}, emit)
	}
	return with
}
