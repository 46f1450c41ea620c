package shelver

import (
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/model/schema"
	"tidewater/internal/storage/shelf/layout"
)

// Status returns nil for an archive that has no shelves, and is to have none.
func (s *Shelver) Status() *schema.Shelves {
	if s == nil || !s.started.Load() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.newPlan()
	st := &schema.Shelves{HeadRecords: s.cfg.Store.MayLeave(), ShelvedRecords: p.Records, Segments: len(p.Segments), Copies: p.Copies, Purging: p.PurgeDone < p.PurgeBegun}
	st.Shelves, st.Work, st.Problems = []schema.Shelf{}, []string{}, p.problems()
	st.Unsketched, st.Outdated = len(p.unsketched()), p.outdatedRecords()
	for at, known := range p.Shelves {
		st.Shelves = append(st.Shelves, schema.Shelf{Addr: known.Addr, Site: known.Site, State: p.stateOf(at), FreeBytes: p.seen[at].room,
			MissedCalls: s.cfg.Store.Shelves().Missed(known.Key)})
		if p.seen[at].state == down && known.Service != layout.Retired {
			st.Down++
		}
		for _, held := range p.seen[at].files {
			if p.offered(held) {
				st.Offered++
			}
		}
	}
	for _, seg := range p.Segments {
		for _, at := range seg.Copies {
			st.Shelves[at].Segments, st.Shelves[at].Bytes = st.Shelves[at].Segments+1, st.Shelves[at].Bytes+seg.Size
		}
		if copies := len(p.confirmed(seg)); copies == 0 {
			st.Short, st.Unavailable = st.Short+1, st.Unavailable+1
		} else if copies < p.Copies || p.crowded(seg.Copies) {
			st.Short++
		}
	}
	for _, j := range s.jobs {
		st.Work = append(st.Work, j.name)
	}
	return st
}

func (p *plan) stateOf(at int) string {
	switch w := p.seen[at]; {
	case p.Shelves[at].Service == layout.Retired:
		return "retired"
	case p.Shelves[at].Service == layout.Retiring:
		return "retiring"
	case p.lost(at):
		return "lost"
	case w.state == down:
		return "down"
	case w.state == unheard:
		return "connecting"
	case slices.ContainsFunc(placedOn(p.Table, at), func(name layout.Name) bool { return !w.hasSound(name) }):
		return "catching up"
	}
	return "up"
}

func (p *plan) problems() []string {
	problems := []string{}
	if p.settings != nil && p.settings.Edition < p.Edition {
		problems = append(problems, SettingsFile+" is ignored, since the shelves were changed after it was written: remove it, or copy the other machine's")
	}
	if p.settingsErr != nil {
		problems = append(problems, p.settingsErr.Error())
	}
	var usable []int
	for at, w := range p.seen {
		if w.state == down && p.Shelves[at].Service != layout.Retired {
			problems = append(problems, w.problem.Error())
		}
		if p.Shelves[at].Service == layout.Retiring && p.loads[at] == 0 && len(w.files) > 0 && p.cfg.Store.Wall() < p.KeepUntil {
			problems = append(problems, fmt.Sprintf("the shelf at %s stays retiring until %s, or until other shelves have copied its files, which the data from before "+
				"a restore or accept-loss may need: `tidewater purge` ends that sooner", p.Shelves[at].Addr, p.KeepUntil))
		}
		if p.Shelves[at].Service == layout.Retired && w.state == up && w.drafts > 0 && p.PurgeDone < p.PurgeBegun {
			problems = append(problems, fmt.Sprintf("the shelf at %s is retired, and has a draft that the purge waits for: mend its disk, or stop it and wipe that", p.Shelves[at].Addr))
		}
		if p.Shelves[at].Service == layout.Active && !p.lost(at) {
			usable = append(usable, at)
		}
	}
	if len(usable) < p.Copies {
		problems = append(problems, fmt.Sprintf("each segment is to be on %d shelves, and only %d can take any: add a shelf", p.Copies, len(usable)))
	} else if p.Copies > 1 && p.crowded(usable) {
		problems = append(problems, "the shelves that can take segments are all on one machine, so none are made: mend or retire the others, or add a shelf elsewhere")
	}
	for _, name := range slices.Sorted(maps.Keys(p.setbacks)) {
		if s := p.setbacks[name]; !passing(s.err) && (p.now < s.retryAt+2*roundEvery || !p.may(name)) {
			problems = append(problems, fmt.Sprintf("%s: %v", name, s.err))
		}
	}
	return problems
}
