package answer

import "time"

const (
	// holdShards splits the holds so that sweeping one shard takes well under a millisecond.
	holdShards = 256
	// maxHolds is the most records that are told apart, in about 40 MiB: ten seconds of the quickest export.
	maxHolds = 1 << 20
	// leastSweep is the size below which a shard is not worth sweeping.
	leastSweep = 16
)

// holds says until when searches hold each record, by the hash of its id. The zero value is empty.
type holds [holdShards]holdShard

type holdShard struct {
	until map[uint64]time.Duration
	// rest is when the holds that found no room end. It stands for every id of the shard.
	rest time.Duration
	last time.Duration // when the last of the others ends
	// The shard is swept once it has sweepAt entries, but not before sweepAfter.
	sweepAt    int
	sweepAfter time.Duration
}

func (h *holds) add(id uint64, now, until time.Duration) {
	s := &h[id%holdShards]
	if s.until == nil || len(s.until) >= s.sweepAt && now >= s.sweepAfter || len(s.until) > leastSweep && now >= s.last {
		s.sweep(now)
	}
	if held, ok := s.until[id]; !ok && len(s.until) >= maxHolds/holdShards {
		s.rest = max(s.rest, until)
	} else if held < until {
		s.until[id], s.last = until, max(s.last, until)
	}
}

// sweep drops the holds that have ended. It makes a new map, since Go's never shrink.
func (s *holdShard) sweep(now time.Duration) {
	const pause = 100 * time.Millisecond // between sweeps of a shard that stays full
	live := map[uint64]time.Duration{}
	for id, until := range s.until {
		if until > now {
			live[id] = until
		}
	}
	s.until, s.sweepAt, s.sweepAfter = live, min(max(2*len(live), leastSweep), maxHolds/holdShards), now+pause
}

// end returns a time from which no search holds a record.
func (h *holds) end(id uint64) time.Duration {
	s := &h[id%holdShards]
	return max(s.until[id], s.rest)
}
