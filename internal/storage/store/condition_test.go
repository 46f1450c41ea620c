package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

func is(body []byte) Condition { return func(stored []byte) bool { return bytes.Equal(stored, body) } }

func TestAFailedConditionRefusesTheWholeBatch(t *testing.T) {
	for _, size := range []int{2, 60} { // through the log, and straight into a segment
		r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
		s := mustOpen(t, disk)
		var m model
		old := upserts(r, "r", size-1)
		m.apply(t, s, old)
		ops := upserts(r, "r", size)
		for i := range old {
			ops[i].If = is(old[i].Record.JSON)
		}
		ops[size-1].If = is(old[0].Record.JSON)
		if _, err := s.Apply(ops); !errors.Is(err, ErrChanged) {
			t.Fatal(err)
		}
		wantState(t, s, m)
		ops[size-1].If = is(nil)
		m.apply(t, s, ops)
		again := append(upserts(r, "r", size), Op{Record: newRecord(r, "r0")})
		again[size].If = is(again[0].Record.JSON)
		m.apply(t, s, again)

		_, err := s.Apply([]Op{{Kind: Delete, ID: "absent", MayBeAbsent: true}, {Kind: Delete, ID: "r1", If: is(again[1].Record.JSON)}})
		must(t, err)
		m, _ = m.after([]Op{{Kind: Delete, ID: "r1"}})
		must(t, s.Close())
		wantState(t, mustOpen(t, disk), m)
	}
}

func TestNoBatchOvertakesOneThatIsQueued(t *testing.T) {
	for _, size := range []int{2, 60} { // through the log, and straight into a segment
		synctest.Test(t, func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(1, 0)), mustOpen(t, vfs.NewMem())
			first, second := upserts(r, "r", 1), upserts(r, "r", size)
			var writers sync.WaitGroup
			apply := func(ops []Op, want uint64) {
				writers.Go(func() {
					if seq, err := s.Apply(ops); seq != want || err != nil {
						t.Errorf("a batch of %d became number %d: %v", len(ops), seq, err)
					}
				})
			}
			s.queue.leading <- struct{}{}
			first[0].Queued = func() { apply(second, 2) }
			apply(first, 1)
			synctest.Wait()
			<-s.queue.leading
			writers.Wait()
		})
	}
}

func TestConditionalWritesLoseNoUpdate(t *testing.T) {
	const writers, each = 4, 40
	s := mustOpen(t, vfs.NewMem())
	counter := func() (body []byte, n int64) {
		snap := s.Snapshot()
		defer snap.Release()
		body, _, _ = snap.Get("counter")
		return body, gjson.GetBytes(body, "n").Int()
	}
	var group sync.WaitGroup
	for w := range writers {
		group.Go(func() {
			r := rand.New(rand.NewPCG(uint64(w), 0))
			for done := 0; done < each; {
				body, n := counter()
				next, _ := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"counter","n":%d,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`, n+1))
				if _, err := s.Apply(append(upserts(r, "r", 30*r.IntN(2)), Op{Record: next, If: is(body)})); err == nil {
					done++
				} else if !errors.Is(err, ErrChanged) {
					t.Error(err)
					return
				}
				_, _ = s.Maintain()
			}
		})
	}
	group.Wait()
	if _, n := counter(); n != writers*each {
		t.Errorf("the counter is %d", n)
	}
}
