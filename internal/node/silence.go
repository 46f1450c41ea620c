package node

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// silenceEvery is how often the log may tell of members that went silent or returned.
const silenceEvery = 5 * time.Second

// silentMembers returns the archives of the other members whose beats have lapsed, or never came.
func (n *Node) silentMembers() (silent, fresh []string) {
	now := n.clock()
	n.member.View.Read(func(state *view.State) {
		for _, m := range state.Roster.Members {
			if m.ID == n.member.Self.ID {
				continue
			}
			if state.Entries[m.ID].Fresh(now) {
				fresh = append(fresh, m.Archive)
			} else {
				silent = append(silent, m.Archive)
			}
		}
	})
	return silent, fresh
}

// logSilence names the members that go silent and those that return, in at most two lines a look.
func (n *Node) logSilence(ctx context.Context) {
	s := silence{log: n.log, members: map[string]heard{}}
	for wait(ctx, nil, silenceEvery); ctx.Err() == nil; wait(ctx, nil, silenceEvery) {
		silent, fresh := n.silentMembers()
		s.look(time.Now(), silent, fresh)
	}
}

// silence is what the log has said of each member.
type silence struct {
	log     *slog.Logger
	members map[string]heard
}

type heard struct {
	// due is when a member that has never been fresh is overdue, and is zero for any other.
	due    time.Time
	silent bool
}

func (s *silence) look(now time.Time, silent, fresh []string) {
	var gone, back []string
	for _, archive := range silent {
		h, known := s.members[archive]
		if !known { // this node or that one has only just started
			h.due = now.Add(manifest.Lease)
		}
		if !h.silent && !now.Before(h.due) {
			gone, h.silent = append(gone, archive), true
		}
		s.members[archive] = h
	}
	for _, archive := range fresh {
		if s.members[archive].silent {
			back = append(back, archive)
		}
		s.members[archive] = heard{}
	}
	if len(gone) > 0 {
		s.log.Warn("members went silent", "archives", strings.Join(gone, ","), "silent", len(silent))
	}
	if len(back) > 0 {
		s.log.Info("members returned", "archives", strings.Join(back, ","), "silent", len(silent))
	}
}
