package manifest

import (
	"encoding/binary"
	"fmt"

	"tidewater/internal/manifest/filter"
	"tidewater/internal/wire"
)

const (
	// maxProved is the most manifests in one request.
	maxProved = 4096
	// maxProofBytes is where a keeper stops proving and says "maybe" of the rest.
	maxProofBytes = 512 << 10
)

// AppendRequest asks a keeper to prove that these manifests cannot match.
//
//	count | keys (8 each) | need | count | (owner | keys to try | count | roots (16 each))...
func (p *Probe) AppendRequest(dst []byte, ms []*Manifest) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(p.keys)))
	for _, k := range p.keys {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(k))
	}
	dst = p.need.append(dst)
	ms = ms[:min(len(ms), maxProved)]
	dst = binary.AppendUvarint(dst, uint64(len(ms)))
	for _, m := range ms {
		dst = binary.AppendUvarint(dst, uint64(m.Owner))
		try := p.checkable(&m.summary)
		if try&(try-1) != 0 {
			try = p.notListed(m.newest, try) // lest the keeper pick the one key that is of no use
		}
		dst = binary.AppendUvarint(dst, uint64(try))
		dst = binary.AppendUvarint(dst, uint64(len(m.layers())))
		for _, ref := range m.layers() {
			dst = append(dst, ref.Root[:]...)
		}
	}
	return dst
}

// Prove is a keeper's side: it appends the reply to a request. For each manifest:
//
//	the keys shown absent, none for "maybe" | for each layer, for each of them, a proof
func Prove(dst, request []byte, layers Layers) ([]byte, error) {
	r, start := wire.NewReader(request), len(dst)
	p := Probe{keys: make([]filter.Key, r.Int(maxKeys))}
	for i := range p.keys {
		p.keys[i] = filter.Key(r.Uint64())
	}
	room := maxKeys
	p.need = readNeed(&r, &room)
	for range r.Int(maxProved) {
		owner, absent := r.NodeID(), keySet(r.Uvarint())&(1<<len(p.keys)-1)
		held := make([]*Layer, 0, maxLayers)
		for range r.Int(maxLayers) {
			var root Digest
			copy(root[:], r.Take(len(root)))
			if l := layers.Layer(owner, root); l != nil && len(dst)-start < maxProofBytes {
				absent, held = p.notIn(l, absent), append(held, l)
			} else {
				absent = 0
			}
		}
		shown := p.need.refute(absent)
		dst = binary.AppendUvarint(dst, uint64(shown))
		for _, l := range held {
			for i := range shown.all() {
				dst = l.AppendProof(dst, p.keys[i])
			}
		}
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("request for proofs: %w", err)
	}
	return dst, nil
}

// Check reads a keeper's reply to AppendRequest for the same manifests, and calls
// ruledOut with the index of each that is proved unable to match. An error means
// a bad keeper, but takes nothing from the proofs that came before it.
func (p *Probe) Check(ms []*Manifest, reply []byte, ruledOut func(i int)) error {
	r := wire.NewReader(reply)
	for i, m := range ms[:min(len(ms), maxProved)] {
		shown := keySet(r.Uvarint())
		if !p.provedAbsent(&r, &m.summary, shown) {
			return fmt.Errorf("proof about member %d: %w", m.Owner, ErrForged)
		}
		if p.need.refute(p.notListed(m.newest, shown)) != 0 {
			ruledOut(i)
		}
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("proofs: %w", err)
	}
	return nil
}

func (p *Probe) provedAbsent(r *wire.Reader, s *summary, shown keySet) bool {
	if shown&^p.checkable(s) != 0 {
		return false
	}
	for _, ref := range s.layers() {
		for i := range shown.all() {
			if !ref.ProvesAbsent(r, p.keys[i]) {
				return false
			}
		}
	}
	return true
}
