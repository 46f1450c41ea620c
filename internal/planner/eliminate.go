package planner

import (
	"slices"

	"tidewater/internal/ask"
	"tidewater/internal/manifest"
	"tidewater/internal/pledge"
	"tidewater/internal/view"
	"tidewater/internal/wire"
	"tidewater/internal/witness"
)

// Opening up to judgedFreely manifests costs less than a refusal's other work. A search that has more
// to open goes on to probe or ask many, and is reckoned at one ask for every judgedPerAsk.
const judgedFreely, judgedPerAsk = 128, 32

// eliminate is the local pass. It goes through the roster, never through who
// seems alive, and keeps as a target every member that it cannot rule out.
func (s *Search) eliminate(state *view.State) {
	s.roster, s.disputed = state.Roster, state.Disputed(s.start)
	s.beginReport()
	named := s.namedMembers()
	writes := s.writesToSee()
	s.probes.groups = s.planner.groupsOf(s.roster)
	var read *witness.Pledges // only once a member is found silent
	pledges := func() witness.Pledges {
		if read == nil {
			read = new(witness.ReadPledges(state, s.start))
		}
		return *read
	}
	for _, id := range s.sift(state, named, writes) {
		e := &state.Entries[id]
		t := target{id: id, manifest: e.Manifest, records: e.Records, silent: !e.Fresh(s.start)}
		t.after, t.watched = writes[id]
		eligible := false
		switch {
		case named != nil && !named[id]:
			s.report.notNamed(id)
		case s.report.overloaded && !t.silent && id != s.planner.cfg.Self:
			eligible = true // unjudged
		default:
			eligible = s.judge(pledges, e, &t)
		}
		t.confirms = s.confirm(id, e, t.silent)
		if eligible {
			s.report.eligible(id, &t)
			member, _ := s.roster.ByID(id)
			if t.archive = member.Archive; !s.report.overloaded && !t.silent && t.manifest != nil {
				t.yield = s.probe.Yield(t.manifest, t.records)
			}
			s.targets = append(s.targets, t)
		}
	}
}

// sift rules out the fresh members that the atlas can, which in most searches is
// nearly all, and returns the rest with their manifests in the cache, if they may be judged.
func (s *Search) sift(state *view.State, named []bool, writes map[wire.NodeID][]ask.Write) []wire.NodeID {
	sc := s.scratch
	sc.misses, sc.rest = s.probe.Sift(&state.Atlas, sc.misses), sc.rest[:0]
	manifests := sc.manifests
	for _, id := range s.probes.groups.ids {
		e, cause, wanted := &state.Entries[id], sc.misses.Of(id), named == nil || named[id]
		if cause != manifest.None && wanted && writes == nil && id != s.planner.cfg.Self && e.Fresh(s.start) {
			s.report.ruledOut(id, cause)
			s.confirm(id, e, false)
			continue
		}
		if sc.rest = append(sc.rest, id); wanted && e.Manifest != nil {
			manifests = append(manifests, e.Manifest)
		}
	}
	if s.report.overloaded = !s.mayJudge(len(manifests)); !s.report.overloaded {
		s.probe.Warm(manifests, &sc.warmer)
	}
	clear(manifests)
	sc.manifests = manifests[:0]
	return sc.rest
}

// mayJudge reports whether the budget allows so many manifests to be opened. If not, the
// search is refused, and they stay eligible. One that asks for the plan itself always gets it.
func (s *Search) mayJudge(manifests int) bool {
	if manifests <= judgedFreely || s.req.Explain || len(s.req.Why) > 0 || s.req.MaxFanout == 0 {
		return true
	}
	asks := min(manifests/judgedPerAsk, narrow)
	return s.afford(s.start.Mono, s.lag, asks, asks) > 0
}

// confirm counts a member whose live beat shows that it has stored no newer roster, nor one across a fork.
// This node has no beat, but while it recovers it may have forgotten a roster, and is silent.
func (s *Search) confirm(id wire.NodeID, e *view.Entry, silent bool) bool {
	if silent {
		return false
	}
	if id != s.planner.cfg.Self {
		if s.oldest = max(s.oldest, s.start.Age(e.Vouched)); !s.roster.Includes(e.RosterVersion) {
			return false
		}
	}
	s.confirmed++
	return true
}

// judge reports whether a member stays eligible.
func (s *Search) judge(pledges func() witness.Pledges, e *view.Entry, t *target) (eligible bool) {
	if t.id == s.planner.cfg.Self {
		j, current := s.planner.cfg.JudgeSelf(s.probe)
		t.silent, s.probes.own = !current, t.manifest
		return !current || t.watched || !s.rulesOut(t, j)
	}
	// A manifest covers the writes of its own incarnation, up to its own sequence.
	if t.watched && (len(t.after) != 1 || t.after[0].Incarnation != e.Version.Incarnation() || t.after[0].Seq > e.Seq) {
		return true
	}
	if t.silent {
		p, asOf, ok := pledges().Of(t.id)
		if !ok {
			return true
		}
		s.oldest = max(s.oldest, s.start.Age(asOf))
		if p.RulesOut(s.req.Query) {
			s.report.pledged(t.id)
			return false
		}
		if p.Kind != pledge.Sealed {
			return true
		}
	}
	j := s.probe.Judge(e.Manifest, s.planner.cfg.Layers)
	s.probes.odds.count(j.Evidence, t.records)
	t.evidence = j.Evidence
	return !s.rulesOut(t, j)
}

func (s *Search) rulesOut(t *target, j manifest.Judgement) bool {
	if j.RuledOut() {
		s.report.ruledOut(t.id, j.Cause)
	}
	return j.RuledOut()
}

// namedMembers returns, by ID, whether the query's collections allow a member,
// or nil if they allow all.
func (s *Search) namedMembers() []bool {
	names, excluded := s.req.Archives.Only, s.req.Archives.Except
	if len(names)+len(excluded) == 0 {
		return nil
	}
	named := slices.Repeat([]bool{len(names) == 0}, s.roster.Slots())
	s.closed = len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !s.isMember(name) })
	mark := func(archives []string, searched bool) {
		for _, archive := range archives {
			if member, ok := s.roster.ByArchive(archive); ok {
				named[member.ID] = searched
			}
		}
	}
	mark(names, true)
	mark(excluded, false)
	return named
}

func (s *Search) isMember(archive string) bool {
	_, ok := s.roster.ByArchive(archive)
	return ok
}

// writesToSee returns each member's latest write in each of its incarnations,
// since a later incarnation may have lost the writes of an earlier one. A token
// of an archive that this node has not heard of is reported as missing.
func (s *Search) writesToSee() map[wire.NodeID][]ask.Write {
	if len(s.req.After) == 0 {
		return nil
	}
	writes := map[wire.NodeID][]ask.Write{}
	for _, token := range s.req.After {
		member, ok := s.roster.ByArchive(token.Archive)
		if !ok {
			if s.req.Archives.Has(token.Archive) {
				s.report.strangers = append(s.report.strangers, token.Archive)
			}
			continue
		}
		list := writes[member.ID]
		if i := slices.IndexFunc(list, func(w ask.Write) bool { return w.Incarnation == token.Incarnation }); i >= 0 {
			list[i].Seq = max(list[i].Seq, token.Seq)
		} else if token.Incarnation != 0 {
			list = append(list, ask.Write{Incarnation: token.Incarnation, Seq: token.Seq})
		}
		writes[member.ID] = list
	}
	slices.Sort(s.report.strangers)
	s.report.strangers = slices.Compact(s.report.strangers)
	return writes
}
