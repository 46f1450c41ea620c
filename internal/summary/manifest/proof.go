package manifest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

const (
	// maxClaims is the most claims in one request.
	maxClaims = 4096
	// maxProofBytes is where a keeper stops proving, and says that it does not hold the rest.
	maxProofBytes = 1 << 20
)

// Claim asks what a manifest's tiers have of one of a pruner's keys, which must have been Open in the judgement.
type Claim struct {
	Manifest  *Manifest
	Judgement *Judgement
	Key       int
	// Check sets the rest. A claim that is NotUnderFloor may have a hint.
	Outcome tier.Outcome
	Hinted  bool
	Hint    tier.Hint
}

// The outcomes of a claim.
const (
	NotHeld       = tier.NotHeld
	Proved        = tier.Proved
	NotUnderFloor = tier.NotUnderFloor
)

// NoFloor asks for the proof of every claim.
const NoFloor = math.MaxInt64

// A request has a field for each series of claims of one key. A keeper of release 0.3.0 finds that field unsupported.
// Numbers are varints unless a size is given.
//
//	probe:  key (8) | flags | area, floor and end date, as the flags say | for each claim: owner, less the one before | serial of its stack (2)
//	reply:  for each claim: (length of its proof)<<2 + state | proof;  and then, after tagMeant: what was meant (8)
//
// Two stacks of one owner can share a serial, since each process counts from a random one. So a keeper says which it meant,
// by the sum of their names, and is at fault for a proof only if those were the planner's. Release 0.4.0 neither asks nor says.
const (
	tagProbe = 4*wire.Field | wire.Blob | wire.Required
	tagMeant = 5 * wire.Field

	meantSize = 8
)

func summand(name *tier.Name) uint64 { return binary.LittleEndian.Uint64(name[:]) }

const (
	wantsArea = 4 << iota // the two lowest bits are the tier.Detail of the uses
	hasFloor
	hasEnd
	strictFloor
	allFlags = 4<<iota - 1
)

// unconfirmed is the state of a proof from layers that the keeper has not seen a head name. The other states are outcomes.
const unconfirmed = 3

// AppendRequest asks a keeper for the proofs of some claims. Unless floor is NoFloor, it asks only for those that rule the
// archive out or bring its bound under that rank, and for those of words that must meet others.
func (p *Pruner) AppendRequest(dst []byte, claims []Claim, floor int64) []byte {
	return p.AppendHinting(dst, claims, floor, NoHints)
}

// AppendHinting is AppendRequest for a planner that takes hints.
func (p *Pruner) AppendHinting(dst []byte, claims []Claim, floor int64, h Hinting) []byte {
	claims = claims[:min(len(claims), maxClaims)]
	for dst = wire.AppendFlag(slices.Grow(dst, 64+4*len(claims)), tagMeant, true); len(claims) > 0; {
		dst = wire.AppendNested(p.appendHinting(dst, claims[0].Key, h), tagProbe, func(dst []byte) []byte {
			key, before := claims[0].Key, wire.NodeID(0)
			for dst = p.appendWant(dst, key, floor); len(claims) > 0 && claims[0].Key == key; claims = claims[1:] {
				if ahead := claims[min(8, len(claims)-1)].Manifest.stack; len(ahead) > 0 {
					cpu.PrefetchAt(&ahead[len(ahead)-1].Shape)
				}
				dst, before = claims[0].Manifest.appendClaim(dst, before), claims[0].Manifest.owner
			}
			return dst
		})
	}
	return dst
}

// appendClaim names m's stack, after that of another owner.
func (m *Manifest) appendClaim(dst []byte, before wire.NodeID) []byte {
	var serial tier.Serial
	if len(m.stack) > 0 {
		serial = m.stack[len(m.stack)-1].Serial()
	}
	return binary.LittleEndian.AppendUint16(binary.AppendVarint(dst, int64(m.owner)-int64(before)), uint16(serial))
}

func (p *Pruner) appendWant(dst []byte, key int, floor int64) []byte {
	w, from := p.want(key), p.span.Start
	if floor != NoFloor && p.byAge {
		from = max(from, record.Time(floor))
	}
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(w.Key)), byte(w.Uses))
	at := len(dst) - 1
	flag := func(bit byte, set bool) bool {
		if set {
			dst[at] |= bit
		}
		return set
	}
	flag(strictFloor, floor != NoFloor && !p.meets(key))
	if flag(wantsArea, w.Area != nil) {
		dst = w.Area.Append(dst)
	}
	if flag(hasFloor, from > record.MinTime) {
		dst = binary.AppendVarint(dst, entry.Ceiling(from))
	}
	if flag(hasEnd, w.Until != entry.Whenever) {
		dst = binary.AppendVarint(dst, w.Until)
	}
	return dst
}

