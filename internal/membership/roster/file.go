package roster

import (
	"bytes"
	"encoding/pem"
	"errors"
)

// FileName is the name of the roster file in the folder of a node or a steward.
const FileName = "roster.pem"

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

// File returns a roster file that leads to r.
func (r *Roster) File() []byte { return EncodeFile(r.Entries(0)...) }

// ParseFile verifies a roster file that the operator trusts, and returns its roster.
func ParseFile(file []byte) (*Roster, error) {
	entries, err := SplitFile(file)
	if err != nil {
		return nil, err
	}
	r, err := found(entries[0])
	if err != nil {
		return nil, err
	}
	return r.with(entries[1:], true)
}

// SplitFile returns the entries of a roster file, unverified.
func SplitFile(file []byte) ([][]byte, error) {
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
