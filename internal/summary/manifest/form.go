package manifest

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest/released"
	"tidewater/internal/summary/manifest/sign"
)

// form is a way to sign a head. Each head has one.
//
//	long        = label | fields | Ed25519 signature of the domain, the alliance and those
//	RSA         = label | RSA signature of the label, which carries: length (1) | fields | zeros
//	              and then a certificate, unless the receiver holds a head with the same
//	label       = form, plus the machine's ordinal (1) | owner | version
//	certificate = RSA key (256) | the machine's Ed25519 signature of it, for one owner and incarnation
//
// The RSA form takes a fifth of the time to check, and thirty times as long to sign.
type form uint8

// No head of the released form starts with the byte of another.
const (
	releasedForm form = 0
	longForm     form = 0xf0
	rsaForm      form = longForm + wire.MaxMachines
)

// domain keeps the Ed25519 signature of a form from passing for any other of the machine's.
func (f form) domain() string {
	switch f {
	case longForm:
		return "tidewater head 2\x00"
	case rsaForm:
		return "tidewater key for heads\x00"
	}
	return released.Domain
}

// appendMessage appends what the Ed25519 signature of a form is of.
func (f form) appendMessage(dst []byte, alliance roster.Digest, covered []byte) []byte {
	return append(append(append(dst, f.domain()...), alliance[:]...), covered...)
}

// verify takes half the standard library's time.
func (f form) verify(key ed25519.PublicKey, alliance roster.Digest, covered, signature []byte) bool {
	var buf [64 + MaxHead]byte
	return voi.Verify(voi.PublicKey(key), f.appendMessage(buf[:0], alliance, covered), signature)
}

// label is what a head says of itself before it is checked.
type label struct {
	form    form
	machine int
	owner   wire.NodeID
	version Version
}

func (l label) append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, byte(l.form)+byte(l.machine)), uint64(l.owner))
	return binary.AppendUvarint(dst, uint64(l.version))
}

// certified returns what a machine signs to let an RSA key sign the heads of l's incarnation.
func (l label) certified(key []byte) []byte {
	l.version = FirstVersion(l.version.Incarnation())
	return append(l.append(nil), key...)
}

// envelope is a signed head, cut into its pieces.
type envelope struct {
	label
	covered     []byte // all that comes before the signature
	fields      []byte // unless the signature carries them
	signature   []byte
	certificate []byte
}

const certificateSize = sign.Size + ed25519.SignatureSize

func openEnvelope(signed []byte) (e envelope, err error) {
	if len(signed) > MaxHead {
		return e, wire.ErrMalformed
	}
	r := wire.NewReader(signed)
	first := r.Byte()
	if e.form, e.machine = form(first-first%wire.MaxMachines), int(first%wire.MaxMachines); e.form != longForm && e.form != rsaForm {
		return openReleased(signed)
	}
	e.owner, e.version = wire.NodeID(r.Int(math.MaxInt32)), Version(r.Int(maxVersion))
	size := sign.Size
	if e.form == longForm {
		size = ed25519.SignatureSize
		e.fields = r.Take(r.Len() - size)
	}
	e.covered = signed[:len(signed)-r.Len()]
	if e.signature = r.Take(size); r.Len() > 0 {
		e.certificate = r.Take(certificateSize)
	}
	return e, r.Done()
}

// certifiedKey is an RSA key that signs the heads of one incarnation, which share it. It is immutable.
type certifiedKey struct {
	sign.PublicKey
	// checkedBy is the machine's key under which the certificate has passed, or zero if it was taken on trust.
	checkedBy   [ed25519.PublicKeySize]byte
	certificate [certificateSize]byte
}

// Peek returns what a head claims, so that a known one costs no signature check.
func Peek(signed []byte) (owner wire.NodeID, version Version, err error) {
	e, err := openEnvelope(signed)
	if err != nil {
		return 0, 0, fmt.Errorf("manifest head: %w", err)
	}
	return e.owner, e.version, nil
}

// Verify checks what [Head.Bytes] returns, against the key of whichever of its owner's machines it names. A head that
// the same key signed in another alliance does not pass. Verify copies signed.
func Verify(signed []byte, owner *roster.Member, alliance roster.Digest) (*Head, error) {
	return VerifyAfter(nil, signed, owner, alliance)
}

// VerifyAfter is Verify for what [Head.AppendAfter] appends. held is nil, or a head of the same owner. It returns
// [ErrMissing] if that does not have the certificate which was left out.
func VerifyAfter(held *Head, signed []byte, owner *roster.Member, alliance roster.Digest) (*Head, error) {
	e, err := openEnvelope(signed)
	if err != nil {
		return nil, fmt.Errorf("manifest head: %w", err)
	}
	return e.verify(held, signed, owner.MachineKey(e.machine), alliance)
}

