package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// shelfDelay returns how long the next message to or from a shelf takes. Their connections lose none, and send it again instead.
func (w *World) shelfDelay() time.Duration {
	delay := w.Weather.Delay + w.upTo(w.Weather.Jitter)
	if w.chance(w.Weather.Loss) {
		delay += w.upTo(time.Second)
	}
	if w.chance(w.Weather.Stray) {
		delay += w.upTo(strayDelay)
	}
	return delay
}

// strikeShelves gives the victim shelves, and replaces the kinds of fault with some for those and for its machines.
func (f *faults) strikeShelves() {
	f.victim.GiveShelves(2+f.rng.IntN(3), int64(f.rng.IntN(4)))
	g, either := f.victim.shelving, f.either
	f.draw(
		either(f.kill), either(f.crash), either(f.crashMidway), either(f.pause), either(f.isolate), either(f.failDisk),
		f.restartAll, f.partition, f.storm, f.cutPair, f.spoil, f.spoilOrphan,
	)
	for _, fault := range []func(*Shelf){f.crashShelf, f.crashShelfMidway, f.pauseShelf, f.cutShelf, f.spoilShelf, f.replaceShelf, f.purgeShelves} {
		if f.chance(0.6) {
			f.kinds = append(f.kinds, func(*Node) { fault(pick(f.World, g.shelves)) })
		}
	}
	var write func()
	write = func() {
		if !f.calm {
			f.clients.rewrite(f.victim)
			f.after(f.upTo(pick(f.World, []time.Duration{50 * time.Millisecond, 2 * time.Second})), nil, write)
		}
	}
	f.after(syncedWithin, nil, write)
}

func (f *faults) crashShelf(s *Shelf) {
	pick(f.World, []func(){s.Kill, s.Crash})()
	f.later(s.Start)
}

func (f *faults) crashShelfMidway(s *Shelf) {
	if s.process != nil {
		s.machine.disk.failAfter(1+f.rng.IntN(30), func() { s.Crash(); f.later(s.Start) })
	}
}

func (f *faults) pauseShelf(s *Shelf) {
	s.machine.process = s.process
	f.pause(s.machine)
}

func (f *faults) cutShelf(s *Shelf) {
	if s.cut = true; s.process != nil {
		s.process.breakCalls()
	}
	f.logf("%s is cut off", s.machine)
	f.later(func() { s.cut = false })
}

// sound reports whether the head is idle, and each of its shelved segments is on the disks of all its shelves.
func (g *shelving) sound() bool {
	if !g.head.Ready() {
		return false
	}
	m := g.head.process.Member
	if status := m.Shelver.Status(); status == nil || len(status.Work) > 0 || m.Store.Last() != m.Store.Seq() || g.head.process.diskHurt {
		return false
	}
	return !slices.ContainsFunc(m.Store.Shelved().Segments, func(seg layout.Segment) bool {
		return slices.ContainsFunc(seg.Copies, func(at int) bool { return !g.shelves[at].has(seg.Digest) })
	})
}

// spoilShelf later gives a shelf the disk that it has now, or an empty one, if that leaves a copy of each segment.
func (f *faults) spoilShelf(s *Shelf) {
	old := pick(f.World, []Disk{s.machine.Copy(), EmptyDisk()})
	f.later(func() {
		if s.sound() {
			s.Kill()
			f.logf("%s gets a disk with %d files", s.machine, len(old.data.Names()))
			s.machine.disk = old
			f.later(s.Start)
		}
	})
}

// replaceShelf adds a shelf, and may retire another.
func (f *faults) replaceShelf(s *Shelf) {
	const most = 7
	if len(s.shelves) < most {
		s.settings.Shelves[s.number].Retired = s.settings.Shelves[s.number].Retired || f.chance(0.7)
		s.add()
	}
}

func (f *faults) purgeShelves(s *Shelf) {
	if s.head.Ready() {
		s.purgeAfter, s.purgeAsked = s.head.process.Store.Seq(), nil
		s.askForPurge()
	}
}

// askForPurge asks a ready head for the purge that is wanted, unless that has begun. Like the command, its callers ask again
// if the request has failed, or has gone with the data that it was about.
func (g *shelving) askForPurge() {
	if g.purgeAsked != nil && g.keptHistory(*g.purgeAsked) {
		return
	}
	dir := vfs.Sub(g.head.disk.data, datadir.StoreDir)
	if _, waits := store.PurgeShelves.In(dir); !waits && g.purgeAfter != 0 && g.head.process.Store.Shelved().PurgeBegun <= g.purgeAfter {
		boots := g.head.boots // a loss of power ends the command too, though here it runs on with the disk from before
		err := store.PurgeShelves.Ask(dir)
		if request, waits := store.PurgeShelves.In(dir); waits && err == nil && g.head.boots == boots {
			g.purgeAsked = &request.At
		}
	}
}

// keptHistory reports whether the head's log has a position, and no folder of its archive was ever replaced or copied.
func (g *shelving) keptHistory(at store.Position) bool {
	n := g.head
	snap := n.process.Store.Snapshot()
	defer snap.Release()
	return snap.Has(at) && !n.restored && !n.doubled && n.acceptedAt == 0 && n.mirrorsKeptDisks()
}

// endShelfFaults is the part of end for the victim's shelves.
func (f *faults) endShelfFaults() {
	if g := f.victim.shelving; g != nil {
		g.save() // a folder that went back may lack some settings
		for _, s := range g.shelves {
			s.cut = false
			s.machine.disk.setHook(nil)
			s.machine.Resume()
			s.Start()
		}
	}
}

// checkShelves requires that the head hands over what it should, that each segment gets two copies on shelves that are
// not retired, and that any purge ends.
func (w *World) checkShelves(g *shelving) {
	reason := w.poll(healLimit, time.Second, func() string {
		if !g.sound() {
			return "some copy is missing, or work goes on"
		}
		g.askForPurge()
		status, t := g.head.process.Shelver.Status(), g.head.process.Store.Shelved()
		if status.Short > 0 || status.HeadRecords > g.settings.HeadRecords*5/4 || t.PurgeDone < g.purgeAfter || t.Fence != 0 || len(t.Shelves) < len(g.shelves) {
			return fmt.Sprintf("%+v", *status)
		}
		for at, listed := range g.settings.Shelves {
			if state := status.Shelves[at].State; listed.Retired != (state == "retired") || !listed.Retired && g.shelves[at].server.Ready() != nil {
				return fmt.Sprintf("shelf %d is %s", at, state)
			}
		}
		return ""
	})
	if reason != "" {
		w.violate("the shelves of %s have not healed: %s", g.head, reason)
	}
}

// shelfCount returns how many machines of the world are shelves.
func (w *World) shelfCount() (shelves int) {
	for _, n := range w.Nodes {
		if n.shelving != nil {
			shelves += len(n.shelving.shelves)
		}
	}
	return shelves
}
