// Package invite carries a newcomer's card to a steward, and the roster back, over one TLS connection. A code, which the steward
// passes to the newcomer, lets each know the other. Nodes take no part in it.
package invite

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"math"
	"strings"
	"time"
	"unicode"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// Terms say whom a code admits, and where the two commands meet.
type Terms struct {
	Alliance roster.AllianceID
	Archive  string
	// Mirror says that the code admits the archive's mirror, and not its node.
	Mirror  bool
	Expires time.Time
	// Addr is where the steward's command is reached, or with StewardDials the newcomer's.
	Addr         string
	StewardDials bool
}

// Newcomer names the machine that is invited, for people.
func (t Terms) Newcomer() string {
	if t.Mirror {
		return "the mirror of " + t.Archive
	}
	return t.Archive
}

// Code is an invitation as its holder knows it.
type Code struct {
	Terms
	secret [16]byte // gives the key that the newcomer shows in the handshake
	host   pin      // of the key that the steward's command shows, which it never stores
}

type pin [16]byte

func pinOf(key ed25519.PublicKey) pin {
	digest := sha256.Sum256(key)
	return pin(digest[:])
}

func (c Code) guestKey() (ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, c.secret[:], nil, protocol, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// Name tells codes apart, and gives nothing of them away.
func (c Code) Name() string { return hex.EncodeToString(c.host[:]) }

const codeFormat = 1

// alphabet has no punctuation, so a double click selects a whole code, and a shell leaves it alone.
var alphabet = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// String returns the code as people pass it on, which is these bytes in base 32:
//
//	format (1) | secret (16) | pin (16) | alliance | archive | mirror (1) | expiry | address | steward dials (1) | CRC-32 (4)
//
// Alliance, archive and address come after their lengths. The expiry is a uvarint of Unix seconds.
func (c Code) String() string {
	alliance, _ := hex.DecodeString(string(c.Alliance)) // an ID is hexadecimal
	b := append(append([]byte{codeFormat}, c.secret[:]...), c.host[:]...)
	b = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(b, alliance), c.Archive), c.Mirror)
	b = binary.AppendUvarint(b, uint64(c.Expires.Unix()))
	b = wire.AppendBool(wire.AppendBytes(b, c.Addr), c.StewardDials)
	return alphabet.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

var errMistyped = errors.New("the code is mistyped or cut short: paste all that follows `tidewater join` in the invitation")

// ParseCode reads what String gave. It overlooks case, and the spaces, line breaks and punctuation that mail adds.
func ParseCode(text string) (Code, error) {
	b, err := alphabet.DecodeString(strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, text))
	end := len(b) - crc32.Size
	if err != nil || end < 1 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return Code{}, errMistyped
	}
	return readCode(b[:end])
}

func readCode(b []byte) (c Code, err error) {
	r := wire.NewReader(b)
	if r.Byte() != codeFormat {
		return c, errors.New("the code is from a later version of Tidewater: upgrade this one")
	}
	copy(c.secret[:], r.Take(len(c.secret)))
	copy(c.host[:], r.Take(len(c.host)))
	c.Alliance, err = roster.ParseAllianceID(hex.EncodeToString(r.Bytes()))
	c.Archive, c.Mirror = r.Text(), r.Bool()
	c.Expires = time.Unix(int64(min(r.Uvarint(), math.MaxInt64)), 0)
	c.Addr, c.StewardDials = r.Text(), r.Bool()
	if errors.Join(err, r.Done(), roster.CheckArchive(c.Archive), roster.CheckAddr(c.Addr)) != nil {
		return Code{}, errMistyped
	}
	return c, nil
}
