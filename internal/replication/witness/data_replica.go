package witness

import (
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
)

// Replica is what a mirror knows from its copy of the node's state file.
type Replica struct {
	lineage lineage
	paired  bool
	pledge  *pledge.Pledge // the committed one, if its content is known
	next    *pledge.Pledge // the pending one, if it names the same mirror
}

// ReadReplica reads the state file in a mirror's data folder.
func ReadReplica(data vfs.FS) (*Replica, error) {
	s, err := loadState(data)
	r := &Replica{lineage: s.Lineage, paired: s.Own.p != nil && s.Own.p.Paired}
	if s.Own.p != nil && s.Own.p.Number >= s.TrustedFrom && !s.Own.p.Paired {
		r.pledge = s.Own.p
		if next := s.Pending.p; next != nil && next.Mirror == r.pledge.Mirror {
			r.next = next
		}
	}
	return r, err
}

// Holds reports whether a mirror whose store is at sequence reached holds the write that was acknowledged with this
// EraName and seq.
func (r *Replica) Holds(name, seq, reached uint64) bool {
	return r.lineage.holds(name, seq, reached)
}

// FirstEra is as for the node's Witness.
func (r *Replica) FirstEra() manifest.Era { return r.lineage.firstEra() }

// Paired reports whether the node's pledge is.
func (r *Replica) Paired() bool { return r.paired }
