package roster

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/vfs"
)

// The stored chain is a roster file inside the checksummed envelope of vfs.Save.
const (
	storedName   = "roster"
	storedFormat = 1
)

// Chain holds one node's roster. It only gains entries, and a roster is on disk before
// anyone sees it. It is safe for concurrent use, and readers of the roster never wait for the disk.
type Chain struct {
	fs      vfs.FS
	current atomic.Pointer[Roster]
	dropped dropped

	mu     sync.Mutex // orders the writes of the file
	stored *Roster
	// replaced says that the file is another Chain's.
	replaced bool
}

// OpenChain merges the rosters stored in disk with those in seed, which is the roster file of the node's
// folder. Where a change of stewards forbids that, the file wins if it has one that is not stored,
// or if its own steps are signed by keys that are still stewards.
func OpenChain(disk vfs.FS, seed []byte) (*Chain, error) {
	r, stored, err := readBoth(disk, seed)
	if err != nil {
		return nil, err
	}
	c := &Chain{fs: disk, stored: r}
	if err := c.openDropped(stored, c.givenUp(r)); err != nil {
		return nil, fmt.Errorf("read %s: %w", droppedName, err)
	}
	c.current.Store(r)
	return c, nil
}

// Peek returns the roster that OpenChain would begin with. It changes nothing, so the folder may be in use.
func Peek(disk vfs.FS, seed []byte) (*Roster, error) {
	r, _, err := readBoth(disk, seed)
	return r, err
}

// readBoth returns the merged roster, and the stored one or nil.
func readBoth(disk vfs.FS, seed []byte) (_, _ *Roster, _ error) {
	r, err := ParseFile(seed)
	if err != nil {
		return nil, nil, fmt.Errorf("roster file: %w", err)
	}
	stored, err := load(disk)
	if errors.Is(err, vfs.ErrCorrupt) {
		return nil, nil, fmt.Errorf("%w: %w", err, ErrDamaged)
	} else if err != nil {
		return nil, nil, fmt.Errorf("stored roster: %w", err)
	}
	if stored != nil {
		if stored.Alliance() != r.Alliance() {
			return nil, nil, fmt.Errorf("the roster file has another charter than the one that this node has run under. "+
				"To move the node to that alliance, with its key and records, delete the file %q in its folder", storedName)
		}
		r = reconcile(r, stored)
	}
	if r, err = r.keepingParted(stored); err != nil {
		return nil, nil, err
	}
	if held, binds := readHeld(disk, r); binds {
		if r, err = r.keepingParted(held); err != nil {
			return nil, nil, err
		}
	}
	return r, stored, nil
}

// ErrDamaged tells how to go on without the stored chain.
var ErrDamaged = fmt.Errorf("save another member's /roster as roster.pem in the node's folder, delete the file %q there, and restart the node", storedName)

// ReplaceChain is OpenChain for a holder that takes seed on trust. It drops a stored chain that is damaged, or of another alliance.
func ReplaceChain(disk vfs.FS, seed []byte) (*Chain, error) {
	r, err := ParseFile(seed)
	if err != nil {
		return nil, fmt.Errorf("roster file: %w", err)
	}
	if stored, err := load(disk); errors.Is(err, vfs.ErrCorrupt) || stored != nil && stored.Alliance() != r.Alliance() {
		if err := errors.Join(disk.Remove(storedName), disk.SyncDir(".")); err != nil {
			return nil, err
		}
	}
	return OpenChain(disk, seed)
}

// Merged reports whether the chain stores every entry of a roster.
func (c *Chain) Merged(r *Roster) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(r.heads, func(head Digest) bool { return !c.stored.has(head) })
}

// GiveUpFor returns the chain of r alone, in place of c, which stores nothing more.
func (c *Chain) GiveUpFor(r *Roster) (*Chain, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := vfs.Save(c.fs, storedName, storedFormat, r.File()); err != nil {
		return nil, err
	}
	next, err := OpenChain(c.fs, r.File())
	c.replaced = err == nil
	return next, err
}

func load(disk vfs.FS) (*Roster, error) {
	file, err := vfs.Load(disk, storedName, storedFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return ParseFile(file)
}

func reconcile(seed, stored *Roster) *Roster {
	winner, loser := seed, stored
	if stored.has(seed.handover) {
		winner, loser = stored, seed
	}
	if merged, err := winner.with(loser.Entries(1), true); err == nil {
		return merged
	}
	// The operator may give up a change of stewards for the other side of a fork, but not for what a retired key has signed.
	retired := func(e *entry) bool { return !stored.has(e.digest) && !stored.IsSteward(e.steward) }
	if !slices.ContainsFunc(seed.entries, retired) {
		return seed
	}
	return winner
}

// HasStewardsOf reports whether r has the entry that last set the stewards of other.
func (r *Roster) HasStewardsOf(other *Roster) bool { return r.has(other.handover) }

// HasEntry reports whether r has a signed entry.
func (r *Roster) HasEntry(signed []byte) bool { return r.has(sha256.Sum256(signed)) }

func (r *Roster) has(digest Digest) bool {
	return slices.ContainsFunc(r.entries, func(e *entry) bool { return e.digest == digest })
}

// Current returns the roster that the node tells others of.
func (c *Chain) Current() *Roster { return c.current.Load() }

// Owed returns the entries after roster held that the holder of key may be shown: all for
// a member or its mirror, those up to its end for one that was removed or left out, and none for a stranger.
// Version is that roster's, or 0 if it is not known. It tells which entries one side of a merged fork lacks. If it tells nothing, all steps are owed.
func (c *Chain) Owed(key ed25519.PublicKey, held, version uint64) (owed [][]byte) {
	r := c.Current()
	last := cmp.Or(r.removedBy(key), r.leftOutBy(key))
	if _, member := r.MachineOf(key); member {
		last = r.Number
	}
	theirs := r.branch(version)
	if theirs == nil {
		if version != 0 && !r.Includes(version) {
			held = 1
		}
		return r.Entries(0)[min(held, last):last]
	}
	for _, e := range r.entries[:last] {
		if !slices.Contains(theirs, e) {
			owed = append(owed, e.whole)
		}
	}
	return owed
}

// File returns the current roster as a roster file.
func (c *Chain) File() []byte { return c.Current().File() }

// Store verifies entries as [Roster.With] does, and saves them durably. If any were new it passes their roster
// to use, and makes it current once use has returned true. So nobody is told of a roster before the node acts on it.
func (c *Chain) Store(use func(*Roster) bool, signed ...[]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	next, refused := c.stored.With(signed...)
	if next == c.stored || c.replaced {
		return refused
	}
	if err := c.saveDropped(); err != nil {
		return fmt.Errorf("store %s: %w", droppedName, err)
	}
	if err := vfs.Save(c.fs, storedName, storedFormat, next.File()); err != nil {
		return fmt.Errorf("store roster %d: %w", next.Number, err)
	}
	if c.stored = next; use(next) {
		c.current.Store(next)
	}
	return refused
}

// Extend is Store for a caller that has nothing to do first.
func (c *Chain) Extend(signed ...[]byte) (grew bool, err error) {
	err = c.Store(func(*Roster) bool { grew = true; return true }, signed...)
	return grew, err
}
