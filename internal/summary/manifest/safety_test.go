package manifest_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
)

var seeds = flag.Int("seeds", 32, "how many histories TestNoMatchIsEliminated tries")

// TestNoMatchIsEliminated runs random histories of writes, deletes, merges, rebuilds,
// restarts, rollbacks and lagging copies. After every step, no query that a live
// record matches may be ruled out, or bounded below that record: by the owner from the moment it is applied,
// or by any copy of a version with a beat later than its acknowledgement. One history in four begins with a segment that a release wrote.
func TestNoMatchIsEliminated(t *testing.T) {
	if testing.Short() {
		*seeds = 4
	}
	t.Cleanup(manifest.Shrink())
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, uint64(seed))
			if release := releases[seed/4%len(releases)]; seed%4 == 0 {
				h.store.Adopt(releasedSegment(t, release))
				h.restart()
			}
			for range 400 {
				h.step()
				h.check()
			}
			if h.matched < 2000 {
				t.Errorf("only %d queries had a match, which shows too little", h.matched)
			}
		})
	}
}

type history struct {
	*owner
	t *testing.T
	d dice

	follower    *manifest.Publisher // the archive's other machine, or nil
	incarnation uint64
	backup      *manifesttest.Store
	unfinished  []func() // writes that are widened for but not applied
	ids         int
	ackedAt     map[*record.Record]time.Duration

	copies  [2]manifest.Release // one keeps up and one lags
	atlases [2]manifest.Atlas   // drawn version by version, as the copies come
	keeper  kept
	matched int
}

// racing is a snapshot during whose scans other things happen.
type racing struct {
	manifest.Snapshot
	meanwhile func()
}

func (r racing) Summaries() []summary.Source {
	r.meanwhile()
	sources := r.Snapshot.Summaries()
	for i, source := range sources {
		sources[i].LoadOutline = func() (*summary.Summary, error) {
			defer r.meanwhile()
			return source.LoadOutline()
		}
		sources[i].Entries = func(after uint64, emit func(entry.Run) error) error {
			defer r.meanwhile()
			return source.Runs(after, emit)
		}
	}
	return sources
}

// racingDisk is one during whose writes other things happen.
type racingDisk struct {
	vfs.FS
	meanwhile func()
}

func (r racingDisk) Create(name string) (vfs.File, error) {
	r.meanwhile()
	return r.FS.Create(name)
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{owner: newOwner(), t: t, d: dice{rand.New(rand.NewPCG(seed, 1))}, ackedAt: map[*record.Record]time.Duration{}}
	h.cfg.Snapshot = func() manifest.Snapshot { return racing{h.store.Snapshot(), h.meanwhile} }
	h.backup, h.keeper, h.cfg.FS = h.store.Clone(), kept{}, racingDisk{h.cfg.FS, h.meanwhile}
	h.restart()
	return h
}

func (h *history) meanwhile() {
	if h.Publisher == nil {
		return
	}
	for range h.d.IntN(3) {
		pick(h.d, h.beginWrite, h.finishWrite, h.writeLuckyWord, h.tick)()
	}
}

func (h *history) step() {
	switch n := h.d.IntN(100); {
	case n < 16:
		h.beginWrite()
	case n < 40:
		h.finishWrite()
	case n < 46:
		h.writeLuckyWord()
		h.writeOnlyProperties()
		h.writeOldWords()
	case n < 48:
		h.deleteMany()
	case n < 53:
		h.store.Merge(1 + h.d.IntN(12))
	case n < 70:
		h.tick()
	case n < 88:
		must(h.Maintain(h.now))
	case n < 96: // a step of upkeep in a quiet spell, and then a write that only its result may cover
		h.tick()
		must(h.Maintain(h.now))
		h.writeLuckyWord()
		h.tick()
	case n < 98:
		h.backup = h.store.Clone()
	case n < 99:
		h.restart()
	default: // the store goes back and takes another course, beside the old checkpoint
		h.store = h.backup.Clone()
		for range h.d.IntN(60) {
			h.store.Apply(h.records(1, 5))
		}
		h.restart()
	}
}

func (h *history) restart() {
	h.incarnation++
	h.Publisher, h.unfinished = nil, nil
	h.open(h.incarnation)
	for _, r := range h.store.Records() {
		h.ackedAt[r] = h.now.Mono
	}
}

func (h *history) records(n, words int) (records []*record.Record) {
	for range n {
		h.ids++
		records = append(records, h.d.record(fmt.Sprint(pick(h.d, "r-", "x"+h.d.word()), h.ids), words))
	}
	if live := h.store.Records(); len(live) > 0 && h.d.IntN(4) == 0 {
		records[0].ID = pick(h.d, live...).ID
	}
	return records
}

func (h *history) begin(records []*record.Record) (finish func()) {
	done, followed := h.Widen(records), func() {}
	if h.follower != nil {
		followed = h.follower.Widen(records)
	}
	return func() {
		defer followed()
		if h.d.IntN(20) > 0 { // or else the store refused it
			h.store.Apply(records)
		}
		done()
		for _, r := range records {
			h.ackedAt[r] = h.now.Mono
		}
	}
}

