package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
)

// shownVersions is the highest manifest version that clients have been shown of each member. It is saved before a higher
// one is shown, so none falls over a restart, although the node keeps no manifest of others on its disk.
type shownVersions struct {
	home vfs.FS

	mu    sync.Mutex        // held over each save
	saved map[string]uint64 // by Member.key
	// confirmed has the keys whose versions are known to be no lower than any that was shown before loadedAt.
	confirmed map[string]bool
	loadedAt  time.Time
}

// load reads what an earlier process saved. After an error it knows of no version.
func (s *shownVersions) load() error {
	s.saved, s.confirmed, s.loadedAt = map[string]uint64{}, map[string]bool{}, time.Now()
	if err := vfs.LoadCBOR(s.home, datadir.ShownFile, datadir.ShownFormat, &s.saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		clear(s.saved)
		return fmt.Errorf("reading the versions that /network has shown, so some may fall: %w", err)
	}
	return nil
}

// settle saves the versions of members that are higher than before, and gives each member its saved one. A node's own
// may exceed that, since it has the mark.
func (s *shownVersions) settle(members []Member, self string) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(members, func(m Member) bool { return m.Version > s.saved[m.key] }) {
		next := maps.Clone(s.saved)
		for _, m := range members {
			next[m.key] = max(next[m.key], m.Version)
		}
		if err = vfs.SaveCBOR(s.home, datadir.ShownFile, datadir.ShownFormat, next); err == nil {
			s.saved = next
		}
	}
	for i := range members {
		m := &members[i]
		if saved := s.saved[m.key]; m.Archive != self || saved > m.Version {
			m.Version, m.Synced = saved, m.Synced && saved <= m.Version
		}
	}
	return err
}

// withhold clears each version that may be lower than one which was shown before, since the saved ones can go back with the disk.
// Another member's is confirmed by a beat from after this start, and the node's own by its check.
func (s *shownVersions) withhold(members []Member, self string, checked bool, asOf time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range members {
		m := &members[i]
		if m.Archive == self && checked || m.Archive != self && m.Known && m.Age < asOf.Sub(s.loadedAt) {
			s.confirmed[m.key] = true
		}
		if !s.confirmed[m.key] || m.MayLag {
			m.Version = 0
		}
	}
}

// ShowMembers is Members for a client, with versions that never decrease, or are zero. For up to 4 s after a start it waits for the node's own.
func (n *Node) ShowMembers(ctx context.Context) ([]Member, error) {
	const poll = 20 * time.Millisecond
	for !n.member.Witness.ShowsVersion(n.clock()) && clock.Sleep(ctx, poll) {
	}
	return n.settled(n.Members, n.member.Self.Archive, n.member.Witness.VersionConfirmed(n.clock())), nil
}

func (n *host) settled(list func() []Member, self string, checked bool) []Member {
	asOf := time.Now()
	members := list()
	if err := n.shown.settle(members, self); err != nil {
		n.failed(fmt.Errorf("saving the members' versions, so /network shows earlier ones or none: %w", err))
		asOf = n.shown.loadedAt // a beat does not confirm the earlier version that is saved
	}
	n.shown.withhold(members, self, checked, asOf)
	return members
}
