package shelver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/storage/shelf/layout"
)

var errNoShelf = errors.New("too few shelves are up and have room")

// nearness says how likely a shelf is to fail together with any of some others.
func (p *plan) nearness(at int, others []int) (n int) {
	for _, other := range others {
		if p.Shelves[at].Machine() == p.Shelves[other].Machine() {
			n += layout.MaxCopies
		}
		if p.Shelves[at].Site == p.Shelves[other].Site {
			n++
		}
	}
	return n
}

// crowded reports whether several copies are all on one machine, though the archive has an active shelf on another.
func (p *plan) crowded(copies []int) bool {
	elsewhere := func(at int) bool { return p.Shelves[at].Machine() != p.Shelves[copies[0]].Machine() }
	if len(copies) < 2 || slices.ContainsFunc(copies, elsewhere) {
		return false
	}
	for at, known := range p.Shelves {
		if known.Service == layout.Active && elsewhere(at) {
			return true
		}
	}
	return false
}

// suitable returns the shelves that may take another copy of a file which others have, the emptiest first. They are as far
// from those as any can be, so there is none while the only such shelves are down but not lost, or if the copies would be crowded.
// Among equally far ones, one that balks is a last resort.
func (p *plan) suitable(others []int, size int64) []int {
	farthest := p.suitableBut(func(at int) bool { return p.crowded(append(slices.Clip(others), at)) }, others, size)
	if willing := slices.DeleteFunc(slices.Clone(farthest), p.balks); len(willing) > 0 {
		return willing
	}
	return farthest
}

// suitableToRepair is suitable for a segment with the copies that are to stay. One that lacks a sound copy is better off
// with a near one than with none, until balance can move that away.
func (p *plan) suitableToRepair(seg layout.Segment, stay []int) []int {
	if len(p.confirmed(seg)) >= p.Copies {
		return p.suitable(stay, seg.Size)
	}
	if willing := p.suitableBut(p.balks, stay, seg.Size); len(willing) > 0 {
		return willing
	}
	return p.suitableBut(func(int) bool { return false }, stay, seg.Size)
}

func (p *plan) suitableBut(unwanted func(at int) bool, others []int, size int64) (shelves []int) {
	least := 0
	for at, w := range p.seen {
		// A shelf keeps room to merge.
		if p.Shelves[at].Service != layout.Active || slices.Contains(others, at) || unwanted(at) || p.lost(at) || w.state == up && w.room < 2*size {
			continue
		}
		if n := p.nearness(at, others); shelves == nil || n < least {
			shelves, least = []int{at}, n
		} else if n == least {
			shelves = append(shelves, at)
		}
	}
	shelves = slices.DeleteFunc(shelves, func(at int) bool { return p.seen[at].state != up })
	slices.SortStableFunc(shelves, func(a, b int) int { return cmp.Compare(p.loads[a], p.loads[b]) })
	return shelves
}

// partner picks among suitable shelves that are about as empty as the first. It takes the one that shares the fewest
// segments with others, so that the work of a shelf which is lost falls on many.
func (p *plan) partner(suitable, others []int, size int64) int {
	shared := make([]int, len(p.Shelves))
	for _, seg := range p.Segments {
		if slices.ContainsFunc(seg.Copies, func(at int) bool { return slices.Contains(others, at) }) {
			for _, at := range seg.Copies {
				shared[at]++
			}
		}
	}
	fuller := p.loads[suitable[0]] + size
	suitable = slices.DeleteFunc(suitable, func(at int) bool { return p.loads[at] > fuller })
	return slices.MinFunc(suitable, func(a, b int) int { return shared[a] - shared[b] })
}

// place chooses a shelf for another copy of a file, and assigns the job to it.
func (j *job) place(others []int, size int64) (int, *layout.Shelf, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.newPlan()
	for i := 0; i < len(p.Segments) && j.adopts; i++ {
		// A load deals first copies evenly, so a shelf that has few so far is only slow.
		p.loads[p.Segments[i].Copies[0]] -= p.Segments[i].Size
	}
	suitable := p.suitable(others, size)
	if len(suitable) == 0 {
		return 0, nil, errNoShelf
	}
	at := p.partner(suitable, others, size)
	p.assign(j, at, size)
	return at, &p.Shelves[at], nil
}

// canPlace reports whether enough shelves are up for a new segment to have all its copies.
func (p *plan) canPlace() bool { return p.hasRoomFor(0) }

func (p *plan) hasRoomFor(size int64) bool {
	var copies []int
	for range p.Copies {
		suitable := p.suitable(copies, size)
		if len(suitable) == 0 {
			return false
		}
		copies = append(copies, suitable[0])
	}
	return copies != nil
}

