package roster

import (
	"bytes"
	"encoding/pem"
	"errors"
)

const pemType = "TIDEWATER ROSTER"

// EncodeFile returns a roster file: the chain's entries from the charter on,
// one PEM block each, so that it can be mailed.
func EncodeFile(entries ...[]byte) []byte {
	var file []byte
	for _, e := range entries {
		file = append(file, pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: e})...)
	}
	return file
}

// ParseFile verifies a roster file, and returns its entries and its last roster.
func ParseFile(file []byte) (entries [][]byte, last *Roster, err error) {
	if entries, err = splitFile(file); err != nil {
		return nil, nil, err
	}
	last, err = replay(entries)
	return entries, last, err
}

func splitFile(file []byte) ([][]byte, error) {
	var entries [][]byte
	for block, rest := pem.Decode(file); block != nil && block.Type == pemType; block, rest = pem.Decode(rest) {
		entries = append(entries, block.Bytes)
	}
	// pem.Decode skips a damaged block, which would pass for a shorter chain.
	if len(entries) == 0 || len(entries) != bytes.Count(file, []byte("-----BEGIN")) {
		return nil, errors.New("not a roster file, or a damaged one")
	}
	return entries, nil
}

func replay(entries [][]byte) (*Roster, error) {
	r, err := found(entries[0])
	for i := 1; i < len(entries) && err == nil; i++ {
		r, err = r.Next(entries[i])
	}
	return r, err
}

// Longer returns the longer of two chains, or ErrFork unless it starts with the other.
func Longer(a, b [][]byte) ([][]byte, error) {
	if len(a) < len(b) {
		a, b = b, a
	}
	for i := range b {
		if !bytes.Equal(a[i], b[i]) {
			return nil, ErrFork
		}
	}
	return a, nil
}
