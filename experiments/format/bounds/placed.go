package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/experiments/format/field"
	"tidewater/experiments/format/tier"
	"tidewater/internal/model/geo"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// Only a record that is about as new as a search's floor can make its archive contend. So every record of every archive
// is dated, which is quick, and few are made in full. The newest go first, so that the floors rise early.

// placed is a search whose matches lie in an area, or else name one bay.
type placed struct {
	*mix.Query
	area  tier.Area
	box   corpus.Box
	terms []corpus.Word
	// least is the earliest time that could be rounded up to the floor.
	least atomic.Int64

	mu     sync.Mutex
	page   []match // the best first
	newest map[sighting]int64
	oldest map[sighting]int64 // of searches with an end date. The term anyTerm stands for every record
}

type match struct {
	time    int64
	archive int
}

// sighting is one of a search's terms in a square of an archive, among its loaded or its written records.
type sighting struct {
	archive int
	square  tier.Square
	term    int
	written bool
}

const anyTerm = -1

func (p *placed) floor() int64 {
	if len(p.page) < p.PageSize() {
		return p.From
	}
	return max(p.From, p.page[len(p.page)-1].time)
}

// slack allows for marks of two steps to a doubling, and for those of the future.
func slack(floor int64) int64 {
	switch age := abridged.Start/1e6 + writing - floor; {
	case floor == mix.Dawn || *until:
		return mix.Dawn
	case age < 0:
		return floor - 1<<16 - 60
	default:
		return floor - age/2 - 60
	}
}

