package tier

import (
	"encoding/binary"
	"math"

	"tidewater/internal/transport/wire"
)

// Claim names one owner's stack by the low byte of its number, which the owner raises with each change.
type Claim struct {
	Owner wire.NodeID
	Stack uint8
}

// Probe asks a keeper for proofs of one key. Its claims are in order of owner.
type Probe struct {
	Want
	Floor  int64
	Claims []Claim
}

const (
	wantsUses = 1 << iota
	wantsArea
	hasFloor
	hasEnd

	maxClaims = 4096
)

// Append encodes a probe.
//
//	key (8) | flags (1) | area, if wanted | floor, if any | end date, if any | for each claim: owner, less the one before | stack (1)
func (p *Probe) Append(dst []byte) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(p.Key)), 0)
	flags := len(dst) - 1
	if p.Uses {
		dst[flags] |= wantsUses
	}
	if p.Area != nil {
		dst = p.Area.append(dst)
		dst[flags] |= wantsArea
	}
	if p.Floor != Never {
		dst = binary.AppendVarint(dst, p.Floor)
		dst[flags] |= hasFloor
	}
	if p.Until != Whenever {
		dst = binary.AppendVarint(dst, p.Until)
		dst[flags] |= hasEnd
	}
	var before wire.NodeID
	for _, c := range p.Claims {
		dst, before = append(binary.AppendUvarint(dst, uint64(c.Owner-before)), c.Stack), c.Owner
	}
	return dst
}

// ReadProbe reads what Append wrote.
func ReadProbe(b []byte) (*Probe, error) {
	r := wire.NewReader(b)
	p := &Probe{Want: Want{Key: Key(r.Uint64()), Until: Whenever}, Floor: Never}
	flags := r.Int(wantsUses | wantsArea | hasFloor | hasEnd)
	if p.Uses = flags&wantsUses != 0; flags&wantsArea != 0 {
		p.Area = readArea(&r)
	}
	if flags&hasFloor != 0 {
		p.Floor = r.Varint()
	}
	if flags&hasEnd != 0 {
		p.Until = r.Varint()
	}
	for owner := 0; r.Len() > 0 && r.Err() == nil && len(p.Claims) < maxClaims; {
		owner += r.Int(math.MaxInt32 - owner)
		p.Claims = append(p.Claims, Claim{wire.NodeID(owner), r.Byte()})
	}
	if p.Key.Kind() >= kinds {
		r.Fail()
	}
	return p, r.Done()
}
