package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/storage/store"
)

// shelving is the shelves of one archive.
type shelving struct {
	head       *Node
	settings   shelver.Settings
	shelves    []*Shelf
	purgeAfter uint64          // the head's last write when a purge was last asked for
	purgeAsked *store.Position // where that request was made, unless it failed
	// attic has every segment that any of them ever had. The judge reads the head's records through it, whatever is down.
	attic   *Shelf
	reading bool
}

// Shelf is a machine that runs the real server of a shelf.
type Shelf struct {
	*shelving
	number   int
	machine  *Node // gives it a disk and processes, and is in no list of the world's
	process  *process
	server   *server.Server
	sessions map[*process]*server.Session
	cut      bool // no call reaches it or leaves it
}

// GiveShelves puts so many new shelves in the settings of a node that is to keep headRecords. They are running.
func (n *Node) GiveShelves(shelves int, headRecords int64) {
	n.shelving = &shelving{head: n, settings: shelver.Settings{HeadRecords: headRecords, Copies: shelver.DefaultCopies}}
	n.shelving.attic = n.shelving.newShelf()
	for range shelves {
		n.shelving.add()
	}
}

func (g *shelving) newShelf() *Shelf {
	s := &Shelf{shelving: g, number: len(g.shelves)}
	s.machine = &Node{Archive: fmt.Sprintf("%s's shelf %d", g.head.Archive, s.number), world: g.head.world, disk: EmptyDisk(), shelving: g}
	s.Start()
	return s
}

func (g *shelving) add() {
	s := g.newShelf()
	g.shelves = append(g.shelves, s)
	g.settings.Shelves = append(g.settings.Shelves, shelver.Listed{Addr: fmt.Sprintf("shelf%d:1", s.number), Key: s.key()})
	g.save()
}

// save writes the settings as a command would, which no fault of the node's disk strikes.
func (g *shelving) save() {
	home := g.head.disk.home
	home.SetHook(nil)
	if err := g.settings.Save(home); err != nil {
		panic(err)
	}
}

func (s *Shelf) key() layout.Key { return layout.Key{byte(s.number), 1} }

// Start runs the shelf, unless it is running.
func (s *Shelf) Start() {
	if s.process != nil {
		return
	}
	w, p, disk := s.head.world, s.machine.newProcess(), s.machine.disk
	w.logf("%s starts", s.machine)
	var err error
	s.server, err = server.Open(server.Config{
		Home: disk.home, Data: disk.data, Archive: s.head.Archive, Heads: []layout.Key{layout.Key(s.head.identity())}, Host: p, Cores: 1, Nonce: w.rng.Uint64(),
		Failed: func(err error) {
			if w.logf("%s: %v", s.machine, err); !p.dead && (errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, index.ErrInternal)) {
				w.violate("%s: %v", s.machine, err)
			}
		},
	})
	if err != nil {
		w.violate("%s cannot start: %v", s.machine, err)
		return
	}
	s.process, s.sessions = p, map[*process]*server.Session{}
}

// Kill ends the shelf's process at once.
func (s *Shelf) Kill() {
	if s.machine.disk.setHook(nil); s.process != nil {
		s.head.world.logf("%s is killed", s.machine)
		s.process.dead = true
		s.process.breakCalls()
		s.process = nil
	}
}

// Crash cuts its power.
func (s *Shelf) Crash() {
	s.Kill()
	disk, rng := &s.machine.disk, s.head.world.rng
	disk.home, disk.data = disk.home.Crash(rng.Uint64()), disk.data.Crash(rng.Uint64())
}

// has reports whether the shelf's disk has a segment.
func (s *Shelf) has(digest layout.Digest) bool {
	return slices.Contains(s.machine.disk.data.Names(), server.FileName(digest, ""))
}

// shelfCall is one call of a shelf, from when it is made until its caller has heard of its end.
type shelfCall struct {
	from   *process
	done   func([]byte, error) // nil once it has ended
	cancel func()
}

func (c *shelfCall) end(reply []byte, err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(reply, err)
	}
}

