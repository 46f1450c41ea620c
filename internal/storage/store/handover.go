package store

import (
	"math"
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

// A hand-over moves the oldest records to shelves. The two machines' own segments differ, and it names no id. Its first
// entry is a fence: each machine closes its buffer there, and merges nothing from before it until the hand-over has
// ended. So both can tell which records were written before the fence. The second entry deletes those of them whose
// sort times are up to a limit and that were public at some time, and adds the shelved segments that have the same records.

// before reports whether a part has only records from before a fence. No other has any.
func (snap *Snapshot) before(fence uint64, part int) bool {
	return fence != 0 && part < len(snap.parts)-1 && snap.origins[part].newest <= fence
}

// fenced reports whether a part must stay as it is for a hand-over.
func (snap *Snapshot) fenced(part int) bool { return snap.before(snap.Shelved().Fence, part) }

// handOver deletes from a draft the records that leave, and returns how many there are. It changes nothing, and
// returns layout.ErrMisfit, unless expected accepts that number.
func (snap *Snapshot) handOver(fence uint64, until, clock record.Time, expected func(int64) bool) (left int64, err error) {
	docs := make([][]uint32, len(snap.parts))
	for i, part := range snap.parts {
		if snap.before(fence, i) {
			part, err := part.For(property.Public, clock)
			if err != nil {
				return 0, err
			}
			if err := part.Until(until, func(doc uint32) { docs[i] = append(docs[i], doc) }); err != nil {
				return 0, err
			}
			left += int64(len(docs[i]))
		}
	}
	if !expected(left) {
		return left, layout.ErrMisfit
	}
	for i := range docs {
		snap.kill(i, docs[i]...)
	}
	return left, nil
}

// AwaitsMerges reports whether some segment is due to be rewritten, which a fence would hold up.
func (s *Store) AwaitsMerges() bool {
	snap := s.current.Load()
	return (snap.wasteful || snap.lineup.unpurged > 0) && !s.folder.full.Load()
}

// SettledAtFence reports whether all records from before the fence are in segments that no merge is replacing.
func (s *Store) SettledAtFence() bool {
	if s.enter() != nil {
		return false
	}
	defer s.working.RUnlock()
	s.cutter.abandon()
	s.turn.lock()
	defer s.turn.unlock()
	snap := s.current.Load()
	for i, o := range snap.origins {
		if snap.fenced(i) && (o.segment == nil || o.segment.merging) {
			return false
		}
	}
	return true
}

// Leaving is the records of one hand-over.
type Leaving struct {
	// Parts are the segments that have some. Their other docs count as deleted.
	Parts  []index.Part
	Bounds []*index.Bounds
	// Until is the last sort time, and Newest a sequence after which none was written.
	Until  record.Time
	Newest uint64
	// Clock is the time by which they are public.
	Clock record.Time
	// Bytes is about what they take, and MostDocs how many of them surely fit in one segment.
	Records, Bytes int64
	MostDocs       int

	snap   *Snapshot
	fence  uint64
	weight int64 // see Weight
}

// Leaving chooses the oldest records from before a fence at which the store has settled, so that about keep stay and no
// more than about most leave. The caller releases the result.
func (s *Store) Leaving(fence uint64, keep, most int64) (*Leaving, error) {
	l := &Leaving{snap: s.Snapshot(), fence: fence, MostDocs: index.MaxDocs}
	l.Clock = s.leavingClock(l.snap)
	if err := l.choose(keep, most); err != nil {
		l.Release()
		return nil, err
	}
	return l, nil
}

// Release ends the use of the segments.
func (l *Leaving) Release() { l.snap.Release() }

func (l *Leaving) choose(keep, most int64) (err error) {
	snap := l.snap
	if snap.Shelved().Fence != l.fence || snap.flushed < l.fence || snap.lineup.unpurged > 0 {
		return ErrMovedOn
	}
	if snap.err != nil {
		return snap.err
	}
	var parts []index.Part
	var records int64
	for i, part := range snap.parts {
		if part, err = part.For(property.Public, l.Clock); err != nil {
			return err
		}
		if part.Written = snap.written(i).Written; snap.fenced(i) {
			parts, records = append(parts, part), records+int64(live(part))
		}
	}
	if records <= keep {
		return nil
	}
	l.Until, err = sortTimeAt(parts, records, float64(min(records-keep, most))/float64(records))
	for i := 0; i < len(parts) && err == nil; i++ {
		err = l.add(parts[i])
	}
	return err
}

// sortTimeAt returns about the sort time up to which some parts have a share of their live records.
func sortTimeAt(parts []index.Part, records int64, share float64) (record.Time, error) {
	const samples = 1 << 14
	sorts, err := index.SampleSorts(parts, int(records/samples)+1)
	if err != nil || len(sorts) == 0 || share == 1 {
		return math.MaxInt64, err
	}
	slices.Sort(sorts)
	return sorts[max(int(share*float64(len(sorts)))-1, 0)], nil
}

func (l *Leaving) add(part index.Part) error {
	seg := part.Source.(*index.Segment)
	stay := slices.Repeat([]uint64{math.MaxUint64}, seg.Len()/64)
	stay = append(stay, 1<<(seg.Len()%64)-1)
	if err := part.Until(l.Until, func(doc uint32) { stay[doc/64] &^= 1 << (doc % 64) }); err != nil {
		return err
	}
	if part.Deleted = index.BitmapOf(stay); live(part) == 0 {
		return nil
	}
	bounds, err := seg.Bounds()
	l.Parts, l.Bounds, l.Newest = append(l.Parts, part), append(l.Bounds, bounds), max(l.Newest, part.Written)
	l.Records, l.Bytes = l.Records+int64(live(part)), l.Bytes+seg.Size()*int64(live(part))/int64(seg.Len())
	l.weight += int64(Weight(seg.Len(), seg.Size(), seg.Fullness())) * int64(live(part)) / int64(seg.Len())
	l.MostDocs = int(max(index.MaxDocs*l.Records/max(l.weight, l.Records), 1))
	return err
}

// Late returns, for each new segment, its docs that have been deleted by a later snapshot. Moved is as in index.Cut.
func (l *Leaving) Late(now *Snapshot, moved [][]uint32, segments int) (late [][]uint32, _ error) {
	if now.Shelved().Fence != l.fence || now.era != l.snap.era {
		return nil, ErrMovedOn
	}
	late = make([][]uint32, segments)
	for i, part := range l.Parts {
		at := now.partOf(part.Source)
		if at < 0 {
			return nil, ErrMovedOn
		}
		index.Follow(late, moved[i], now.parts[at].Deleted.All())
	}
	return late, nil
}
