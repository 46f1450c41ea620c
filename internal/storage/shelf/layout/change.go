package layout

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/record"
)

// ErrMisfit means that a change cannot follow the table that it was applied to.
var ErrMisfit = errors.New("the change does not fit the shelved segments")

func misfit(why string) error { return fmt.Errorf("%w: %s", ErrMisfit, why) }

// Step is what a Change does.
type Step uint8

// The steps, each with the fields of a Change that it uses.
const (
	// SetUp replaces the Setup.
	SetUp Step = iota + 1
	// Fence begins a hand-over. Until it ends, no segment of a machine's own mixes earlier writes with later ones.
	Fence
	// HandOver ends it. The live records from before the Fence whose sort times are at most Until, and that are public
	// by Clock, leave each machine's own segments. They are the live docs of Added. Outline is the new one.
	HandOver
	// Lift gives a hand-over up.
	Lift
	// Merge replaces Removed by Added, which have the same live records.
	Merge
	// Move gives the segments in Moves other shelves.
	Move
	// Forget changes nothing. Once it is final, so is every earlier entry, and the files that those left unused may go.
	Forget
	// BeginPurge has every segment written anew, and ends KeepUntil.
	BeginPurge
	// EndPurge says that no shelf has an earlier file. Outline is that of the new segments alone.
	EndPurge
	// Adopt adds one piece of a load. Load is the load's name, a dot, and the piece's. Outline is the new one.
	Adopt
	// Lose gives up Removed, and those of their records that Added lack, on the operator's word.
	Lose
	// Outline replaces an Outline that this release cannot read, or that tells of records which were hidden up to the sequence Fence.
	Outline

	lastStep = Outline
)

// LeavesRecords reports whether each record stays in its segment, so that a write can be decided on either side of the step.
func (s Step) LeavesRecords() bool { return s.LeavesAnswers() && s != HandOver && s != Merge }

// LeavesAnswers reports whether the archive has the same records after the step.
func (s Step) LeavesAnswers() bool { return s >= SetUp && s <= lastStep && s != Adopt && s != Lose }

// Change is the body of an entry of the log that concerns shelves.
type Change struct {
	Step    Step
	Setup   Setup
	Removed []Name
	Added   []Added
	Moves   []Moved
	Fence   uint64
	Until   record.Time
	Clock   record.Time
	Outline []byte
	Load    string
	// KeepUntil raises that of the table, at any step.
	KeepUntil record.Time
}

// Added is a new segment, with the docs that were deleted while it was made.
type Added struct {
	Segment
	Deleted []uint32
}

// Moved is the new shelves of a segment.
type Moved struct {
	Segment Name
	Copies  []int
}

// maxReplaced bounds Placement.Replaced.
const maxReplaced = 1024

// Records returns how many live docs the change adds.
func (c *Change) Records() (n int64) {
	for _, a := range c.Added {
		n += int64(a.Bounds.Docs - len(a.Deleted))
	}
	return n
}

// Apply returns the table after a change, which is the entry with the sequence seq.
func (t *Table) Apply(c *Change, seq uint64) (*Table, error) {
	next, err := t.Rearrange(c, seq)
	if err == nil && c.Step == Merge && next.Records != t.Records {
		return nil, misfit(fmt.Sprintf("a merge would leave %d of %d records", next.Records, t.Records))
	}
	return next, err
}

// Rearrange is Apply for a table that may lack some deletions, and of which only the Placement is wanted.
func (t *Table) Rearrange(c *Change, seq uint64) (*Table, error) {
	p := *t.Placement
	next := &Table{Placement: &p}
	p.Segments = nil
	for i, seg := range t.Segments {
		if !slices.Contains(c.Removed, seg.Digest.Name()) {
			p.Segments, next.Deleted = append(p.Segments, seg), append(next.Deleted, t.Deleted[i])
		}
	}
	if len(p.Segments)+len(c.Removed) != len(t.Segments) {
		return nil, misfit("it removes a segment that is not there")
	}
	if p.KeepUntil = max(p.KeepUntil, c.KeepUntil); c.Step != Lose {
		p.Replaced = slices.Concat(p.Replaced[max(len(p.Replaced)-maxReplaced, 0):], c.Removed)
	}
	next.add(c.Added)
	if err := p.take(c, seq); err != nil {
		return nil, err
	}
	if err := next.index(); err != nil {
		return nil, err
	}
	return next, nil
}

func (t *Table) add(added []Added) {
	for _, a := range added {
		t.Segments, t.Deleted = append(t.Segments, a.Segment), append(t.Deleted, Deletions{}.With(a.Deleted))
	}
}

// take applies what is particular to each step.
func (p *Placement) take(c *Change, seq uint64) error {
	switch c.Step {
	case SetUp:
		if len(c.Setup.Shelves) < len(p.Shelves) {
			return misfit("it has fewer shelves")
		}
		p.Setup = c.Setup
	case Fence:
		p.Fence = seq
	case HandOver:
		if p.Fence == 0 || p.Fence != c.Fence {
			return misfit("that hand-over is not under way")
		}
		p.Fence, p.Outline, p.Load.Name = 0, c.Outline, ""
	case Lift:
		p.Fence = 0
	case Move:
		for _, m := range c.Moves {
			at := slices.IndexFunc(p.Segments, func(seg Segment) bool { return seg.Digest.Name() == m.Segment })
			if at < 0 {
				return misfit("it moves a segment that is not there")
			}
			p.Segments[at].Copies = m.Copies
		}
	case BeginPurge:
		p.PurgeBegun, p.KeepUntil = seq, 0
	case EndPurge:
		if slices.ContainsFunc(p.Segments, func(seg Segment) bool { return seg.Purge < p.PurgeBegun }) {
			return misfit("a segment is not purged")
		}
		p.PurgeDone, p.Outline = p.PurgeBegun, c.Outline
	case Adopt:
		if p.Load.Has(c.Load) {
			return misfit("the piece was adopted before")
		}
		p.Outline, p.Load = c.Outline, Load{LoadOf(c.Load), append(slices.Clip(p.Load.Adopted), pieceHash(c.Load))}
	case Outline:
		p.Outline = c.Outline
	case Merge, Forget, Lose:
	}
	return nil
}

// index derives a new table's counts and its map of names, and checks that its parts agree.
func (t *Table) index() error {
	t.places, t.all = make(map[Name]int, len(t.Segments)), make([]int, len(t.Segments))
	for i, seg := range t.Segments {
		t.places[seg.Digest.Name()], t.all[i] = i, i
		t.Records, t.Dead = t.Records+int64(t.Live(i)), t.Dead+int64(len(t.Deleted[i].Docs))
		if len(seg.Copies) == 0 || len(seg.Copies) > MaxCopies || t.Live(i) < 0 {
			return misfit("a segment has no shelf, too many, or too many deletions")
		}
		for n, shelf := range seg.Copies {
			if shelf >= len(t.Shelves) || t.Shelves[shelf].Service == Retired || slices.Contains(seg.Copies[:n], shelf) {
				return misfit("a segment is on a shelf that is unknown or retired, or twice on one")
			}
		}
	}
	if len(t.places) != len(t.Segments) {
		return misfit("two segments have one name")
	}
	return nil
}
