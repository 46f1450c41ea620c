package sim

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/salvage"
	"tidewater/internal/replication/witness"
)

// Disk is a node's folder and the data folder in it, with the writes that reached them.
type Disk struct {
	home, data *vfs.Mem
	writes     []*Write
	accepting  bool // accept-loss is yet to take effect
	// notedAt is the ledger's, as far as this data has it.
	notedAt time.Duration
	// pledgedUnder is the reset of the node's witnesses after which it has had time to pledge.
	pledgedUnder uint64
	// A copy was taken at this time, and by files if it is no snapshot, of a folder that has run.
	takenAt time.Duration
	byFiles bool
	// uncopied, if not nil, is the writes that it has if the last copy from its mirror was lost with the power.
	uncopied *[]*Write
}

var errDisk = errors.New("the disk failed")

func (d *Disk) setHook(hook func(vfs.Op, string) error) {
	d.home.SetHook(hook)
	d.data.SetHook(hook)
}

// Crash cuts the node's power: unsynced data is lost.
func (n *Node) Crash() {
	w := n.world
	n.unplug()
	n.Kill()
	w.logf("%s loses power", n.Archive)
	n.boots++
	n.disk.home, n.disk.data = n.disk.home.Crash(w.rng.Uint64()), n.disk.data.Crash(w.rng.Uint64())
	for _, write := range n.writes {
		write.marked = write.marked && write.synced
	}
	w.loseUnsynced(n)
}

// CrashWithin cuts the power just before one of the node's next steps of I/O, and calls then.
func (n *Node) CrashWithin(steps int, then func()) {
	n.disk.failAfter(steps, func() { n.Crash(); then() })
}

// failAfter calls fail just before one of the next steps of I/O.
func (d *Disk) failAfter(steps int, fail func()) {
	d.setHook(func(vfs.Op, string) error {
		if steps--; steps == 0 {
			fail()
		}
		return nil
	})
}

// FailDisk makes a share of the running process's I/O fail; zero repairs it.
func (n *Node) FailDisk(share float64) {
	if n.process == nil {
		return
	}
	n.world.logf("the disk of %s fails %.0f%% of steps", n.Archive, 100*share)
	p := n.process
	p.diskHurt = p.diskHurt || share > 0
	n.disk.setHook(func(vfs.Op, string) error {
		if n.world.chance(share) {
			p.diskFailures = append(p.diskFailures, n.world.now)
			return errDisk
		}
		return nil
	})
}

// Copy returns a snapshot of the node's whole folder.
func (n *Node) Copy() Disk {
	return Disk{n.disk.home.Clone(), n.disk.data.Clone(), slices.Clip(n.disk.writes), n.disk.accepting, n.disk.notedAt, n.disk.pledgedUnder, n.world.now, false, n.disk.uncopied}
}

// ByFiles returns the folder as a copy of its files would leave it, where Copy is a snapshot of their disk.
func (d Disk) ByFiles() Disk {
	d.home, d.byFiles = d.home.Copy(), slices.Contains(d.home.Names(), "original")
	return d
}

// EmptyDisk returns the folder of a node that has never run.
func EmptyDisk() Disk { return Disk{home: vfs.NewMem(), data: vfs.NewMem()} }

// Restore kills the node and puts back a copy of its data folder or, if whole, of its entire machine.
func (n *Node) Restore(d Disk, whole bool) {
	n.Kill()
	n.world.logf("%s gets a disk with %d of its %d writes (whole machine: %v)", n.Archive, len(d.writes), len(n.writes), whole)
	n.disk.data, n.disk.writes, n.disk.pledgedUnder, n.restored = d.data.Clone(), d.writes, d.pledgedUnder, true
	n.disk.notedAt, n.disk.uncopied = d.notedAt, d.uncopied
	n.disk.accepting = n.disk.accepting || d.accepting // the copy may have been told already
	n.world.loseSince(n, d.takenAt, whole && d.takenAt > 0)
	if whole {
		n.disk.home, n.disk.accepting, n.rolledBack, n.startMarked = d.home.Clone(), d.accepting, true, false
		for _, write := range n.writes {
			write.marked = write.marked && write.synced && d.byFiles
		}
	}
}

// AcceptLoss kills the node and runs the command of that name.
func (n *Node) AcceptLoss() {
	n.Kill()
	n.world.logf("the operator of %s accepts a loss", n.Archive)
	if err := witness.AcceptLoss(n.disk.home, false, salvage.Promised(n.disk.data)); err != nil {
		panic(err)
	}
	n.disk.accepting, n.acceptedAt, n.notedAt = true, n.world.now, n.world.now
}

// CopyInRoster puts the steward's roster file of today into the node's folder.
func (n *Node) CopyInRoster() {
	n.seed = n.world.alliance.Seed
	if err := vfs.WriteFile(n.disk.home, roster.FileName, n.seed); err != nil {
		panic(err)
	}
}

// Vouch runs the command of that name beside the running node.
func (n *Node) Vouch() {
	n.world.logf("the operator of %s vouches for it", n.Archive)
	n.process.vouched = true
	if err := witness.Vouch(n.disk.home); err != nil {
		n.process.failed(err)
	}
}
