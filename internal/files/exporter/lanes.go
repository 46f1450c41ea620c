package exporter

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// For a page over several archives, each finds a whole page of its own, and most of that is thrown away. So the archives
// with the most matches are paged through apart. A lane is the pages of one of them, or of all the rest.

// mostApart bounds the lanes, each of which has a page in memory while they are merged.
const mostApart = 32

// largest returns the archives that are worth a lane, given how many matches each has.
func largest(matches map[string]int64) []string {
	archives := slices.SortedFunc(maps.Keys(matches), func(a, b string) int { return cmp.Compare(matches[b], matches[a]) })
	archives = slices.DeleteFunc(archives, func(archive string) bool { return matches[archive] < 2*query.MaxLimit })
	return archives[:min(len(archives), mostApart)]
}

// A lane reads its records back from the spool.
type lane struct {
	frames []place
	lines  string // what is left of the last frame read
	// feature is the next record, or empty after the last. At is its position, without the id.
	feature string
	at      query.Position
}

// each calls visit with every Feature, in the order of the search. Visit may keep it.
func (r *Result) each(visit func(feature string) error) error {
	var lanes []*lane
	for i, p := range r.frames {
		if i == 0 || p.Archive != r.frames[i-1].Archive {
			lanes = append(lanes, new(lane))
		}
		last := lanes[len(lanes)-1]
		last.frames = append(last.frames, p)
	}
	room, stale := new(frame), slices.Clone(lanes)
	for {
		for _, l := range stale {
			if err := l.advance(&r.spool, room); err != nil {
				return err
			}
			if l.feature == "" {
				lanes = slices.DeleteFunc(lanes, func(other *lane) bool { return other == l })
			} else if len(lanes) > 1 {
				l.at = query.Position{Rank: r.plan.Order.Rank(sortTime(l.feature)), Archive: archiveOf(l.feature)}
			}
		}
		if len(lanes) == 0 {
			return nil
		}
		// Two lanes share an archive only on the first page, whose lane comes first and so wins a tie.
		first := slices.MinFunc(lanes, func(a, b *lane) int { return a.at.Compare(b.at) })
		if err := visit(first.feature); err != nil {
			return err
		}
		stale = append(stale[:0], first)
	}
}

func (l *lane) advance(from *spool, room *frame) (err error) {
	for ; l.lines == "" && len(l.frames) > 0; l.frames = l.frames[1:] {
		if l.lines, err = from.lines(room, l.frames[0].at); err != nil {
			return err
		}
	}
	l.feature, l.lines, _ = strings.Cut(l.lines, "\n")
	return nil
}

func sortTime(feature string) record.Time {
	t, err := record.ParseTime(gjson.Get(feature, "properties.datetime").Str)
	if err != nil {
		t, _ = record.ParseTime(gjson.Get(feature, "properties.start_datetime").Str) // a node sends no record without either
	}
	return t
}

// archiveOf returns a Feature's collection, which a node writes as its last member.
func archiveOf(feature string) string {
	return gjson.Parse(feature[strings.LastIndexByte(feature, ':')+1:]).Str
}
