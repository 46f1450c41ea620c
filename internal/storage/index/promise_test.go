package index

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// The cache is too small to have entries at hand, so pages by time go by promises.
func TestPagesFromPromisesAgreeWithAScan(t *testing.T) {
	setFor(t, &costlySteps, 100)
	m, a := newMaker(36), new(archive)
	useCache(t, 24)
	var parts []Part
	for i, docs := range []int{4000, 700, 2000} {
		records := m.records(docs)
		for _, r := range records[:i/2*docs] { // the last part has one date
			r.Sort, r.Span = record.AllTime.End, record.Span{Start: record.AllTime.End, End: record.AllTime.End}
		}
		parts = append(parts, Part{Source: openOnDisk(t, a.write(records, nil))})
	}
	a.deleteSome(m)
	for i := range parts {
		parts[i].Deleted = a.parts[i].Deleted
	}
	for n := range 200 {
		q, p := m.query(a.records[0])
		if p.Order = leaderOrders[n%2]; p.After != nil {
			p.After.Rank = p.Order.Rank(a.records[0][n].Sort)
		}
		if p.Floor != nil {
			*p.Floor = p.Order.Rank(m.time())
		}
		var got Result
		if n%3 == 0 {
			got.Share = func(help Helper) { help() }
		}
		must(0, got.Search(parts, ownArchive, q, p, Fetch{}, nil))
		a.check(t, q, p, got)
	}
}

func TestAColdPageReadsLittleMoreThanItsHits(t *testing.T) {
	const limit = 5
	m, a := newMaker(37), new(archive)
	records := m.records(30_000)
	for _, r := range records {
		r.Sort = record.Time(m.Int64N(1 << eraBits))
		if r.Span, r.Text = (record.Span{Start: r.Sort, End: r.Sort}), ""; m.IntN(100) == 0 {
			r.Text = "wanted"
		}
	}
	c := useCache(t, 2000)
	s := openOnDisk(t, a.write(records, nil))
	for _, doc := range []uint32{0, 10_000, 20_000} { // which makes the cache cold
		must(s.AppendBody(nil, doc))
	}
	q, p, before := &query.Query{Op: query.Word, Words: []string{"wanted"}}, query.Page{Limit: limit}, c.Stats().Reads
	a.check(t, q, p, must(Search([]Part{{Source: s}}, ownArchive, q, p, nil)))
	if reads := c.Stats().Reads - before; reads > limit+20 { // the tree, the ticks and the terms are cold too
		t.Errorf("%d reads", reads)
	}
}

func TestAForecastHasEveryTermAndTheDocsOfTheRarerOnes(t *testing.T) {
	setFor(t, &termBatchBytes, 4000)
	a := new(archive)
	records := newMaker(38).records(nearDocs + 1)
	for _, r := range records {
		r.Text = strings.TrimSpace("everywhere " + r.Text)
	}
	s := openOnDisk(t, a.write(records, nil))
	f, r := s.forecast(), s.wary()
	has := func(how pagecache.Likelihood, e extent) bool {
		return slices.ContainsFunc(f[how], func(p pagecache.Part) bool { return p.At <= e.At && e.At+e.Len <= p.End })
	}
	for i := range r.termBlocks() {
		if block, _ := r.blockAt(i); !has(pagecache.Certain, block) {
			t.Fatalf("block %d is not among %v", i, f)
		}
	}
	for terms := r.termsFrom(0, nil); terms.next(); {
		if l := terms.list; has(pagecache.Likely, l.extent) != (l.docs <= nearDocs) {
			t.Fatalf("%s has %d docs at %v, and the forecast is %v", terms.term, l.docs, l.extent, f)
		}
	}
	checkDocs(t, s, a.records[0])
}
