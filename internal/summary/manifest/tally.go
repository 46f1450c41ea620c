package manifest

import (
	"encoding/binary"
	"fmt"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// A tally asks a keeper how many records of some archives have a word. It is laid out like a probe, with a
// varint in place of each proof. Nothing proves that, so it may only weigh words. Tiers have no hidden record, and so
// nor does a tally. A keeper of release 0.5.0 finds the field unsupported.
//
//	tally:  key (8) | the claims, as in a probe
const tagTally = 7*wire.Field | wire.Blob | wire.Required

// MaxTallied is the most archives in one request, counting each once for every word.
const MaxTallied = maxClaims

// NotTallied is the count of an archive whose layers the keeper does not hold.
const NotTallied = -1

// Tallies reports whether keepers can count the words of m's public records.
func (m *Manifest) Tallies() bool {
	return m.notes.given && m.gaps&summary.AnyWord == 0 && len(m.stack) > 0
}

// MeanWords returns about how many words a public record has, or zero if the manifest does not say.
func (m *Manifest) MeanWords() float64 { return float64(m.notes.meanSteps) / stepsPerWord }

// stepsOf rounds a mean length for a manifest.
func stepsOf(meanWords float64) uint32 {
	return uint32(min(math.Round(meanWords*stepsPerWord), math.MaxUint32))
}

// TallyGroup returns the group that can count a word in m's tiers.
func TallyGroup(m *Manifest, word entry.Key, groups int) int {
	return SliceGroup(m.owner, word.Slice(), groups)
}

// AppendTally adds to a request the counts of a word in some archives. Prove answers it.
func AppendTally(dst []byte, word entry.Key, of []*Manifest) []byte {
	return wire.AppendNested(dst, tagTally, func(dst []byte) []byte {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(word))
		before := wire.NodeID(0)
		for _, m := range of {
			dst, before = m.appendClaim(dst, before), m.owner
		}
		return dst
	})
}

func (p *prover) readTallied(r *wire.Reader) {
	if p.want = (tier.Want{Key: entry.Key(r.Uint64())}); p.want.Key.Kind() != entry.Word {
		r.Fail()
	}
}

// tally is tier.Prover.Prove for a count.
func (p *prover) tally(dst []byte, s *tier.Slice) ([]byte, tier.Outcome) {
	if n, ok := p.Count(s, p.want.Key); ok {
		return binary.AppendUvarint(dst, uint64(n)), Proved
	}
	return dst, NotHeld
}

// ReadTallies returns the counts of a reply to a request about so many archives, in the request's order.
func ReadTallies(reply []byte, archives int) ([]int64, error) {
	r, counts := wire.NewReader(reply), make([]int64, archives)
	for i := range counts {
		head := r.Int(binary.MaxVarintLen64<<2 | unconfirmed)
		count := wire.NewReader(r.Take(head >> 2))
		if counts[i] = NotTallied; head&3 != int(NotHeld) {
			counts[i] = int64(count.Int(math.MaxInt64))
		}
		if count.Done() != nil {
			r.Fail()
		}
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("counts of words: %w", err)
	}
	return counts, nil
}
