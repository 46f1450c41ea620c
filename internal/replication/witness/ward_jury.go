package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/summary/view"
)

// juror is the node's role on the juries of other members. It takes up the closings of their witnesses (ward_closing.go), and
// shows one in its manifest once that member is about to have too few witnesses left. To forget one is always safe, so nothing is saved.
type juror struct {
	self wire.NodeID
	// roster is the one under which all of carried were taken up.
	roster  *roster.Roster
	carried map[wire.NodeID]carried
	// barred has until when a member's closing may not be taken up, and allBarredTo the same for every member.
	barred      map[wire.NodeID]time.Duration
	allBarredTo time.Duration
	lookedAt    time.Duration
}

type carried struct {
	pledge.Closing
	shown bool
}

func newJuror(now clock.Instant, self wire.NodeID) juror {
	return juror{self: self, carried: map[wire.NodeID]carried{}, barred: map[wire.NodeID]time.Duration{}, allBarredTo: now.Mono + rules.BarTime}
}

// bar drops a member's closing, and reports whether that was shown.
func (j *juror) bar(now clock.Instant, owner wire.NodeID) (change bool) {
	change = j.carried[owner].shown
	delete(j.carried, owner)
	j.barred[owner] = now.Mono + rules.BarTime
	return change
}

// look takes closings up, shows those that are needed, and drops those whose owners are back. It reports whether the manifest
// is to change. It asks for no Tick of its own, since the node's lease brings one every few seconds.
func (j *juror) look(now clock.Instant, table *view.Table, r *roster.Roster) (change bool) {
	if j.roster != r {
		j.roster, change = r, true
		clear(j.carried)
	}
	if !placement.HasJuries(r) || r.Excused(j.self) || now.Mono < max(j.allBarredTo, j.lookedAt+lookEvery) {
		return change
	}
	j.lookedAt = now.Mono
	maps.DeleteFunc(j.barred, func(_ wire.NodeID, until time.Duration) bool { return now.Mono >= until })
	table.Read(func(v *view.State) {
		if v.Roster != r {
			return
		}
		maps.DeleteFunc(j.carried, func(id wire.NodeID, c carried) bool {
			back := now.Age(v.Entries[id].Vouched) < listAfter
			change = change || back && c.shown
			return back
		})
		var pledges *vouching.Pledges
		for i := range v.Entries {
			if e := &v.Entries[i]; e.Manifest != nil && now.Age(e.Vouched) >= listAfter {
				if pledges == nil {
					pledges = new(vouching.ReadPledges(v, now))
				}
				change = j.consider(v, pledges, wire.NodeID(i)) || change
			}
		}
	})
	return change
}

// consider reports whether it has begun to show a silent member's closing.
func (j *juror) consider(v *view.State, pledges *vouching.Pledges, id wire.NodeID) bool {
	c, ok := j.carried[id]
	if _, barred := j.barred[id]; barred || c.shown {
		return false
	}
	if !ok {
		if c.Closing, ok = pledges.Closing(id); !ok || !slices.Contains(placement.Jury(v, id), j.self) {
			return false
		}
	}
	c.shown = pledges.Listers(id, falterAfter) <= rules.ReadQuorum(pledge.MaxWitnesses)
	j.carried[id] = c
	return c.shown
}

// shown returns the closings for a manifest that goes by r.
func (j *juror) shown(r *roster.Roster) (closings []pledge.Closing) {
	for _, c := range j.carried {
		if c.shown && j.roster == r {
			closings = append(closings, c.Closing)
		}
	}
	slices.SortFunc(closings, func(a, b pledge.Closing) int { return cmp.Compare(a.Owner, b.Owner) })
	return closings
}
