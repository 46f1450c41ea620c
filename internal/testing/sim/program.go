package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/core"
)

// program steps the real life of a node's program. Each opening of its member is another process of the simulation.
type program struct {
	*core.Process
	node *Node
	// carrier has the events and connections of the present start.
	carrier *process
	due     time.Duration // of its next step, or zero
}

func (n *Node) newProgram() *program {
	g := &program{node: n}
	g.Process = core.NewProcess(core.ProcessConfig{
		Key: n.world.alliance.Keys[n.ID], Roster: n.seed, Home: n.disk.home, Data: n.disk.data, Pledge: n.Setting, Mirrored: n.Mirror != nil,
		Clock: n.newProcess().clock, Log: n.logger(), Wake: func() { g.stepAfter(n.world.upTo(taskDelay)) },
		Open: func() (io.Closer, error) { return g.node.open(g) },
	})
	return g
}

// start takes the program from Starting to Running, or to its end.
func (g *program) start() {
	g.carrier, g.due = g.node.newProcess(), 0
	g.node.starting, g.carrier.program = g.carrier, g
	g.step()
}

func (g *program) stepAfter(wait time.Duration) { g.carrier.stepAfter(&g.due, wait, g.step) }

func (g *program) step() {
	n, p := g.node, g.carrier
	for !p.dead {
		phase, wait := g.Phase(), g.Step()
		if phase == core.Restoring {
			g.noteCopy()
		}
		switch now := g.Phase(); {
		case p.dead:
		case now == core.Running:
			n.stopStarting()
		case now == core.Stalled || now == core.Exited:
			n.stopStarting()
			g.refused()
		case now == core.Restoring && phase != now:
			n.world.logf("%s compares its disk with its mirror's", n.Archive)
			p.dial(n.Mirror, g.Port(), 0)
		case now == core.Opening:
			p.hangUp()
		case wait > 0:
			if wait < core.Idle {
				g.stepAfter(wait)
			}
			return
		}
	}
}

// noteCopy gives the node's disk the writes that it may have taken from the mirror's.
func (g *program) noteCopy() {
	if seq, copied := g.Copied(); copied {
		if g.node.disk.uncopied = nil; g.carrier.dead { // the swap may not have lasted
			g.node.disk.uncopied = new(g.node.disk.writes)
		}
		g.node.disk.writes = slices.DeleteFunc(slices.Clone(g.node.Mirror.disk.writes), func(write *Write) bool { return write.Token.Seq > seq })
	}
}

// refused judges a start that has failed. Only that of a removed node, or of its copy, may.
func (g *program) refused() {
	if n, err := g.node, g.Problem(); !n.removed && (n.original == nil || !n.original.removed || !errors.Is(err, roster.ErrRemoved)) {
		n.world.violate("%s cannot start: %v", n.Archive, err)
	}
}

func (n *Node) stopStarting() {
	if p := n.starting; p != nil {
		p.dead, n.starting = true, nil
		p.hangUp()
	}
}

// close closes the process's role, and returns the error of that.
func (p *process) close(cause error) error {
	if p.program == nil {
		return p.role.Close()
	}
	p.program.Close(cause)
	return p.program.Problem()
}

// restart closes the member when it asks for that. The same program opens it again, or else its supervisor starts another.
func (p *process) restart(why error) {
	w := p.node.world
	w.logf("%s restarts: %s", p.node.Archive, why)
	w.after(taskDelay, p, func() {
		n, err := p.node, p.close(fmt.Errorf("%w: %w", core.ErrRestart, why))
		if p.dead { // it lost power meanwhile
			return
		}
		if err != nil {
			p.failed(err)
		}
		if n.Kill(); err != nil {
			n.Start()
			return
		}
		p.program.node = n
		p.program.start()
	})
}