// prover answers requests. It keeps its memory from one to the next.
type prover struct {
	tier.Prover
	want   tier.Want
	floor  tier.Floor
	area   cells.Area
	batch  []claimed
	todo   []*claimed // those of the batch that are to be tried
	proofs []byte     // of the batch
	claims int        // of this request so far
	full   int        // the length of the reply at which it stops proving

	tallies bool    // the claims at hand want counts
	hinting Hinting // or these

	tells bool   // the request has tagMeant
	meant uint64 // of the stacks that it has vouched for so far
}

var provers = sync.Pool{New: func() any { return &prover{area: cells.Area{}} }}

// Prove is a keeper's side: it appends the reply to a request.
func Prove(dst, request []byte, layers Layers) ([]byte, error) {
	return ProveWithin(dst, request, layers, maxProofBytes, nil)
}

// ProveWithin is Prove, but stops proving once the reply has some bytes, or once stop ends a wait for the disk.
func ProveWithin(dst, request []byte, layers Layers, bytes int, stop func() bool) ([]byte, error) {
	p, _ := provers.Get().(*prover)
	defer provers.Put(p)
	defer p.End()
	p.claims, p.full = 0, len(dst)+min(bytes, maxProofBytes)
	p.hinting, p.want.Beside, p.tells, p.meant = NoHints, entry.Neighbours{}, false, 0
	f := wire.NewFields(request)
	for f.Next() {
		switch f.Tag {
		case tagMeant:
			p.tells = f.Flag()
		case tagHints:
			p.hinting, p.want.Beside = readHinting(f.Blob())
		case tagProbe, tagTally:
			r := wire.NewReader(f.Blob())
			if p.tallies = f.Tag == tagTally; p.tallies {
				p.readTallied(&r)
			} else {
				p.readWant(&r)
			}
			for owner := int64(0); r.Len() > 0; {
				p.readClaims(&r, &owner, layers)
				dst = p.proveClaims(dst, stop)
			}
			f.Check(r.Done())
			p.hinting, p.want.Beside = NoHints, entry.Neighbours{}
		default:
			f.Unknown()
		}
	}
	if err := f.Err(); err != nil {
		return nil, fmt.Errorf("request for proofs: %w", err)
	}
	if p.tells {
		dst = binary.LittleEndian.AppendUint64(dst, p.meant)
	}
	return dst, nil
}

func (p *prover) readWant(r *wire.Reader) {
	key, flags := entry.Key(r.Uint64()), r.Int(allFlags)
	p.want = tier.Want{Key: key, Uses: tier.Detail(flags % wantsArea), Until: entry.Whenever, Beside: p.want.Beside}
	p.floor = tier.Floor{Time: entry.Never, Strict: flags&strictFloor != 0 || p.hinting != NoHints, Unproved: p.hinting == OnlyHints}
	if flags&wantsArea != 0 {
		p.area = cells.ReadArea(r, p.area)
		p.want.Area = p.area
	}
	if flags&hasFloor != 0 {
		p.floor.Time = r.Varint()
	}
	if flags&hasEnd != 0 {
		p.want.Until = r.Varint()
	}
	if key.Kind() >= entry.Kinds {
		r.Fail()
	}
}

// claimed is a claim as its keeper sees it.
type claimed struct {
	slice    *tier.Slice
	sure     bool // a head has named the slice
	state    tier.Outcome
	from, to int // its proof, in prover.proofs
}

// batchClaims is how many claims share their waits for the disk.
const batchClaims = 16 * tier.WarmRun

// readClaims makes the next claims the batch. Owner is that of the one before.
func (p *prover) readClaims(r *wire.Reader, owner *int64, layers Layers) {
	var held [tier.WarmRun][]*tier.Slice
	var serials [tier.WarmRun]tier.Serial
	for p.batch = p.batch[:0]; r.Len() > 0 && len(p.batch) < batchClaims; {
		n := 0
		for ; n < len(held) && r.Len() > 0; n++ {
			*owner += r.Varint()
			serials[n] = tier.Serial(r.Byte())
			serials[n] |= tier.Serial(r.Byte()) << 8
			if p.claims++; *owner < 0 || *owner > math.MaxInt32 || p.claims > maxClaims {
				r.Fail()
				return
			}
			held[n] = layers.Held(wire.NodeID(*owner), p.want.Key.Slice())
		}
		warmHeld(held[:n])
		for i := range n {
			slice, sure := bySerial(held[i], serials[i])
			p.batch = append(p.batch, claimed{slice: slice, sure: sure, state: NotHeld})
		}
	}
}

