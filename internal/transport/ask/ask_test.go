package ask

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/testing/mutate"
)

// Whatever a decoder accepts must survive being encoded and decoded again.
func roundTrip[T any](t *testing.T, data []byte, parse func([]byte) (T, error), encode func(*T, []byte) []byte) {
	first, err := parse(data)
	if err != nil {
		return
	}
	if second, err := parse(encode(&first, nil)); err != nil || !reflect.DeepEqual(first, second) {
		t.Fatalf("%+v became %+v, %v", first, second, err)
	}
}

func FuzzMessages(f *testing.F) {
	mutate.Add(f, (&Request{ID: 7, Op: OpSearch, Budget: time.Second, After: []Write{{1, 2}}, Payload: []byte("p")}).Append(nil))
	mutate.Add(f, (&Request{Op: OpRecall, Released: Released{Planner: 3, Below: 5}, Asks: []uint64{7, 8}}).Append(nil))
	mutate.Add(f, (&Reply{ID: 7, Recalls: true, Status: OK, Load: 3, Roster: 2, Payload: []byte("p")}).Append(nil))
	mutate.Add(f, (&Search{Bodies: 2, Page: query.Page{Limit: 5, After: &query.Position{ID: "x"}, Floor: new(int64(-3))}, Query: []byte("q")}).Append(nil))
	mutate.Add(f, (&Stats{Records: 5, Words: 50, Holding: []int64{1, 2}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		roundTrip(t, data, ParseRequest, (*Request).Append)
		roundTrip(t, data, ParseReply, (*Reply).Append)
		roundTrip(t, data, ParseSearch, (*Search).Append)
		roundTrip(t, data, func(b []byte) (Stats, error) { return ParseStats(b, 2) }, (*Stats).Append)
	})
}

func TestAReplyIsCompressedOnlyIfItsRequestAllowsThatAndItPays(t *testing.T) {
	records, noise := bytes.Repeat([]byte(`{"type":"Feature","id":"r"}`), 4000), make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, c := range []struct {
		payload          []byte
		allowed, shrinks bool
	}{{records, true, true}, {records[:300], true, true}, {records, false, false}, {noise, true, false}} {
		reply, err := ParseReply((&Reply{Status: OK, Payload: c.payload}).AppendFor(nil, &Request{Compress: c.allowed}))
		if err != nil || (len(reply.Payload) < len(c.payload)) != c.shrinks || (reply.Plain > 0) != c.shrinks || reply.Size() != len(c.payload) {
			t.Fatalf("%d bytes became %d, which stand for %d: %v", len(c.payload), len(reply.Payload), reply.Plain, err)
		}
		if err := reply.Expand(); err != nil || !bytes.Equal(reply.Payload, c.payload) {
			t.Errorf("%d bytes do not come back: %v", len(c.payload), err)
		}
	}
}

func FuzzAReplyExpandsToTheSizeThatItNames(f *testing.F) {
	mutate.Add(f, (&Reply{Status: OK, Payload: bytes.Repeat([]byte("kelp "), 100)}).AppendFor(nil, &Request{Compress: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reply, err := ParseReply(data)
		if size := reply.Size(); err == nil && reply.Expand() == nil && len(reply.Payload) != size {
			t.Fatalf("%d bytes, not %d", len(reply.Payload), size)
		}
	})
}

func FuzzHitsAreInOrder(f *testing.F) {
	mutate.Add(f, AppendHit(AppendHit(AppendHits(nil, false, 2), 5, "a", []byte("{}")), 5, "b", nil))
	mutate.Add(f, AppendHit(AppendHit(AppendHits(nil, false, 2), 5, "b", nil), 5, "a", nil))
	mutate.Add(f, AppendHit(AppendHits(nil, false, 1), 10, "a", nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		last := query.Position{Rank: 9, Archive: "m", ID: "k"}
		hits, err := ParseHits(data, "m", &query.Page{Limit: 3, After: new(last)})
		if err != nil {
			return
		}
		for n, hit := range hits.List {
			if hit.Position("m").Compare(last) <= 0 || n >= 3 {
				t.Fatalf("hit %d, %+v, follows %+v", n, hit, last)
			}
			last = hit.Position("m")
		}
	})
}
