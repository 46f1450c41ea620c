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
}

// load reads what an earlier process saved. After an error it knows of no version.
func (s *shownVersions) load() error {
	s.saved = map[string]uint64{}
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

// ShowMembers is Members for a client, with versions that never decrease. For up to 4 s after a start it waits, unless ctx
// ends: the node's own version could otherwise fall, if its machine went back to a snapshot.
func (n *Node) ShowMembers(ctx context.Context) ([]Member, error) {
	const poll = 20 * time.Millisecond
	for !n.member.Witness.ShowsVersion(n.clock()) && clock.Sleep(ctx, poll) {
	}
	return n.settled(n.Members(), n.member.Self.Archive), nil
}

func (n *host) settled(members []Member, self string) []Member {
	if err := n.shown.settle(members, self); err != nil {
		n.failed(fmt.Errorf("saving the members' versions, so /network shows earlier ones: %w", err))
	}
	return members
}
