package register

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// appendPlain encodes an entry for the other machine. The tail that goes with it gives the other fields.
//
//	| kind u8 | body |
func appendPlain(dst []byte, e entry.Entry) []byte {
	return append(append(dst, byte(e.Kind)), e.Body...)
}

func parsePlain(run entry.Run, seq uint64, plain []byte) (entry.Entry, error) {
	if len(plain) == 0 {
		return entry.Entry{}, wire.ErrMalformed
	}
	return entry.Entry{Epoch: run.Epoch, Process: run.Process, Seq: seq, Kind: entry.Kind(plain[0]), Body: plain[1:]}, nil
}

// sealer encrypts entries for the witnesses, so that only the two machines can read them. Each run has a key of AES-256-GCM,
// and the nonce is the sequence. A run makes each sequence once, so no nonce repeats, and both machines make the same bytes.
type sealer struct {
	archive *Archive
	key     ed25519.PrivateKey

	// aead is for this machine and run.
	other Key
	run   entry.Run
	aead  cipher.AEAD
}

func (s *sealer) use(other Key, run entry.Run) error {
	if other == (Key{}) { // the register is closed from its start, and the mirror has been dropped
		other = s.archive.First
	}
	if run.First = 0; s.aead != nil && s.other == other && s.run == run {
		return nil
	}
	public, ok := x25519.EdPublicKeyToX25519(other[:])
	if !ok {
		return errors.New("the key of the archive's other machine is not valid")
	}
	secret, err := x25519.X25519(x25519.EdPrivateKeyToX25519(voi.PrivateKey(s.key)), public)
	if err != nil {
		return err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, string(s.archive.text("tidewater seal 1\x00", appendNumbers(nil, run.Epoch, run.Process))), 32)
	if err != nil {
		return err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	s.other, s.run = other, run
	s.aead, err = cipher.NewGCM(block)
	return err
}

func nonceOf(seq uint64) []byte { return binary.LittleEndian.AppendUint64(make([]byte, 4, 12), seq) }

func (s *sealer) seal(other Key, e entry.Entry) ([]byte, error) {
	if err := s.use(other, entry.Run{Epoch: e.Epoch, Process: e.Process}); err != nil {
		return nil, err
	}
	plain := appendPlain(make([]byte, 0, 1+len(e.Body)+s.aead.Overhead()), e)
	return s.aead.Seal(plain[:0], nonceOf(e.Seq), plain, nil), nil
}

// open fails unless one of the two machines sealed these bytes as that very entry.
func (s *sealer) open(other Key, run entry.Run, seq uint64, sealed []byte) (entry.Entry, error) {
	if err := s.use(other, run); err != nil {
		return entry.Entry{}, err
	}
	plain, err := s.aead.Open(nil, nonceOf(seq), sealed, nil)
	if err != nil {
		return entry.Entry{}, err
	}
	return parsePlain(run, seq, plain)
}
