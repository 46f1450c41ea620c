package answer

import (
	"testing"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/model/suggest"
	"tidewater/internal/transport/ask"
)

func asksForWhatIsMadeOfRecords() map[string]ask.Request {
	page := query.Page{Count: true, Groupings: []bucket.Grouping{{Kind: bucket.Property, By: "title", Limit: 10}}}
	search := ask.Search{Page: page, Query: (&query.Query{}).Append(nil)}
	return map[string]ask.Request{
		"counts":      {Op: ask.OpSearch, Budget: ask.DefaultDeadline, Payload: search.Append(nil)},
		"suggestions": {Op: ask.OpSuggest, Budget: ask.DefaultDeadline, Payload: suggest.AppendTyped(nil, suggest.ReadText("erosi").Typed)},
	}
}

func TestADeleteWaitsOnlyForTheCountsAndSuggestionsThatWereReadBeforeIt(t *testing.T) {
	for name, req := range asksForWhatIsMadeOfRecords() {
		b := newBench(t, "gone")
		req.ID, req.Linger = 7, true
		b.receive(1, req)
		b.Serve()
		if wait := b.delete("gone"); wait < ask.Linger {
			t.Errorf("%s: before the release it waits %v", name, wait)
		}
		b.receive(1, ask.Request{ID: 7, Op: ask.OpCancel})
		req.ID = 8
		b.receive(1, req)
		b.Serve()
		if wait := b.Held(b.now, b.store.Seq(), "gone"); wait != 0 {
			t.Errorf("%s: after it, and beside a later ask, it waits %v", name, wait)
		}
	}
}

func TestCountsAndSuggestionsThatNobodyReleasesAreHeldUntilTheirDeadline(t *testing.T) {
	for name, req := range asksForWhatIsMadeOfRecords() {
		b := newBench(t, "gone")
		b.receive(1, req)
		b.Serve()
		if wait := b.delete("gone"); wait < ask.DefaultDeadline/2 || wait > ask.DefaultDeadline+ask.Hold {
			t.Errorf("%s: it waits %v", name, wait)
		}
	}
}

func TestCachedCountsAreHeldToo(t *testing.T) {
	b, req := newBench(t, "gone"), asksForWhatIsMadeOfRecords()["counts"]
	b.onClock = func() { b.now = b.now.Add(worthCaching) }
	for range 2 {
		b.now = b.now.Add(longestHold)
		b.receive(1, req)
		b.Serve()
	}
	if wait := b.delete("gone"); wait == 0 || b.Stats.Cached.Load() != 1 {
		t.Errorf("it waits %v after %d cached replies", wait, b.Stats.Cached.Load())
	}
}
