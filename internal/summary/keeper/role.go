package keeper

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	// spareFile is an empty file that says that this member has given its layers up. So a restart of all members moves none.
	spareFile   = "given-up"
	reviewEvery = 5 * time.Second
	// startTime is how long after its start a member takes no work up, since others may be starting too.
	startTime = time.Minute
	// surplusFor is how long a keeper must have been needless before it gives its layers up.
	surplusFor = 30 * time.Second
	// A keeper with dearShare bytes of layers takes its line for worse only after poorFor.
	dearShare, poorFor = 128 << 20, 10 * time.Minute
)

// role is the state of this member's part in the election (election.go).
type role struct {
	keeping    manifest.Keeping
	gaveUp     bool // spareFile exists
	nextReview time.Duration
	lineHeldAt time.Duration                 // the last review at which the line was no worse than keeping says
	neededAt   time.Duration                 // the last review at which it could not give up
	beats      map[wire.NodeID]time.Duration // the last that each node of the group signed itself, on this clock
}

// firstRole returns the one that this process starts in. A member that holds layers and has not given them up was a keeper.
func (k *Keeper) firstRole() manifest.Role {
	if !k.cfg.OwnOnly && !k.gaveUp && (len(k.packs) > 0 || KeepsAtFirst(manifest.GroupMembers(k.roster), k.cfg.Self)) {
		return manifest.Keeps
	}
	return manifest.Spare
}

// Keeping returns what this node's manifest is to say.
func (k *Keeper) Keeping() manifest.Keeping {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.keeping
}

// Review decides now and then whether this node is to keep. The caller must have heard the other members.
func (k *Keeper) Review(now clock.Instant) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.now = now.Mono; k.now < k.nextReview {
		return
	}
	k.nextReview = k.now + reviewEvery
	k.followRoster()
	k.gradeLine(k.cfg.Net.Path(k.cfg.Self.FirstMachine()).Grade())
	if k.roster.Excused(k.cfg.Self) { // so it keeps only where no other can
		k.keeping.Line = max(k.keeping.Line, wire.Poor)
	}
	group, allKnown := k.candidates(now)
	chosen, age := elect(group), k.now-k.cfg.Started.Mono
	elected := slices.ContainsFunc(chosen, func(c candidate) bool { return c.id == k.cfg.Self })
	// A member of release 0.5.0 probes any of a group. One that joins later must put up with the spares, or it could make all fetch again.
	expected := k.groups < leastGroups || len(k.keepers.Unaware) > 0 && !k.gaveUp
	mayGiveUp := !elected && !expected && (allKnown || age > awayFor)
	if !mayGiveUp || slices.ContainsFunc(chosen, func(c candidate) bool { return c.Role != manifest.Keeps || !c.running() }) {
		k.neededAt = k.now
	}
	switch role := k.keeping.Role; {
	case role == manifest.Spare && (expected || elected && age > startTime):
		k.setRole(manifest.Learns, now)
		k.noteGivenUp(false)
	case role == manifest.Spare && mayGiveUp:
		k.noteGivenUp(true)
	case role != manifest.Spare && k.now-k.neededAt >= surplusFor:
		k.noteGivenUp(true)
		k.setRole(manifest.Spare, now)
	case role == manifest.Learns && !slices.ContainsFunc(k.fetching, (*fetch).isMissed):
		k.setRole(manifest.Keeps, now)
	}
}

// gradeLine notes the worst that this node's line has been. An overload makes any line seem poor for a while, and is the worst
// time for another member to fetch a whole share. So a keeper that holds much says so only once that has lasted.
func (k *Keeper) gradeLine(now wire.Grade) {
	var stored int64 // after a start, layers count as held only once their manifests have come
	for _, p := range k.packs {
		stored += p.size
	}
	if now <= k.keeping.Line {
		k.lineHeldAt = k.now
	} else if stored < dearShare || k.now-k.lineHeldAt >= poorFor {
		k.keeping.Line = now
	}
}

// isMissed reports whether a fetch is of a duty that planners already ask for, and may yet succeed.
func (f *fetch) isMissed() bool {
	return f.duty && f.inUse() && !offered(&f.Listed, nil) && f.failures+3*f.bad < quickTries
}

// candidates returns this node's group, and whether every member of the roster has a manifest.
func (k *Keeper) candidates(now clock.Instant) (group []candidate, allKnown bool) {
	sizes, known := map[pledge.Site]int{}, 0
	k.cfg.View.Read(func(s *view.State) {
		for i := range s.Entries {
			id, e := wire.NodeID(i), &s.Entries[i]
			if e.Manifest == nil {
				continue
			}
			site := e.Manifest.Standing.Site
			if sizes[site], known = sizes[site]+1, known+1; manifest.Group(id, k.groups) != k.group {
				continue
			}
			// Nothing is heard of a node while its mirror leads.
			if _, seen := k.beats[id]; e.Manifest.Machine == 0 || !seen {
				k.beats[id] = now.Mono - min(now.Age(e.Vouched), math.MaxInt64/2)
			}
			group = append(group, candidate{id, e.Keeping, site, now.Mono - k.beats[id]})
		}
	})
	for i := range group {
		if siteShare*sizes[group[i].site] < len(k.roster.Members) {
			group[i].site = 0
		}
	}
	return group, known >= len(k.roster.Members)
}

// setRole brings the duties in line with a new role.
func (k *Keeper) setRole(role manifest.Role, now clock.Instant) {
	spare := role == manifest.Spare
	if k.keeping.Role, k.neededAt = role, now.Mono; spare {
		k.keeping.Since = 0
	} else if k.keeping.Since == 0 {
		k.keeping.Since = uint64(now.Wall / time.Second.Microseconds())
	}
	if k.spare.Swap(spare) != spare {
		for id := range k.owners {
			k.relist(wire.NodeID(id))
		}
	}
}

// noteGivenUp writes or removes spareFile. Like the layers it is not synced, and a failure costs at most some fetching after the next start.
func (k *Keeper) noteGivenUp(gaveUp bool) {
	switch {
	case gaveUp == k.gaveUp:
	case gaveUp:
		file, err := k.cfg.FS.Create(spareFile)
		k.gaveUp = k.check(err) && k.check(file.Close())
	default:
		k.gaveUp = !k.check(k.cfg.FS.Remove(spareFile))
	}
}
