package planner

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// eliminator rules members out by what this node already holds, and sends nothing. It goes through the whole roster,
// whether or not a member seems alive, and keeps as a target every member that it cannot rule out.
type eliminator struct {
	*job
	cfg    *Config
	state  *view.State
	pruner *manifest.Pruner
	sieve  *sieve
	plan   *plan

	searched []bool                // by id: whether the search covers the member; nil if it covers all
	watches  map[wire.NodeID]watch // for each member that a token names
	pledges  *vouching.Pledges     // read only once a member is found silent
}

// sieve is the lists that sift reuses from one search to the next.
type sieve struct {
	misses    manifest.Misses
	rest      []wire.NodeID
	manifests []*manifest.Manifest
	warmer    manifest.Warmer
}

// run fills in the plan. ids must be every member of the roster. It returns this node's own manifest, or nil if the
// search leaves this node's archive out.
func (el *eliminator) run(ids []wire.NodeID) (own *manifest.Manifest) {
	p := el.plan
	p.disputed = el.state.Disputed(el.start)
	p.ruledOut.explain(el.roster, el.Why)
	if el.Explain {
		p.ruledOut.counted = map[wire.NodeID]*int{}
	}
	el.readArchives()
	el.readTokens()
	rest := el.sift(ids)
	p.targets = slices.Grow(p.targets, len(rest))
	for _, id := range rest {
		e := &el.state.Entries[id]
		t := target{id: id, manifest: e.Manifest, records: e.Records, silent: !e.Fresh(el.start)}
		t.watch, t.watched = el.watches[id]
		eligible := true
		switch {
		case el.searched != nil && !el.searched[id]:
			eligible = false
			p.ruledOut.notSearched(id)
		case el.Since != nil && (id != el.self || !el.cfg.Self.IsFirst()):
			el.judgeChanges(e, &t)
		case id == el.self && el.cfg.Self.IsFirst(): // a second machine judges its archive by the manifest, like any other
			own = e.Manifest
			el.judgeSelf(&t)
		case !p.refused || t.silent:
			if el.judge(e, &t); id == el.self && el.HasToken {
				own, _ := el.cfg.JudgeSelf(el.pruner)
				t.judgement = t.judgement.Or(own)
			}
		}
		t.confirms = el.confirm(id, e, t.silent)
		if t.judgement.RuledOut() {
			p.ruledOut.byManifest(id, t.judgement.Cause)
		} else if eligible {
			member, _ := el.roster.ByID(id)
			t.archive, t.copies = member.Archive, el.copiesOf(member, e)
			p.targets = append(p.targets, t)
		}
	}
	return own
}

// sift is a quick first pass over the atlas, a coarse copy of all manifests. It rules out the members with a live beat
// that the atlas shows cannot match, which in most searches is nearly all, and returns the rest. Unless admission
// refuses the search, it also loads their manifests into the CPU's cache.
func (el *eliminator) sift(ids []wire.NodeID) []wire.NodeID {
	sv := el.sieve
	sv.misses, sv.rest = el.pruner.Sift(&el.state.Atlas, sv.misses), sv.rest[:0]
	manifests := sv.manifests
	for _, id := range ids {
		e, cause, wanted := &el.state.Entries[id], sv.misses.Of(id), el.searched == nil || el.searched[id]
		if cause != manifest.None && wanted && el.watches == nil && el.Since == nil && id != el.self && e.Fresh(el.start) {
			el.plan.ruledOut.byManifest(id, cause)
			el.confirm(id, e, false)
			continue
		}
		if sv.rest = append(sv.rest, id); wanted && e.Manifest != nil {
			manifests = append(manifests, e.Manifest)
		}
	}
	if el.plan.refused = !el.mayJudge(len(manifests)); !el.plan.refused {
		el.pruner.Warm(manifests, &sv.warmer)
	}
	clear(manifests)
	sv.manifests = manifests[:0]
	return sv.rest
}

// mayJudge reports whether admission allows so many manifests to be opened. If not, the search is refused, and their
// owners stay eligible. A search that wants the plan itself, by Explain, Why or a MaxFanout of 0, is always allowed.
func (el *eliminator) mayJudge(manifests int) bool {
	if manifests <= judgedFreely || el.Explain || len(el.Why) > 0 || el.MaxFanout == 0 {
		return true
	}
	return el.admit(manifests)
}

