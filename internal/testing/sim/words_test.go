package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/store"
)

// newWords returns a record with so many words that no other has.
func newWords(serial, count int) store.Op {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, "w%x ", uint32(serial*count+i)*2654435761)
	}
	return Put(fmt.Sprint("r", serial), text.String(), nil, serial)
}

// spoilsWords reports whether a search for a word that nobody holds is incomplete, once a stopped node's lease has ended.
func (s *story) spoilsWords() bool {
	s.Advance(40 * time.Second)
	search := s.Nodes[1].Search(Ask("dredging", nil, 0), nil)
	s.Await(time.Second, func() bool { return search.Done })
	if s.Err() != nil {
		s.t.Fatal(s.Err())
	}
	return search.Coverage.Status != coverage.Complete
}

func TestANodeThatIsKilledAmidNewWordsIsRuledOut(t *testing.T) {
	for _, words := range []int{10, 20, 40} {
		t.Run(fmt.Sprint(words), func(t *testing.T) {
			t.Parallel()
			for writes := 100; writes < 400; writes += 23 {
				s := tell(t, "found size=4")
				for i := range writes {
					s.Nodes[0].Write(newWords(i, words))
					s.Advance(time.Second / 70)
				}
				if s.Nodes[0].Kill(); s.spoilsWords() {
					t.Errorf("it spoils searches after %d writes", writes)
				}
			}
		})
	}
}

func TestANodeThatStopsCleanlyAfterALoadIsRuledOut(t *testing.T) {
	s := tell(t, "found size=4; write n0 id=a text=erosion count=10000")
	n := s.Nodes[0]
	s.poll(10*time.Second, 100*time.Millisecond, func() string {
		if n.process.Finishing() {
			return "finishing"
		}
		return ""
	})
	if n.Stop(); s.spoilsWords() {
		t.Error("it spoils searches")
	}
}

// The list of newest keys is full after 140 such records.
func TestANodeThatIsKilledAtTheHighestKeyedRateIsRuledOut(t *testing.T) {
	t.Parallel()
	for _, writes := range []int{3, 9, 14, 21, 27} {
		s := tell(t, "found size=4")
		for i := range writes {
			var ops []store.Op
			for j := range 100 {
				ops = append(ops, newWords(100*i+j, 20))
			}
			s.Nodes[0].Write(ops...)
			s.Advance(time.Second / 20)
		}
		if s.Nodes[0].Kill(); s.spoilsWords() {
			t.Errorf("it spoils searches after %d writes", writes)
		}
	}
}
