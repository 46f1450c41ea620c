package answer

import (
	"math/bits"
	"time"

	"tidewater/internal/base/cpu"
)

const (
	// holdShards splits the holds so that sweeping one shard takes well under a millisecond.
	holdShards = 256
	// maxHolds is the most records that are told apart, in 32 MiB: ten seconds of the quickest export.
	maxHolds = 1 << 20
	// leastSweep is the size below which a shard is not worth sweeping.
	leastSweep = 4
)

// holds says until when searches hold each record, by the hash of its id. The zero value is empty.
type holds [holdShards]holdShard

type holdShard struct {
	// slots is an open hash table, at most half full. Unlike a map, it can be prefetched for a whole page of records.
	slots []hold
	used  int
	// rest is when the holds that found no room end. It stands for every id of the shard.
	rest time.Duration
	last time.Duration // when the last of the others ends
	// sweepAfter is when the shard may next be swept, if it is full.
	sweepAfter time.Duration
}

// hold is free if until is zero.
type hold struct {
	id    uint64
	until time.Duration
}

func (s *holdShard) home(id uint64) int { return int(id/holdShards) & (len(s.slots) - 1) }

// slot returns the hold of id, or the free one where it belongs.
func (s *holdShard) slot(id uint64) *hold {
	for i := s.home(id); ; i++ {
		if h := &s.slots[i&(len(s.slots)-1)]; h.until == 0 || h.id == id {
			return h
		}
	}
}

// warm prefetches what adding ids will read.
func (h *holds) warm(ids []uint64) {
	for _, id := range ids {
		if s := &h[id%holdShards]; s.slots != nil {
			cpu.PrefetchAt(&s.slots[s.home(id)])
		}
	}
}

func (h *holds) add(id uint64, now, until time.Duration) {
	s := &h[id%holdShards]
	if 2*s.used >= len(s.slots) && (s.used < maxHolds/holdShards || now >= s.sweepAfter) || s.used > leastSweep && now >= s.last {
		s.sweep(now)
	}
	switch held := s.slot(id); {
	case held.until == 0 && s.used >= maxHolds/holdShards:
		s.rest = max(s.rest, until)
	case held.until < until:
		if held.until == 0 {
			s.used++
		}
		*held, s.last = hold{id, until}, max(s.last, until)
	}
}

// sweep moves the holds that have not ended to a new table, with room for at least as many more unless that passes maxHolds.
func (s *holdShard) sweep(now time.Duration) {
	const pause = 100 * time.Millisecond // between sweeps of a shard that stays full
	old := s.slots
	s.used = 0
	for _, h := range old {
		if h.until > now {
			s.used++
		}
	}
	room := min(max(2*s.used, leastSweep), maxHolds/holdShards)
	s.slots, s.sweepAfter = make([]hold, 2<<bits.Len(uint(room-1))), now+pause
	for _, h := range old {
		if h.until > now {
			*s.slot(h.id) = h
		}
	}
}

// end returns a time from which no search holds a record.
func (h *holds) end(id uint64) time.Duration {
	s := &h[id%holdShards]
	if s.slots == nil {
		return 0
	}
	return max(s.slot(id).until, s.rest)
}