// breakCalls ends the calls that a shelf's process has yet to answer, as the loss of their connections does.
func (p *process) breakCalls() {
	for _, c := range p.calls {
		p.node.world.after(p.node.world.upTo(noticeAfter), c.from, func() { c.end(nil, shelf.ErrUnreachable) })
	}
	p.calls = nil
}

// admits reports whether the shelf would take a call from a process now.
func (s *Shelf) admits(p *process) bool {
	if s.process == nil || s.cut {
		return false
	}
	if at := slices.IndexFunc(s.shelves, func(other *Shelf) bool { return other.machine == p.node }); at >= 0 {
		return !s.shelves[at].cut && s.server.Allows(s.shelves[at].key())
	}
	return s == s.attic || s.server.Allows(layout.Key(p.node.identity()))
}

// session returns the connection of a process. Those of dead processes end.
func (s *Shelf) session(p *process) *server.Session {
	for other, session := range s.sessions {
		if other.dead && other != p {
			session.Close()
			delete(s.sessions, other)
		}
	}
	if s.sessions[p] == nil {
		s.sessions[p] = s.server.Connect()
	}
	return s.sessions[p]
}

// Call implements shelf.Host. A request may reach its shelf long after its caller has given up, or died.
func (p *process) Call(to *layout.Shelf, _ shelf.Lane, request []byte, done func([]byte, error)) (cancel func()) {
	w, g := p.node.world, cmp.Or(p.node.of, p.node).shelving
	s, c := g.shelves[to.Key[0]], &shelfCall{from: p, done: done, cancel: func() {}}
	if request = bytes.Clone(request); g.reading {
		s = g.attic
	}
	switch {
	case w.routines.running != nil && !p.dead:
		w.after(w.shelfDelay(), nil, func() { s.receive(c, request) })
	case !p.dead && s.admits(p) && !s.process.paused:
		w.routines.atOnce = true
		s.session(p).Handle(request, func(reply []byte) { c.end(bytes.Clone(reply), nil) })
		w.routines.atOnce = false
		fallthrough
	default:
		c.end(nil, shelf.ErrUnreachable)
	}
	return func() {
		c.done = nil
		w.after(w.shelfDelay(), nil, func() { c.cancel() })
	}
}

func (s *Shelf) receive(c *shelfCall, request []byte) {
	w, p := s.head.world, s.process
	if !s.admits(c.from) {
		w.after(w.upTo(noticeAfter), c.from, func() { c.end(nil, shelf.ErrUnreachable) })
		return
	}
	p.calls = append(p.calls, c)
	w.after(0, p, func() {
		c.cancel = s.session(c.from).Handle(request, func(reply []byte) {
			if req, _ := shelf.ParseRequest(request); req.Op == shelf.OpSeal || req.Op == shelf.OpMerge {
				s.fillAttic()
			}
			if at := slices.Index(p.calls, c); at >= 0 {
				p.calls, reply = slices.Delete(p.calls, at, at+1), bytes.Clone(reply)
				w.after(w.shelfDelay(), c.from, func() { c.end(reply, nil) })
			}
		})
	})
}

func (s *Shelf) fillAttic() {
	data, attic := s.machine.disk.data, s.attic.machine.disk.data
	for _, name := range data.Names() {
		if strings.HasSuffix(name, ".seg") && !slices.Contains(attic.Names(), name) {
			file, err := vfs.ReadFile(data.Clone(), name)
			if err = cmp.Or(err, vfs.WriteFile(attic, name, file)); err != nil {
				panic(err)
			}
			s.attic.Kill() // it finds new files as it starts
		}
	}
}

// throughAttic has the judge's reads of a node's store reach all its records, until done is called.
func (n *Node) throughAttic() (done func()) {
	g := cmp.Or(n.of, n).shelving
	if g == nil {
		return func() {}
	}
	g.attic.Start()
	g.reading = true
	return func() { g.reading = false }
}

// shelfHost returns nil unless the process's archive has shelves.
func (p *process) shelfHost() shelf.Host {
	if cmp.Or(p.node.of, p.node).shelving == nil {
		return nil
	}
	return p
}
