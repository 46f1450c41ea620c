package store

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

func TestNoEntryIsProposedThatWitnessesCannotBeSent(t *testing.T) {
	s, err := Open(Config{FS: vfs.NewMem(), Archive: "a"})
	must(t, err)
	defer s.Close()
	put := func(id string, padding int) Op {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"},"pad":%q}`, id, strings.Repeat("x", padding)))
		must(t, err)
		return Op{ID: id, Record: r}
	}
	var puts, deletes []Op
	for i := range 25_000 {
		id := fmt.Sprintf("%0200d", i)
		puts, deletes = append(puts, put(id, 0)), append(deletes, Op{Kind: Delete, ID: id})
	}
	_, err = s.Apply(puts)
	must(t, err)
	own := EntryOp(kindBatch, func(*Snapshot) ([]byte, error) { return make([]byte, 16<<20), nil })
	for i, c := range []struct {
		ops  []Op
		want error
	}{{[]Op{own}, ErrLongEntry}, {deletes, ErrLongEntry}, {deletes[:len(deletes)/2], nil}, {[]Op{put("largest", record.MaxSize-200)}, nil}} {
		b, err := s.Prepare(c.ops, math.MaxInt)
		must(t, err)
		before := s.Last()
		if _, err := s.Propose(b, 1, 1); !errors.Is(err, c.want) || (s.Last() == before) != (err != nil) {
			t.Errorf("batch %d: %v, and the log went from %d to %d", i, err, before, s.Last())
		}
	}
}