// VerifyFormer is Verify for a head of a mirror that a steward has since removed. Its key may have been stolen, so the
// caller needs others' word that the mirror led in the head's incarnation.
func VerifyFormer(signed []byte, owner *roster.Member, alliance roster.Digest) (*Head, error) {
	if e, err := openEnvelope(signed); err == nil && e.machine != 0 {
		for _, key := range slices.Backward(owner.FormerMirrors) {
			if h, err := e.verify(nil, signed, key, alliance); !errors.Is(err, ErrOtherMirror) {
				return h, err
			}
		}
	}
	return nil, ErrOtherMirror
}

func (e *envelope) verify(held *Head, signed []byte, machine ed25519.PublicKey, alliance roster.Digest) (_ *Head, err error) {
	var key *certifiedKey
	switch {
	case machine == nil:
		err = ErrForged
	case e.form != rsaForm:
		if !e.form.verify(machine, alliance, e.covered, e.signature) {
			err = ErrForged
		}
	case e.certificate == nil:
		key, err = held.keyFor(e.label, machine)
	case e.form.verify(machine, alliance, e.certified(e.certificate[:sign.Size]), e.certificate[sign.Size:]):
		key, err = readCertificate(e.certificate, machine)
	default:
		err = ErrForged
	}
	if errors.Is(err, ErrForged) && e.machine != 0 {
		err = ErrOtherMirror
	}
	return e.head(signed, key, err)
}

// ErrOtherMirror is ErrForged for a head that names a mirror. Whoever passed it on may be sound, since a roster can replace that.
var ErrOtherMirror = fmt.Errorf("%w, or by a mirror that this roster does not have", ErrForged)

// ReadAuthenticated is [Verify] without the check, for bytes that the caller has proved to come from their owner.
func ReadAuthenticated(signed []byte) (*Head, error) {
	var key *certifiedKey
	e, err := openEnvelope(signed)
	if err == nil && e.form == rsaForm {
		key, err = readCertificate(e.certificate, nil)
	}
	return e.head(signed, key, err)
}

func readCertificate(certificate []byte, checkedBy ed25519.PublicKey) (_ *certifiedKey, err error) {
	if certificate == nil {
		return nil, wire.ErrMalformed
	}
	key := &certifiedKey{certificate: [certificateSize]byte(certificate)}
	copy(key.checkedBy[:], checkedBy)
	key.PublicKey, err = sign.ParseKey(certificate[:sign.Size])
	return key, err
}

// keyFor returns the RSA key of h, which may be nil, if a machine has certified it for the head with label l.
func (h *Head) keyFor(l label, machine ed25519.PublicKey) (*certifiedKey, error) {
	if h == nil || h.key == nil || !bytes.Equal(h.key.checkedBy[:], machine) || h.Version.Incarnation() != l.version.Incarnation() {
		return nil, ErrMissing
	}
	return h.key, nil
}

// head reads the head in the envelope, unless err says why that failed its check. key is that of the RSA form.
func (e *envelope) head(signed []byte, key *certifiedKey, err error) (*Head, error) {
	var carried sign.Message
	fields := e.fields
	if err == nil && e.form == rsaForm {
		if !key.Open(&carried, e.covered, e.signature) {
			err = ErrForged
		}
		fields = carried[1:][:min(int(carried[0]), len(carried)-1)]
	}
	joined := &struct { // with cold caches, each allocation costs a microsecond
		Head
		room [sign.Size + 16]byte
	}{Head: Head{Owner: e.owner, Version: e.version, Machine: e.machine, form: e.form, key: key}}
	h := &joined.Head
	if err == nil {
		err = h.readFields(fields)
	}
	if err != nil {
		return nil, fmt.Errorf("head of member %d: %w", e.owner, err)
	}
	h.signed = slices.Clip(append(joined.room[:0], signed[:len(signed)-len(e.certificate)]...))
	return h, nil
}

// Bytes returns the signed head with all that is needed to check it. The caller must not change it.
func (h *Head) Bytes() []byte {
	if h.key == nil {
		return h.signed
	}
	return slices.Concat(h.signed, h.key.certificate[:])
}

// AppendAfter appends the signed head, for a receiver that has checked held, which may be nil.
func (h *Head) AppendAfter(dst []byte, held *Head) []byte {
	dst = append(dst, h.signed...)
	if h.key == nil || held != nil && held.key != nil && (held.key == h.key || held.key.certificate == h.key.certificate) {
		return dst
	}
	return append(dst, h.key.certificate[:]...)
}

// Is reports whether signed is this head, with or without its certificate.
func (h *Head) Is(signed []byte) bool {
	rest, ok := bytes.CutPrefix(signed, h.signed)
	return ok && (len(rest) == 0 || h.key != nil && bytes.Equal(rest, h.key.certificate[:]))
}
