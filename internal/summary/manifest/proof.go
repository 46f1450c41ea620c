package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

const (
	// maxClaims is the most claims in one request.
	maxClaims = 4096
	// proofRun is how many claims a keeper waits for memory for at once.
	proofRun = 8
	// proofRatio is about how many times longer a reply is than its request.
	proofRatio = 12
	// maxProofBytes is where a keeper stops proving and says nothing of the rest.
	maxProofBytes = 1 << 20
)

// Claim asks what a manifest's layers have of one of a pruner's keys, which must be Open in the judgement.
type Claim struct {
	Manifest  *Manifest
	Judgement *Judgement
	Key       int
}

// The fields of a request.
//
//	keys:    8 bytes each
//	claims:  for each: owner | index of the key | folded tiers | all tiers | places | each place
//	         for each tier: mask | root of its layer for the key (16), unless it is fresh and the mask is empty
//	pages:   for each of those roots, the pages of its layer by the owner's manifest
//
// A root does not fix its layer's pages, and a proof can be read only with the right number. So a keeper says nothing of
// a layer that has another number than the manifest gives. Without that field it goes by the root alone.
const (
	tagKeys = (iota+1)*wire.Field | wire.Blob | wire.Required
	tagClaims
	tagPages = 3*wire.Field | wire.Blob
)

// AppendRequest asks a keeper for the pages that would decide some claims.
func (p *Pruner) AppendRequest(dst []byte, claims []Claim) []byte {
	claims = claims[:min(len(claims), maxClaims)]
	dst = wire.AppendNested(slices.Grow(dst, 80*len(claims)), tagKeys, func(dst []byte) []byte {
		for _, k := range p.keys {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(k))
		}
		return dst
	})
	pages := make([]byte, 0, 4*len(claims))
	dst = wire.AppendNested(dst, tagClaims, func(dst []byte) []byte {
		var u lookUp
		for _, c := range claims {
			p.plan(&u, &c.Manifest.cover, c.Judgement, c.Key)
			dst = append(binary.AppendUvarint(dst, uint64(c.Manifest.owner)), byte(c.Key), byte(u.folded), byte(u.tiers), byte(len(u.places)))
			for _, place := range u.places {
				dst = binary.AppendUvarint(dst, uint64(place))
			}
			for i, mask := range u.masks[:u.tiers] {
				if dst = binary.AppendUvarint(dst, uint64(mask)); mask != 0 || i < u.folded {
					ref := c.Manifest.tier(i).layer(u.key.Slice())
					dst, pages = append(dst, ref.Root[:]...), binary.AppendUvarint(pages, uint64(ref.Pages))
				}
			}
		}
		return dst
	})
	return wire.AppendBlob(dst, tagPages, pages)
}

// Prove is a keeper's side: it appends the reply to a request. For each claim:
//
//	the depth to which it looked (1) | a proof of each page on the way
func Prove(dst, request []byte, layers Layers) ([]byte, error) {
	var keys, claims []byte
	var pages wire.Reader
	f := wire.NewFields(request)
	for f.Next() {
		switch f.Tag {
		case tagKeys:
			keys = f.Blob()
		case tagClaims:
			claims = f.Blob()
		case tagPages:
			pages = wire.NewReader(f.Blob())
		default:
			f.Unknown()
		}
	}
	r, start := wire.NewReader(claims), len(dst)
	dst = slices.Grow(dst, min(proofRatio*len(claims), maxProofBytes))
	var run [proofRun]keptLookUp
	var page []byte
	for read := 0; r.Len() > 0 && f.Err() == nil; {
		n := 0
		for ; n < proofRun && r.Len() > 0; n++ {
			run[n].read(&r, &pages, keys, layers)
		}
		if read += n; read > maxClaims || r.Err() != nil {
			f.Fail()
			break
		}
		for _, step := range [...]func(*Layer, int){(*Layer).PrefetchOffsets, (*Layer).PrefetchProof} {
			for i := range run[:n] {
				run[i].prefetch(step)
			}
		}
		for i := range run[:n] {
			d := noDepth
			if len(dst)-start < maxProofBytes {
				d = run[i].choose(&page)
			}
			dst = run[i].appendProofs(append(dst, byte(d)), d)
		}
	}
	if err := f.Err(); err != nil {
		return nil, fmt.Errorf("request for proofs: %w", err)
	}
	return dst, nil
}

