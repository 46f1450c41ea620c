package vfs

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

func TestAScratchGivesWhatWasWrittenOrFails(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		s, err := ScratchFileIn(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		length := func() int { return []int{r.IntN(9), scratchBlock, r.IntN(5 * scratchBlock)}[r.IntN(3)] }
		want := []byte{}
		for range 60 {
			if r.IntN(6) == 0 {
				want = want[:r.IntN(len(want)+1)]
				err = s.Truncate(int64(len(want)))
			}
			more := make([]byte, 1+length())
			for i := range more {
				more[i] = byte(r.Uint32())
			}
			_, errWrite := s.Write(more)
			want = append(want, more...)
			at, got := r.IntN(len(want))/[]int{1, scratchBlock}[r.IntN(2)], make([]byte, length())
			n, errRead := s.ReadAt(got, int64(at))
			if short := at+len(got) > len(want); err != nil || errWrite != nil || short != errors.Is(errRead, io.EOF) || !bytes.Equal(got[:n], want[at:min(at+len(got), len(want))]) {
				t.Fatalf("seed %d: %d bytes of %d at %d: %v, %v, %v", seed, n, len(got), at, err, errWrite, errRead)
			}
		}
		damaged := r.IntN(len(want))
		if seed%2 == 0 {
			_, err = s.file.WriteAt([]byte{want[damaged] ^ 8}, int64(damaged))
		} else {
			err = s.file.Truncate(int64(damaged))
		}
		got, errRead := io.ReadAll(s.Reader())
		if err != nil || !errors.Is(errRead, ErrScratch) || len(got) > damaged || !bytes.HasPrefix(want, got) {
			t.Fatalf("seed %d: damage at %d gives %d bytes, and %v", seed, damaged, len(got), errRead)
		}
	}
}