// proveClaims appends the answers to the batch.
func (p *prover) proveClaims(dst []byte, stop func() bool) []byte {
	defer clear(p.batch)
	p.todo, p.proofs = p.todo[:0], p.proofs[:0]
	for i := range p.batch {
		if c := &p.batch[i]; c.slice != nil {
			p.todo = append(p.todo, c)
		}
	}
	for round := 0; p.tryClaims(p.full-len(dst)) && round < tier.MostRounds && p.Await(stop); {
		round++
	}
	for _, c := range p.batch {
		if len(dst) >= p.full {
			c = claimed{state: NotHeld}
		}
		if c.state == Proved && c.sure && p.tells {
			p.meant += summand(&c.slice.Name)
		} else if c.state == Proved {
			c.state = unconfirmed
		}
		dst = append(binary.AppendUvarint(dst, uint64(c.to-c.from)<<2|uint64(c.state)), p.proofs[c.from:c.to]...)
	}
	return dst
}

// tryClaims proves those of todo that need no disk, until the proofs have some bytes. It reports whether any is left.
func (p *prover) tryClaims(bytes int) bool {
	var run [tier.WarmRun]tier.LookUp
	left := p.todo[:0]
	for claims := range slices.Chunk(p.todo, len(run)) {
		if len(p.proofs) >= bytes {
			return false
		}
		for i, c := range claims {
			run[i] = tier.LookUp{Slice: c.slice, Key: p.want.Key}
		}
		p.Warm(run[:len(claims)], !p.tallies && !p.floor.Unproved)
		for _, c := range claims {
			if c.from = len(p.proofs); p.tallies {
				p.proofs, c.state = p.tally(p.proofs, c.slice)
			} else if p.proofs, c.state = p.Prove(p.proofs, c.slice, &p.want, p.floor); c.state == NotUnderFloor && p.hinting != NoHints {
				p.proofs = appendHint(p.proofs, p.Hint)
			}
			if c.to = len(p.proofs); p.Missed() {
				left = append(left, c)
			}
		}
	}
	p.todo = left
	return len(left) > 0
}

// warmHeld prefetches the latest slice of each list.
func warmHeld(lists [][]*tier.Slice) {
	for _, held := range lists {
		if len(held) > 0 {
			cpu.PrefetchAt(&held[len(held)-1])
		}
	}
	for _, held := range lists {
		if len(held) > 0 {
			cpu.PrefetchAt(held[len(held)-1])
		}
	}
}

// bySerial returns the slice that a claim most likely means, if any, and whether it is signed.
func bySerial(held []*tier.Slice, serial tier.Serial) (found *tier.Slice, signed bool) {
	for _, s := range slices.Backward(held) {
		if s.Serial == serial && s.Signed.Load() {
			return s, true
		}
		if s.Serial == serial && found == nil {
			found = s
		}
	}
	return found, false
}

// Check reads a keeper's reply to AppendRequest for the same claims, adds what it proves to their judgements, and sets
// their outcomes. An error means a bad keeper, but takes nothing from the proofs that passed.
func (p *Pruner) Check(claims []Claim, reply []byte) (err error) {
	w, r := newWeigher(), wire.NewReader(reply)
	defer weighers.Put(w)
	var meant uint64
	for i := range claims[:min(len(claims), maxClaims)] {
		warmClaims(claims[i:])
		c, head := &claims[i], r.Int(r.Len()<<2)
		proof, state := wire.NewReader(r.Take(head>>2)), tier.Outcome(head&3)
		if i == 0 || c.Key != claims[i-1].Key {
			w.want = p.want(c.Key)
		}
		if c.Hinted = false; state == NotUnderFloor && proof.Len() > 0 {
			c.Hint, c.Hinted = readHint(&proof)
		}
		if c.Outcome = state; state != Proved && state != unconfirmed {
			continue
		}
		if stack := c.Manifest.stack; state == Proved && len(stack) > 0 {
			meant += summand(&stack[len(stack)-1].Name)
		}
		if c.Outcome = w.check(p, c, &proof); c.Outcome != Proved && state == Proved && err == nil {
			err = fmt.Errorf("proof about member %d: %w", c.Manifest.owner, ErrForged)
		}
	}
	if r.Len() != meantSize || r.Uint64() != meant {
		err = nil
	}
	if r.Done() != nil {
		err = cmp.Or(err, fmt.Errorf("proofs: %w", r.Done()))
	}
	return err
}

func (w *weigher) check(p *Pruner, c *Claim, proof *wire.Reader) tier.Outcome {
	m := c.Manifest
	if len(m.stack) == 0 {
		return NotHeld
	}
	if c.Judgement.RuledOut() { // by another key, so the proof is not worth its hashes
		return Proved
	}
	findings, ok := w.checker.Check(proof, m.stack, m.cap, &w.want)
	if !ok || proof.Done() != nil {
		return NotHeld
	}
	w.begin(c.Judgement)
	w.learn(p, &m.cover, c.Judgement, c.Key, findings)
	w.conclude(p, &m.cover, c.Judgement)
	return Proved
}
