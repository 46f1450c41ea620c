package manifest_test

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
)

// large is a snapshot that is too large for a start to fold.
type large struct{ manifest.Snapshot }

func (l large) Summaries() []summary.Source {
	sources := l.Snapshot.Summaries()
	sources[0].Records = 50_000_000
	return sources
}

func TestALargeArchiveIsNarrowAtOnceFromItsCheckpoint(t *testing.T) {
	o := newOwner()
	o.store.Apply(notes("w", 20_000))
	o.store.Merge(1)
	o.cfg.Snapshot = func() manifest.Snapshot { return large{o.store.Snapshot()} }
	for incarnation, checkpointed := range []bool{false, true} {
		o.open(2 + uint64(incarnation))
		early, _ := o.Tick(o.now)
		if !ruledOut(t, query.Intersecting(box(0, 0, 1, 1)), early.Manifest, o) || ruledOut(t, wordQuery("kelp"), early.Manifest, o) != checkpointed {
			t.Errorf("the first version is too wide or too narrow, with a checkpoint: %v", checkpointed)
		}
		if m := o.settle(); !ruledOut(t, wordQuery("kelp"), m, o) || ruledOut(t, wordQuery("w77"), m, o) {
			t.Errorf("wrong after the start, with a checkpoint: %v", checkpointed)
		}
	}
}

// unreadable adds to a snapshot a part whose summary is *part, or cannot be read.
type unreadable struct {
	manifest.Snapshot
	part **summary.Summary
}

func (u unreadable) Summaries() []summary.Source {
	if *u.part == nil {
		return append(u.Snapshot.Summaries(), summary.FailedSource(errors.New("damaged")))
	}
	return append(u.Snapshot.Summaries(), summary.Source{
		LoadOutline: func() (*summary.Summary, error) { return *u.part, nil },
		Parse: func(yield func(*record.Record, uint64)) error {
			yield(note("mended", "seal"), 0)
			return nil
		},
	})
}

func TestAPartWithoutASummaryMatchesAnythingUntilItHasOne(t *testing.T) {
	for name, part := range map[string]*summary.Summary{"damaged": nil, "outdated": {Outline: summary.Outline{Gaps: summary.Anything}}} {
		o := newOwner()
		o.cfg.Snapshot = func() manifest.Snapshot { return unreadable{o.store.Snapshot(), &part} }
		o.open(2)
		o.now = o.now.Add(time.Minute)
		if _, err := o.Maintain(o.now); (err != nil) != (part == nil) {
			t.Errorf("%s: %v", name, err)
		}
		absent := query.All(wordQuery("kelp"), query.Intersecting(box(0, 0, 1, 1)))
		if r, _ := o.Tick(o.now); ruledOut(t, absent, r.Manifest, o) {
			t.Errorf("%s: it is ruled out", name)
		}
		part = summary.OutlineOf([]*record.Record{note("mended", "seal")})
		if m := o.settle(); !ruledOut(t, wordQuery("kelp"), m, o) || ruledOut(t, wordQuery("seal"), m, o) {
			t.Errorf("%s: wrong once it has a summary", name)
		}
	}
}
