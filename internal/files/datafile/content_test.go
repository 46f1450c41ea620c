package datafile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileThatIsWrittenAfterItIsOpenedGivesItsOwnRowsOrFails(t *testing.T) {
	table := func(word string) []byte {
		text := []byte("id,date,notes\n")
		for i := range 3000 {
			text = fmt.Appendf(text, "r%04d,2020-01-01,%s\n", i, strings.Repeat(word, 50))
		}
		return text
	}
	read := func(im *File) (lines []byte, err error) {
		_, err = im.Run(t.Context(), Output{Writers: 1, Progress: func(int64) {}, Reject: func(bad BadRow) { t.Error(bad) }, Write: func(_ context.Context, batch []byte) error {
			lines = append(lines, batch...)
			return nil
		}})
		return lines, err
	}
	path, old, random := filepath.Join(t.TempDir(), "log.csv"), table("old"), rand.New(rand.NewPCG(1, 2))
	for round := range 12 {
		at := random.IntN(len(old) - 200)
		next := [][]byte{old[:at], append(old[:at:at], table("new")[at:]...), append(bytes.Clone(old), "r9999,20"...), old}[round%4]
		if err := os.WriteFile(path, old, 0o600); err != nil {
			t.Fatal(err)
		}
		im, err := Open(t.Context(), path, Options{})
		if err != nil {
			t.Fatal(err)
		}
		want, err := read(im)
		if err = errors.Join(err, os.WriteFile(path, next, 0o600)); err != nil {
			t.Fatal(err)
		}
		got, err := read(im)
		if im.Close(); bytes.HasPrefix(next, old) && (err != nil || !bytes.Equal(got, want)) {
			t.Errorf("round %d: a file that has its bytes still gave %d of %d, and %v", round, len(got), len(want), err)
		} else if !bytes.HasPrefix(next, old) && (!errors.Is(err, errRewritten) || !bytes.HasPrefix(want, got)) {
			t.Errorf("round %d: a file that was rewritten from byte %d gave %v", round, at, err)
		}
	}
}
