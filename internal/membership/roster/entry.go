package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"tidewater/internal/base/wire"
)

// An entry is the charter or a step. Its signature is its checksum.
//
//	+--------+---------+------+---------+-----------+
//	| format | number  | body | steward | signature |
//	| 1 byte | uvarint |      | 32      | 64        |
//	+--------+---------+------+---------+-----------+
//
// The signature covers signingContext and all that comes before it.
const (
	entryFormat    = 1
	signingContext = "tidewater roster entry\x00"
	trailerSize    = ed25519.PublicKeySize + ed25519.SignatureSize
)

// Reasons for refusing an entry.
var (
	ErrForged = errors.New("not signed by a steward of this alliance")
	ErrFork   = errors.New("conflicts with the node's rosters")
	ErrGap    = errors.New("an earlier step is missing")
)

// entry is a signed entry taken apart.
type entry struct {
	number  uint64 // of the roster that it made for its steward
	body    []byte
	steward ed25519.PublicKey
	whole   []byte
	digest  Digest

	// The rest is set for a step.
	parents []Digest
	step    Step
	// subject is the key that step.Archive had for its steward. After a merge the name may mean another.
	subject ed25519.PublicKey
}

func sign(steward ed25519.PrivateKey, number uint64, body []byte) []byte {
	b := binary.AppendUvarint([]byte{entryFormat}, number)
	b = append(append(b, body...), steward[ed25519.SeedSize:]...)
	return append(b, ed25519.Sign(steward, append([]byte(signingContext), b...))...)
}

func split(b []byte) (*entry, error) {
	r := wire.NewReader(b)
	if format := r.Byte(); r.Err() == nil && format != entryFormat {
		return nil, fmt.Errorf("roster entry has format %d, and this version of Tidewater reads format %d", format, entryFormat)
	}
	e := &entry{number: r.Uvarint(), whole: b, digest: sha256.Sum256(b)}
	e.body = r.Take(r.Len() - trailerSize)
	e.steward = r.Take(ed25519.PublicKeySize)
	if r.Err() != nil || e.number == 0 {
		return nil, fmt.Errorf("roster entry: %w", wire.ErrMalformed)
	}
	return e, nil
}

func (e *entry) verify(stewards []ed25519.PublicKey) error {
	signed := len(e.whole) - ed25519.SignatureSize
	if !hasKey(stewards, e.steward) ||
		!ed25519.Verify(e.steward, append([]byte(signingContext), e.whole[:signed]...), e.whole[signed:]) {
		return fmt.Errorf("roster %d: %w", e.number, ErrForged)
	}
	return nil
}

// CheckArchive says whether name can name an archive. Names appear in URLs and
// in write tokens, so they are plain.
func CheckArchive(name string) error {
	if name == "all" {
		return errors.New(`the archive name "all" is reserved for searching every archive`)
	}
	const alphanumeric = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	if name == "" || len(name) > 64 || !strings.Contains(alphanumeric, name[:1]) || strings.Trim(name, alphanumeric+"-_") != "" {
		return fmt.Errorf("archive name %q must be 1 to 64 letters, digits, hyphens or underscores, and start with a letter or digit", name)
	}
	return nil
}

// CheckAddr says whether other members could dial addr.
func CheckAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, _ := strconv.ParseUint(port, 10, 32); err != nil || n == 0 || n > 65535 || host == "" || len(host) > 253 {
		return fmt.Errorf("peer address %q must be HOST:PORT", addr)
	}
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("peer address %q must name a host that other members can reach", addr)
	}
	return nil
}

func (m *Member) check() error {
	if len(m.Key) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of %s is not an Ed25519 public key", m.Archive)
	}
	return errors.Join(CheckArchive(m.Archive), CheckAddr(m.Addr()))
}