// confirm adds a voter to plan.confirmed, and reports true, if its live beat or echo shows that it has stored no newer roster,
// nor one across a fork. This node needs no beat. It counts unless it is recovering, when it may have forgotten a
// roster.
func (el *eliminator) confirm(id wire.NodeID, e *view.Entry, silent bool) bool {
	excused := el.roster.Excused(id)
	if silent {
		echo := e.Echoed
		if echo == nil || excused || el.start.Age(echo.Asked) >= manifest.Lease || !el.roster.Includes(echo.RosterVersion) {
			return false
		}
		el.plan.oldest = max(el.plan.oldest, el.start.Age(echo.Asked))
	} else if id != el.self || !el.cfg.Self.IsFirst() {
		if el.plan.oldest = max(el.plan.oldest, el.start.Age(e.Vouched)); !el.roster.Includes(e.RosterVersion) {
			return false
		}
	}
	if excused { // the age of its beat still counts, since that may have ruled it out
		return false
	}
	el.plan.confirmed++
	if e.Beside {
		el.plan.confirmedBeside++
	} else if id.FirstMachine() != el.cfg.Self {
		el.plan.confirmedApart++
	}
	return true
}

func (el *eliminator) judgeSelf(t *target) {
	j, current := el.cfg.JudgeSelf(el.pruner)
	if t.silent = !current; current && !t.watched && el.Since == nil {
		t.judgement = j
	}
	// Only a client that reads the coverage gets such an answer. A cursor of changes would pass over what a copy has written.
	if !current && el.cfg.UnconfirmedSince != nil && el.MinCoverage < 1 && el.Since == nil {
		el.plan.unconfirmedSince = el.cfg.UnconfirmedSince(el.start)
		t.silent = el.plan.unconfirmedSince.IsZero()
	}
}

// judge sets t.judgement from a member's manifest, if the member or its witnesses vouch for that and it covers the
// writes that the search must see.
func (el *eliminator) judge(e *view.Entry, t *target) {
	if !t.coveredBy(e) {
		return
	}
	if t.silent {
		el.readPledges()
		if asOf, ok := el.pledges.NeverWrote(t.id); ok {
			el.plan.oldest, t.judgement.Cause = max(el.plan.oldest, el.start.Age(asOf)), manifest.Empty
			return
		}
		p, asOf, ok := el.pledges.Of(t.id)
		if t.vouched = ok && p.Kind.KeepsToManifest(); !t.vouched {
			return
		}
		el.plan.oldest = max(el.plan.oldest, el.start.Age(asOf))
	}
	t.judgement = el.pruner.Judge(e.Manifest, el.cfg.Layers)
	el.prober.learn(t.judgement.Evidence, t.records)
}

func (el *eliminator) readPledges() {
	if el.pledges == nil {
		el.pledges = new(vouching.ReadPledges(el.state, el.start))
	}
}

// copiesOf returns the terms on which this search may ask a member's other machines, and notes in the plan if it may.
func (el *eliminator) copiesOf(member *roster.Member, e *view.Entry) copies {
	if len(member.Machines) == 1 || el.Undeleted > 0 {
		return copies{}
	}
	c := copies{naming: vouching.NamingPledge(el.state, member.ID)}
	if c.naming != nil {
		c.firstEra = e.Manifest.FirstEra
	}
	if p := c.naming; !e.Fresh(el.start) {
		if el.readPledges(); p == nil || !el.pledges.Newest(member.ID, p) {
			c.naming = el.pledges.AnyPaired(member)
		}
	}
	el.plan.copied = el.plan.copied || c.naming != nil
	return c
}

// readArchives notes which members the search covers.
func (el *eliminator) readArchives() {
	only, except := el.Archives.Only, el.Archives.Except
	tested := el.Query.Has(query.Archive)
	if len(only)+len(except) == 0 && !tested {
		return
	}
	el.searched = slices.Repeat([]bool{len(only) == 0}, el.roster.Slots())
	mark := func(archives []string, searched bool) {
		for _, archive := range archives {
			if member, ok := el.roster.ByArchive(archive); ok {
				el.searched[member.ID] = searched
			}
		}
	}
	mark(only, true)
	self, stays := el.roster.ByID(el.self)
	el.plan.closed = stays && len(only) > 0 && !slices.ContainsFunc(only, func(archive string) bool { return archive != self.Archive })
	mark(except, false)
	for _, member := range el.roster.Members {
		if tested && el.Query.Excludes(member.Archive) {
			el.searched[member.ID] = false
		}
	}
}