// spread copies a new file, which some shelf has, until enough have it. It returns those, after the ones that it was given.
func (j *job) spread(file *layout.File, copies ...int) ([]int, error) {
	for len(copies) < j.base.Copies {
		at, _, err := j.place(copies, file.Size)
		if err == nil {
			_, err = j.keep(at, file.Digest, file.Size)
		}
		if copies = append(copies, at); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

func short(seg layout.Segment) string { return fmt.Sprintf("segment %016x", uint64(seg.Digest.Name())) }

// move has a segment copied to a shelf, unless that is -1, and then gives it these copies.
func (p *plan) move(segment, to int, copies []int) {
	seg := p.Segments[segment]
	j := p.start("copying "+short(seg), []int{segment}, func(j *job) error {
		if to >= 0 {
			if _, err := j.keep(to, seg.Digest, seg.Size); err != nil || slices.Equal(copies, seg.Copies) {
				return err
			}
		}
		return j.logAsIs(layout.Change{Step: layout.Move, Moves: []layout.Moved{{Segment: seg.Digest.Name(), Copies: copies}}})
	})
	if to >= 0 {
		p.assign(j, to, seg.Size)
	}
}

// staying returns those of a segment's copies that need not be replaced.
func (p *plan) staying(seg layout.Segment) []int {
	return slices.DeleteFunc(slices.Clone(seg.Copies), func(at int) bool {
		return p.Shelves[at].Service != layout.Active || p.lost(at) || p.seen[at].state == up && !p.seen[at].hasSound(seg.Digest.Name())
	})
}

// confirmed returns those of a segment's copies that are up and sound.
func (p *plan) confirmed(seg layout.Segment) []int {
	return slices.DeleteFunc(slices.Clone(seg.Copies), func(at int) bool { return !p.seen[at].hasSound(seg.Digest.Name()) })
}

// repair gives each segment as many sound copies on active shelves as it is to have. A copy leaves the table only once
// enough others are there, since a shelf that is lost may come back.
func (p *plan) repair() {
	for segment, seg := range p.Segments {
		stay, confirmed := p.staying(seg), p.confirmed(seg)
		if len(stay) == p.Copies && len(seg.Copies) == p.Copies || p.claimed(segment) {
			continue
		}
		if len(stay) >= p.Copies {
			if stay = slices.DeleteFunc(stay, func(at int) bool { return !slices.Contains(confirmed, at) }); len(stay) >= p.Copies {
				p.move(segment, -1, stay[:p.Copies])
			}
			continue
		}
		holders, suitable := p.holders(seg.Digest.Name()), p.suitableToRepair(seg, stay)
		if len(holders) == 0 {
			continue
		}
		// A shelf that has the file is best, and then one that has lost it.
		for _, preferred := range [][]int{holders, seg.Copies} {
			if at := slices.IndexFunc(suitable, func(at int) bool { return slices.Contains(preferred, at) }); at >= 0 {
				suitable = suitable[at : at+1]
			}
		}
		if suitable = slices.DeleteFunc(suitable, p.busy); len(suitable) == 0 {
			continue
		}
		to := p.partner(suitable, stay, seg.Size)
		copies := append(stay, to)
		for _, at := range slices.Concat(confirmed, seg.Copies) {
			if len(copies) < p.Copies && !slices.Contains(copies, at) {
				copies = append(copies, at)
			}
		}
		p.move(segment, to, copies)
	}
}

// balance moves copies apart that need not be so near, and from full shelves to empty ones. It waits for all repairs.
func (p *plan) balance() {
	for _, seg := range p.Segments {
		if len(p.staying(seg)) != p.Copies || len(p.confirmed(seg)) != p.Copies || len(seg.Copies) != p.Copies {
			return
		}
	}
	if p.balanced == p.Placement && p.now < p.balancedAt+10*roundEvery {
		return
	}
	p.evening = p.evening || !p.areAsLoaded()
	started := len(p.due)
	for segment := range p.Segments {
		for i := p.Copies - 1; i >= 0 && !p.claimed(segment); i-- {
			p.improve(segment, i)
		}
	}
	if len(p.due) == started {
		p.balanced, p.balancedAt, p.evening = p.Placement, p.now, p.evening && len(p.jobs) > 0
		p.balanceFirsts()
	}
}

// areAsLoaded reports whether the shelves may be as uneven as a load that named its size has left them. That deals its
// pieces by the speed of their machines, which moving them would undo.
func (p *plan) areAsLoaded() bool {
	const mostUneven = 3
	for at, known := range p.Shelves {
		if known.Service == layout.Active && mostUneven*p.loads[at] < slices.Max(p.loads) {
			return false
		}
	}
	return layout.SizeOfLoad(p.Load.Name) > 0
}

// improve moves the i'th copy of a segment, if another shelf is better for it.
func (p *plan) improve(segment, i int) {
	seg := p.Segments[segment]
	from, others := seg.Copies[i], slices.Delete(slices.Clone(seg.Copies), i, i+1)
	suitable := slices.DeleteFunc(p.suitable(others, seg.Size), p.busy)
	if len(suitable) == 0 || p.busy(from) {
		return
	}
	to := suitable[0]
	if gain := p.nearness(from, others) - p.nearness(to, others); gain > 0 || gain == 0 && p.evening && p.loads[from]-p.loads[to] > max(seg.Size/2*3, p.loads[from]/16) {
		p.move(segment, to, slices.Insert(others, i, to))
		p.loads[from] -= seg.Size
	}
}

// balanceFirsts evens out the bytes for which each shelf is the first copy, and so does the searching.
func (p *plan) balanceFirsts() {
	firsts := make([]int64, len(p.Shelves))
	for _, seg := range p.Segments {
		firsts[seg.Copies[0]] += seg.Size
	}
	change := layout.Change{Step: layout.Move}
	var segments []int
	for segment, seg := range p.Segments {
		if from, to := seg.Copies[0], seg.Copies[len(seg.Copies)-1]; firsts[from]-firsts[to] > max(seg.Size/2*3, firsts[from]/16) && !p.claimed(segment) {
			copies := slices.Clone(seg.Copies)
			slices.Reverse(copies)
			firsts[from], firsts[to], segments = firsts[from]-seg.Size, firsts[to]+seg.Size, append(segments, segment)
			change.Moves = append(change.Moves, layout.Moved{Segment: seg.Digest.Name(), Copies: copies})
		}
	}
	if segments != nil {
		p.start("sharing out the searches", segments, func(j *job) error { return j.logAsIs(change) })
	}
}