func (p *placed) see(r *corpus.Record, terms []corpus.Word, squares []tier.Square) {
	var has uint
	for i, term := range p.terms {
		if slices.Contains(terms, term) {
			has |= 1 << i
		}
	}
	if has == 0 && len(p.terms) > 0 && !*until {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, square := range squares {
		for term := anyTerm; term < max(len(p.terms), 1); term++ {
			if (term == anyTerm && *until || term >= 0 && (has>>term&1 != 0 || len(p.terms) == 0)) && p.area.Touches(square) {
				s := sighting{r.Archive, square, term, r.Stamp > 0}
				if old, known := p.newest[s]; !known || old < r.End {
					p.newest[s] = r.End
				}
				if old, known := p.oldest[s]; *until && (!known || r.Start < old) {
					p.oldest[s] = r.Start
				}
			}
		}
	}
	outside := func(q corpus.Point) bool { return !p.Area.Holds(q) }
	switch {
	case r.Start <= p.floor(), r.Start > p.To, p.Instruments == 0 && has != 1<<len(p.terms)-1:
	case p.Area != nil && (!slices.ContainsFunc(r.Footprint.Points, p.Area.Holds) || p.Within && slices.ContainsFunc(r.Footprint.Points, outside)):
	default:
		at := 0
		for at < len(p.page) && p.page[at].time >= r.Start {
			at++
		}
		p.page = slices.Insert(p.page, at, match{r.Start, r.Archive})
		p.page = p.page[:min(len(p.page), p.PageSize())]
		p.least.Store(slack(p.floor()))
	}
}

// scan is what is shared by all cores.
type scan struct {
	*world
	all      []*placed
	byDegree [360][180][]*placed
	byName   [][]*placed // by bay
	// near has the searches that a record meant for each bay may touch: if it is of a ship, and if not.
	near [2][][]*placed
}

func (w *world) newScan() *scan {
	s := &scan{world: w, byName: make([][]*placed, len(w.Bays))}
	for _, q := range w.queries {
		p := &placed{Query: q, area: must(field.AreaOf(q)), terms: field.Sought(q), newest: map[sighting]int64{}, oldest: map[sighting]int64{}}
		p.least.Store(slack(q.From))
		switch {
		case *until && q.To == mix.Dusk:
		case q.Kind == "place":
			bay := int(q.Words[0] - corpus.PlaceName(0))
			s.all, s.byName[bay] = append(s.all, p), append(s.byName[bay], p)
		case q.Area != nil && (q.To == mix.Dusk || *until):
			b := corpus.Bounds(q.Area)
			p.box, s.all = corpus.Box{Min: b.Min.Moved(-0.25, -0.25), Max: b.Max.Moved(0.25, 0.25)}, append(s.all, p)
			s.eachDegree(p.box, func(list *[]*placed) { *list = append(*list, p) })
		}
	}
	for i, reach := range [...]float64{3.5, 0.2} {
		s.near[i] = make([][]*placed, len(w.Bays))
		for bay := range w.Bays {
			b := corpus.Bounds(w.Bays[bay].Outline)
			b = corpus.Box{Min: b.Min.Moved(-reach, -reach), Max: b.Max.Moved(reach, reach)}
			s.near[i][bay] = slices.DeleteFunc(slices.Clone(s.all), func(p *placed) bool { return p.Area == nil || !p.box.Meets(b) })
		}
	}
	return s
}

func (s *scan) eachDegree(b corpus.Box, visit func(*[]*placed)) {
	for x := (b.Min.X + 180*corpus.Degree) / corpus.Degree; x <= (b.Max.X+180*corpus.Degree)/corpus.Degree; x++ {
		for y := (b.Min.Y + 90*corpus.Degree) / corpus.Degree; y <= (b.Max.Y+90*corpus.Degree)/corpus.Degree; y++ {
			visit(&s.byDegree[min(x, 359)][min(y, 179)])
		}
	}
}

// leastOf returns the earliest time that matters in each bay.
func (s *scan) leastOf(near [][]*placed) []int64 {
	least := make([]int64, len(near))
	for bay := range near {
		least[bay] = math.MaxInt64
		for _, list := range [...][]*placed{near[bay], s.byName[bay]} {
			for _, p := range list {
				least[bay] = min(least[bay], p.least.Load())
			}
		}
	}
	return least
}

// run looks at n records of an archive.
func (s *scan) run(archive, n int, version func(i int) corpus.Version) {
	var r corpus.Record
	var terms []corpus.Word
	var squares []tier.Square
	var found []*placed
	near := s.near[1]
	if s.Members[archive].Reach == corpus.Roaming {
		near = s.near[0]
	}
	least := s.leastOf(near)
	for i := range n {
		v := version(i)
		if misplaced := s.Occasion(&r, v); !misplaced && r.End < least[r.Bay] {
			continue
		}
		found = found[:0]
		for _, p := range s.byName[r.Bay] {
			if r.End >= p.least.Load() {
				found = append(found, p)
			}
		}
		if s.Locate(&r, v); len(r.Footprint.Points) > 0 {
			box := corpus.Bounds(r.Footprint.Points)
			s.eachDegree(box, func(list *[]*placed) {
				for _, p := range *list {
					if r.End >= p.least.Load() && p.box.Meets(box) && (list == &s.byDegree[(box.Min.X+180*corpus.Degree)/corpus.Degree][(box.Min.Y+90*corpus.Degree)/corpus.Degree] || !slices.Contains(found, p)) {
						found = append(found, p)
					}
				}
			})
		}
		if len(found) == 0 {
			continue
		}
		s.Fill(&r, v)
		terms, squares = field.Terms(terms[:0], &r), squares[:0]
		field.Boxes(&r.Footprint, func(b geo.Box) { squares = tier.AppendSquares(squares, b) })
		for _, p := range found {
			p.see(&r, terms, squares)
		}
	}
}

// scanAll goes through the writes, and then backwards through all archives in step. It reports after each of the last few steps.
func (s *scan) scanAll(report func(s *scan, share float64)) {
	w := s.world
	each(len(w.Members), func(a int) {
		s.run(a, len(w.writes[a]), func(i int) corpus.Version { return w.writes[a][len(w.writes[a])-1-i] })
	})
	const stretch = 1 << 23
	for done, next := 0.0, 1.0/4096; done < 1; done, next = next, 2*next {
		var stretches [][3]int64
		for a, m := range w.Members {
			for end, stop := m.Size-int64(done*float64(m.Size)), m.Size-int64(next*float64(m.Size)); end > stop; end -= stretch {
				stretches = append(stretches, [3]int64{int64(a), end, min(stretch, end-stop)})
			}
		}
		each(len(stretches), func(i int) {
			a, end := int(stretches[i][0]), stretches[i][1]
			s.run(a, int(stretches[i][2]), func(i int) corpus.Version {
				return corpus.Version{Key: corpus.Key{Archive: a, Index: uint64(end - 1 - int64(i))}}
			})
		})
		if next >= 1.0/64 {
			report(s, next)
		}
	}
}

// count tallies the searches with an area, and returns the floors of the others.
func (s *scan) count(t tally) map[*mix.Query]int64 {
	floors := map[*mix.Query]int64{}
	for _, p := range s.all {
		if p.Area == nil {
			floors[p.Query] = p.floor()
			continue
		}
		kind := fmt.Sprintf("%s with %d terms", p.Kind, min(len(p.terms), 2))
		winners := map[int]bool{}
		for _, m := range p.page {
			winners[m.archive] = true
		}
		for _, kind := range [...]string{kind, p.Kind} {
			t.add(kind, "", 1)
			t.add(kind, "winners", float64(len(winners)))
			for name, d := range designs {
				if *until || d.oldest == nil {
					t.add(kind, name, p.contenders(d))
				}
			}
		}
	}
	return floors
}

// design is what a tier keeps of visits, and how a planner compares them.
type design struct {
	precision int // or -1 for exact times
	bySquare  bool
	oldest    func(term int) int // if not nil, the term whose oldest record in the square is known
}

var designs = map[string]design{
	"exact": {precision: -1}, "precision 1": {precision: 1}, "precision 3": {precision: 3}, "precision 3 by square": {precision: 3, bySquare: true},
	"with exact cells":        {precision: 3, oldest: func(int) int { return anyTerm }},
	"with each word's oldest": {precision: 3, oldest: func(term int) int { return term }},
}

// contenders counts the archives in which one tier has every term in the area no earlier than the floor, or in one square of it.
func (p *placed) contenders(d design) float64 {
	has, archives := map[sighting]uint{}, map[int]bool{}
	for s, time := range p.newest {
		if time < p.least.Load() {
			delete(p.newest, s)
			continue
		}
		shape := tier.Shape{Epoch: corpus.Present, VisitPrecision: uint8(d.precision)}
		if s.written {
			shape.Epoch = abridged.Start/1e6 + writing
		}
		if d.precision >= 0 {
			time = shape.RoundVisit(time)
		}
		if time < p.floor() || s.term == anyTerm || d.oldest != nil && p.oldest[sighting{s.archive, s.square, d.oldest(s.term), s.written}] > p.To {
			continue
		}
		at := sighting{archive: s.archive, written: s.written}
		if d.bySquare {
			at.square = s.square
		}
		if has[at] |= 1 << s.term; p.Instruments != 0 || has[at] == 1<<max(len(p.terms), 1)-1 {
			archives[s.archive] = true
		}
	}
	return float64(len(archives))
}
