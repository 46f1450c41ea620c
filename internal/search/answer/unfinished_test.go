package answer

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// writeLarge writes a record of which a first reply has room for one.
func (b *bench) writeLarge(id, letter string) {
	r, err := record.Parse([]byte(`{"type":"Feature","id":"` + id + `","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","data":"` +
		strings.Repeat(letter, ask.FirstBytes*2/3) + `"}}`))
	if err != nil {
		b.t.Fatal(err)
	}
	b.apply(store.Op{Kind: store.Upsert, ID: id, Record: r})
}

// piece asks for a first reply or, if resumes is not zero, for the piece after the record "a".
func (b *bench) piece(from wire.MachineID, id, resumes uint64) ask.Hits {
	search := ask.Search{Bodies: 10, Page: firstPage, Resumes: resumes, Query: query.All().Append(nil)}
	if resumes != 0 {
		search.Bytes, search.Page.After = ask.MaxBytes, &query.Position{Rank: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), Archive: "a", ID: "a"}
	}
	req := ask.Request{ID: id, Op: ask.OpSearch, Budget: ask.MaxDeadline, Payload: search.Append(nil)}
	if err := b.Receive(b.now, wire.ReturnAddress{Machine: from}, req.Append(nil)); err != nil {
		b.t.Fatal(err)
	}
	b.Serve()
	hits, err := ask.ParseHits(b.replies[len(b.replies)-1].Payload, "a", &search.Page)
	if b.replies = nil; err != nil {
		b.t.Fatal(err)
	}
	return hits
}

func TestThePiecesOfAPageAreReadFromOneSnapshot(t *testing.T) {
	b := newBench(t)
	for _, id := range []string{"a", "b", "c"} {
		b.writeLarge(id, "x")
	}
	first := b.piece(1, 7, 0)
	b.writeLarge("b", "y")
	if wait := b.delete("c"); wait < ask.MaxDeadline-time.Second {
		t.Errorf("the delete of a record that a later piece will have waits %v", wait)
	}
	if other := b.piece(2, 8, 7); other.Seq == first.Seq || len(other.List) != 1 {
		t.Errorf("another planner got %d hits of sequence %d", len(other.List), other.Seq)
	}
	if rest := b.piece(1, 8, 7); rest.Seq != first.Seq || len(rest.List) != 2 || !strings.Contains(string(rest.List[0].Body), "xxx") || rest.List[1].Body == nil {
		t.Errorf("the piece has %d hits of sequence %d, after %d", len(rest.List), rest.Seq, first.Seq)
	}
	if n := len(b.unfinished.pages); n != 0 {
		t.Errorf("%d finished pages are kept", n)
	}
}

func TestUnfinishedPagesAreBoundedAndEndWithTheirSearches(t *testing.T) {
	b := newBench(t)
	b.writeLarge("a", "x")
	b.writeLarge("b", "x")
	b.piece(1, 1, 0)
	for id := range uint64(maxUnfinished + 5) {
		b.piece(2, id+1, 0)
	}
	if pages := b.unfinished.pages; len(pages) != maxUnfinished || pages[askName{1, 1}] == nil {
		t.Fatalf("%d pages are kept; the modest planner's: %v", len(pages), pages[askName{1, 1}])
	}
	b.now = b.now.Add(longestHold)
	b.delete("b")
	if late := b.piece(1, 2, 1); len(late.List) != 0 {
		t.Error("a piece after the deadline has a deleted record")
	}
	if b.Sweep(b.now.Mono); len(b.unfinished.pages) != 0 {
		t.Errorf("%d pages outlive their searches", len(b.unfinished.pages))
	}
}