func (h *history) beginWrite() {
	records := h.records(1+h.d.IntN(3), h.d.IntN(12))
	switch h.d.IntN(24) {
	case 0: // more new keys than can be listed
		records = h.records(100, 70)
	case 1, 2, 3, 4:
		records = h.records(40, 30)
	}
	h.unfinished = append(h.unfinished, h.begin(records))
}

func (h *history) finishWrite() {
	if len(h.unfinished) > 0 {
		i := h.d.IntN(len(h.unfinished))
		h.unfinished[i]()
		h.unfinished = slices.Delete(h.unfinished, i, i+1)
	}
}

// writeLuckyWord writes a record that widens nothing, since the live summary
// passes its one new word by chance. Another summary will not.
func (h *history) writeLuckyWord() {
	live, long := h.store.Records(), h.d.IntN(2) == 0
	for try := 0; try < 6000 && len(live) > 0; try++ {
		word := string(rune(0x4e00 + h.d.IntN(20000))) // too short to have a prefix key
		if long {
			word += "abcdef"
		}
		if !h.JudgeSelf(prunerOf(wordQuery(word))).RuledOut() {
			r := *pick(h.d, live...)
			r.Text = word
			h.begin([]*record.Record{&r})()
			return
		}
	}
}

// writeOldWords writes a record again with its words at another time or in another order, so that it has no new key.
func (h *history) writeOldWords() {
	live := h.store.Records()
	if len(live) == 0 {
		return
	}
	r := *pick(h.d, live...)
	if text := slices.Collect(r.Words()); h.d.IntN(2) == 0 {
		slices.Reverse(text)
		r.Text = strings.Join(text, " ")
	} else {
		r.Span.Start = min(r.Span.Start, h.d.time())
	}
	h.begin([]*record.Record{&r})()
}

// writeOnlyProperties writes a record again, so that nothing but the census can widen.
func (h *history) writeOnlyProperties() {
	live := h.store.Records()
	if len(live) == 0 {
		return
	}
	h.tick()
	r, properties := *pick(h.d, live...), ""
	for range pick(h.d, 1, 1, 150) {
		properties += fmt.Sprintf(`,"p%d":%s`, h.d.IntN(400), h.d.value())
	}
	r.HasExtras, r.JSON = true, fmt.Appendf(nil, `{"properties":{"datetime":%q%s}}`, r.Sort, properties)
	h.begin([]*record.Record{&r})()
	h.tick()
}

func (h *history) deleteMany() {
	var ids []string
	share := pick(h.d, 0.1, 0.6, 1)
	for _, r := range h.store.Records() {
		if h.d.Float64() < share {
			ids = append(ids, r.ID)
		}
	}
	h.write(nil, ids...)
}

func (h *history) tick() {
	h.now = h.now.Add(pick(h.d, time.Millisecond, 400*time.Millisecond, time.Second, 3*time.Second, 8*time.Second))
	release, _ := h.Tick(h.now)
	for i := range h.copies {
		if held := &h.copies[i]; i == 0 || h.d.IntN(6) == 0 {
			if held.Manifest == nil || held.Manifest.Version != release.Manifest.Version {
				old := held.Manifest
				held.Manifest = pull(old, release.Manifest)
				h.atlases[i].Draw(old, held.Manifest)
				held.Beat = held.Manifest.FirstBeat()
			}
			if err := held.Manifest.Chain().Check(held.Beat, release.Beat); err != nil {
				h.t.Fatal(err)
			}
			held.Beat, held.Vouched = release.Beat, release.Vouched
		}
	}
	if h.d.IntN(3) > 0 {
		h.keeper.fetch(release.Manifest, h.Publisher)
	}
}

func (h *history) check() {
	live := h.store.Records()
	var addendum *manifest.Manifest
	if h.d.IntN(8) == 0 {
		addendum = must(h.Addendum(h.now))
	}
	for i := 0; i < 24 && len(live) > 0; i++ {
		r := pick(h.d, live...)
		if i%2 == 0 {
			r = pick(h.d, live[max(len(live)-12, 0):]...)
		}
		q := h.d.queryNear(r)
		if !q.Match(r) {
			continue
		}
		h.matched++
		page := query.Page{Order: pick(h.d, query.Newest, query.Newest, query.Oldest), Count: h.d.IntN(6) == 0}
		pruner := manifest.NewPruner(q, page)
		verify := func(judge string, j manifest.Judgement) {
			if j.RuledOut() || j.Bound() < page.Order.Rank(r.Sort) {
				h.t.Fatalf("%s gives %v and the bound %d for %v, %+v, which %+v matches", judge, j.Cause, j.Bound(), q, page, r)
			}
		}
		verify("the owner", h.JudgeSelf(pruner))
		if addendum != nil {
			verify("an addendum", proved(h.t, pruner, addendum, h.Publisher))
		}
		for i, held := range h.copies {
			if m := held.Manifest; m != nil && h.ackedAt[r] < held.Vouched.Mono {
				verify("the atlas", manifest.Judgement{Cause: pruner.Sift(&h.atlases[i], nil).Of(m.Owner)})
				verify("a keeper", pruner.Judge(m, h.keeper))
				verify("a proof", proved(h.t, pruner, m, h.keeper))
			}
		}
	}
}
