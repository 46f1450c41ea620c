package roster

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/base/wire"
)

// Charter founds an alliance.
type Charter struct {
	Name     string
	Stewards []ed25519.PublicKey
	// Founders get IDs in this order.
	Founders []Founder
}

// Founder is a member as the charter names it.
type Founder struct {
	Archive string
	Key     ed25519.PublicKey
	Addr    string
	Mirror  Mirror
	// PartTime makes the charter one that release 0.5.0 refuses.
	PartTime bool
}

// Sign returns the charter as entry 1. The signer must be one of its stewards.
//
//	body: name | count, steward keys | count, (archive | key | address)... | (ID | key | address) of each mirror...
//
// Counts and IDs are uvarints, and every other field comes after its length. A part-time member is listed among the mirrors, with no key or address.
func (c Charter) Sign(steward ed25519.PrivateKey) ([]byte, error) {
	b := binary.AppendUvarint(wire.AppendBytes(nil, c.Name), uint64(len(c.Stewards)))
	for _, key := range c.Stewards {
		b = wire.AppendBytes(b, key)
	}
	b = binary.AppendUvarint(b, uint64(len(c.Founders)))
	for _, m := range c.Founders {
		b = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, m.Archive), m.Key), m.Addr)
	}
	for id, m := range c.Founders {
		if m.Mirror.Key != nil {
			b = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(b, uint64(id)), m.Mirror.Key), m.Mirror.Addr)
		}
		if m.PartTime {
			b = append(binary.AppendUvarint(b, uint64(id)), 0, 0)
		}
	}
	signed := sign(steward, 1, b)
	if _, err := found(signed); err != nil {
		return nil, err
	}
	return signed, nil
}

// found verifies a charter and returns roster 1, which aliases it.
func found(signed []byte) (*Roster, error) {
	e, err := split(signed)
	if err != nil {
		return nil, err
	}
	if e.number != 1 {
		return nil, fmt.Errorf("the chain starts at roster %d: %w", e.number, ErrGap)
	}
	in := wire.NewReader(e.body)
	r := &Roster{Number: 1, Name: in.Text(), handover: e.digest, hash: e.hash()}
	r.charter, r.entries, r.heads, r.hashes = r, []*entry{e}, []Digest{e.digest}, []uint32{r.hash}
	r.Stewards = make([]ed25519.PublicKey, in.Count(ed25519.PublicKeySize))
	for i := range r.Stewards {
		if r.Stewards[i] = in.Bytes(); len(r.Stewards[i]) != ed25519.PublicKeySize {
			in.Fail()
		}
	}
	r.Members = make([]Member, in.Count(ed25519.PublicKeySize))
	for i := range r.Members {
		m := &r.Members[i]
		*m = Member{ID: wire.NodeID(i), Archive: in.Text(), Key: in.Bytes(), Admitted: 1, OnceAlone: len(r.Members) == 1}
		m.setMachine(nodeOrdinal, m.Key, in.Text())
	}
	for in.Len() > 0 && in.Err() == nil && len(r.Members) > 0 {
		m := &r.Members[in.Int(len(r.Members)-1)]
		if key, addr := in.Bytes(), in.Text(); len(key) == 0 && addr == "" {
			m.PartTime = true
		} else {
			m.setMachine(mirrorOrdinal, key, addr)
			m.EverMirrored = true
		}
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("charter: %w", err)
	}
	if err := e.verify(r.Stewards); err != nil {
		return nil, err
	}
	r.index(len(r.Members))
	return r, r.checkFounders()
}

func (r *Roster) checkFounders() error {
	if len(r.Members) == 0 {
		return errors.New("a charter needs at least one founding member")
	}
	mirrors := map[string]bool{}
	for i := range r.Members {
		m := &r.Members[i]
		if err := m.check(); err != nil {
			return err
		}
		if m.EverMirrored {
			if _, taken := r.ByKey(m.Mirror().Key); taken || mirrors[string(m.Mirror().Key)] {
				return fmt.Errorf("the charter holds the key of the mirror of %s twice", m.Archive)
			}
			if err := m.checkMirror(); err != nil {
				return err
			}
			mirrors[string(m.Mirror().Key)] = true
		}
		byArchive, _ := r.ByArchive(m.Archive)
		byKey, _ := r.ByKey(m.Key)
		if byArchive != m || byKey != m {
			return fmt.Errorf("the charter holds the name or the key of %s twice", m.Archive)
		}
	}
	return nil
}
