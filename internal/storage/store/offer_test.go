package store

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

func TestAnOfferFailsIfAWriteComesAfterItsIDsWereCompared(t *testing.T) {
	s, err := Open(Config{FS: vfs.NewMem(), Archive: "a"})
	must(t, err)
	r, err := record.Parse([]byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`))
	must(t, err)
	b, err := s.Prepare([]Op{OfferOp(Offer{Fill: func(w io.Writer) error {
		_, err := index.Write(w, []*record.Record{r}, nil)
		return err
	}})}, 0)
	must(t, err)
	defer b.Release()
	_, err = s.Apply([]Op{{Record: r}})
	must(t, err)
	if _, err := s.Propose(b, 1, 1); !errors.Is(err, ErrMovedOn) {
		t.Errorf("the archive would have the id twice: %v", err)
	}
}

func TestOfferedSegmentsAreCutUnlessTheyAreDivided(t *testing.T) {
	for _, divided := range []bool{false, true} {
		s, err := Open(Config{FS: vfs.NewMem(), Archive: "a"})
		must(t, err)
		s.limits.segment = 160
		for piece := range 6 {
			_, err := s.Apply([]Op{OfferOp(Offer{Divided: divided, Fill: func(w io.Writer) error {
				return index.Build(w, 150, func(i int) []byte {
					return fmt.Appendf(nil, `{"type":"Feature","id":"r%d-%d","geometry":null,"properties":{"datetime":"%d-04-02T09:30:00Z"}}`, piece, i, 1850+i)
				}, nil)
			}})})
			must(t, err)
		}
		if chosen, _ := s.cutter.pick(2); (len(chosen) == 0) != divided {
			t.Errorf("divided: %v, and a cut would take %d", divided, len(chosen))
		}
	}
}