// keptLookUp is a claim as its keeper sees it.
type keptLookUp struct {
	lookUp
	owner     wire.NodeID
	placeRoom [cells.MaxTiles]cells.Place
	layers    [maxTiers]*Layer // nil for one that is not held
}

func (u *keptLookUp) read(r, pages *wire.Reader, keys []byte, layers Layers) {
	u.owner = r.NodeID()
	if key := r.Int(maxKeys); 8*key+8 <= len(keys) {
		u.key = summary.Key(binary.LittleEndian.Uint64(keys[8*key:]))
	} else {
		r.Fail()
	}
	u.folded, u.tiers, u.places = r.Int(maxFolded), r.Int(maxTiers), u.placeRoom[:r.Int(cells.MaxTiles)]
	for i := range u.places {
		u.places[i] = cells.Place(r.Int(1<<cells.PlaceBits - 1))
	}
	u.overall, u.byPlace = false, len(u.places) > 0
	for i := range u.tiers {
		u.masks[i], u.layers[i] = uint16(r.Int(2<<len(u.places)-1)), nil
		if u.overall = u.overall || u.masks[i]&1 != 0; u.masks[i] != 0 || i < u.folded {
			var root Digest
			copy(root[:], r.Take(len(root)))
			named, listed := pages.Len() > 0, pages.Uvarint()
			if l := layers.Layer(u.owner, root); l.Usable() && (!named || uint64(l.Ref().Pages) == listed) {
				u.layers[i] = l
			}
		}
	}
}

// prefetch brings one step of the way to each page into the cache.
func (u *keptLookUp) prefetch(step func(l *Layer, page int)) {
	visit := func(tier int, k summary.Key) bool {
		if l := u.layers[tier]; l != nil {
			step(l, filter.PageOf(k, l.Ref().Pages))
		}
		return true
	}
	if u.each(times, visit); !u.overall {
		u.each(presence, visit)
	}
}

// choose returns the depth whose proofs are worth sending. A key that the archive lacks needs no times.
func (u *keptLookUp) choose(page *[]byte) depth {
	lacks := func(tier int, k summary.Key) (sound bool) {
		if l := u.layers[tier]; l != nil {
			*page, sound = l.AppendPage((*page)[:0], filter.PageOf(k, l.Ref().Pages))
		}
		return sound && filter.Find(*page, u.owner, k) == filter.Absent
	}
	timed := u.timed() && u.each(times, func(tier int, _ summary.Key) bool { return u.layers[tier] != nil })
	switch absent := u.each(presence, lacks); {
	case absent && timed:
		for tier := u.folded; tier < u.tiers; tier++ {
			if u.layers[tier] != nil && !lacks(tier, u.key) {
				return times // it is among the newest keys
			}
		}
		return presence
	case absent:
		return presence
	case timed:
		return times
	}
	return noDepth
}

func (u *keptLookUp) appendProofs(dst []byte, d depth) []byte {
	lastTier, lastAt := -1, 0
	_ = d != noDepth && u.each(d, func(tier int, k summary.Key) bool {
		if at := filter.PageOf(k, u.layers[tier].Ref().Pages); tier != lastTier || at != lastAt {
			dst, lastTier, lastAt = u.layers[tier].AppendProof(dst, at), tier, at
		}
		return true
	})
	return dst
}

// Check reads a keeper's reply to AppendRequest for the same claims, and adds what it proves to their
// judgements. An error means a bad keeper, but takes nothing from the proofs that came before it.
func (p *Pruner) Check(claims []Claim, reply []byte) error {
	r := wire.NewReader(reply)
	proved := func(ref LayerRef, at int) ([]byte, bool) { return ref.ReadProof(&r, at) }
	var u lookUp
	for i, c := range claims[:min(len(claims), maxClaims)] {
		warmClaims(claims[i:])
		d := depth(r.Int(int(times)))
		if d == noDepth {
			continue
		}
		if p.plan(&u, &c.Manifest.cover, c.Judgement, c.Key); !p.learn(&c.Manifest.cover, c.Judgement, c.Key, &u, d, proved) {
			return fmt.Errorf("proof about member %d: %w", c.Manifest.owner, ErrForged)
		}
		p.conclude(&c.Manifest.cover, c.Judgement)
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("proofs: %w", err)
	}
	return nil
}
