package node

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/schema"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/view"
)

func (n *front) isMember(archive string) bool {
	_, ok := n.chain.Current().ByArchive(archive)
	return ok
}

// witnessesOf returns how a running member stands with its witnesses, or nil if none of them is off.
func witnessesOf(v *view.State, now clock.Instant, id wire.NodeID) *schema.Witnesses {
	e := v.Entry(id)
	if !e.Fresh(now) || e.Manifest.Machine != 0 || e.Manifest.Standing.Own == nil {
		return nil
	}
	all, off := e.Manifest.Standing.Own.Witnesses, 0
	var names []string
	for _, witness := range all {
		if w := v.Entry(witness); w.Fresh(now) && w.Manifest.Machine == 0 {
			continue
		}
		off++
		if member, stays := v.Roster.ByID(witness); stays {
			names = append(names, member.Archive)
		}
	}
	if off == 0 {
		return nil
	}
	return &schema.Witnesses{Off: names, Spare: len(all) - off - rules.WriteQuorum(len(all))}
}
