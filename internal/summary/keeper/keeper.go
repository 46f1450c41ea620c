// Package keeper holds other members' filter layers. A few nodes of each group keep the slices that
// fall to it, and in a small alliance every node keeps as many whole filters as its budget allows. A keeper
// is sent the small ones by their owners, fetches the rest by their names from whoever
// has them, checks them, and serves them in turn.
//
// Layers are a cache: they are never synced. They are checked against a signed root as they come, and against their
// checksums as they are read from disk. A lost one costs asks until it is
// fetched again, and never an answer.
package keeper

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/summary/view"
)

// Config is what a keeper needs of its node.
type Config struct {
	Self wire.NodeID
	Own  manifest.Layers // this node's own layers
	View *view.Table     // names the layers; the keeper sets Entry.Synced
	Net  wire.Net
	FS   vfs.FS
	Rand *rand.Rand
	// Started is when the process did.
	Started clock.Instant
	// Budget is the bytes of layers to hold. The slices of the node's group, its duties, are kept past it up to MaxDuties.
	Budget, MaxDuties int64
	// OwnOnly says that this is a member's second machine, which sends and serves its own layers, and keeps no others.
	OwnOnly bool
	// ThinLine, if not nil, reports whether layers must leave most of the uplink to writes.
	ThinLine func() bool
	// Wake asks for an early Tick. It must not block.
	Wake func()
}

// Stats describes a keeper.
type Stats struct {
	Layers, Bytes, Files     int64 // held now
	MessagesReceived         uint64
	BytesSent, BytesReceived uint64
	Fetched                  uint64 // layers
	Rejected                 uint64 // unreadable messages, and layers that failed their check
	DiskErrors               uint64
}

// idle is what Tick returns when nothing is waited for.
const idle = time.Minute

// Keeper is a core without network I/O. It is safe for concurrent use, but only
// one Tick may run at a time.
type Keeper struct {
	cfg     Config
	shelves shelves

	// inbox has a lock of its own, so that gossip never waits for the disk.
	inbox struct {
		sync.Mutex
		changed []wire.NodeID
	}
	small        atomic.Bool  // the alliance is
	spare        atomic.Bool  // this node has no duties
	sharedGroups atomic.Int64 // groups, for reading without the lock

	mu              sync.Mutex
	now             time.Duration
	roster          *roster.Roster
	groups          int
	group           int           // this node's
	members         []wire.NodeID // of that group
	keepers         *view.Keepers
	owners          []owner            // by NodeID
	served, relayed []ratelimit.Bucket // by NodeID
	relay           relay
	serving         ratelimit.Bucket
	receiving       ratelimit.Bucket          // under transferLimit
	lastSent        map[wire.NodeID]sentChunk // by receiver
	nextPump        time.Duration             // when the next Tick is due for the fetches
	fetching        []*fetch
	delivery        delivery
	role
	plan
	disk
	stock
	nextTidy time.Duration
	out      []byte
	stats    Stats
}

// Open finds the layers that an earlier run left on disk. They are checked when
// a manifest names them.
func Open(cfg Config) (*Keeper, error) {
	k := &Keeper{cfg: cfg, lastSent: map[wire.NodeID]sentChunk{}, stock: stock{opener: tier.Open}, role: role{beats: map[wire.NodeID]time.Duration{}}}
	if err := k.scan(); err != nil {
		return nil, fmt.Errorf("list kept layers: %w", err)
	}
	k.followRoster()
	k.setRole(k.firstRole(), cfg.Started)
	return k, nil
}

// Concerns reports whether this node may want any of the layers that a manifest lists.
func (k *Keeper) Concerns(m *manifest.Manifest) bool {
	groups := int(k.sharedGroups.Load())
	return !k.cfg.OwnOnly && m.Owner != k.cfg.Self && (k.small.Load() || !k.spare.Load() && manifest.KeepsAny(manifest.Group(k.cfg.Self, groups), groups, m.Owner))
}

// Changed says that an owner's manifest in the view lists other layers than
// before. It reports whether that is worth an early Tick.
func (k *Keeper) Changed(id wire.NodeID) bool {
	k.inbox.Lock()
	defer k.inbox.Unlock()
	k.inbox.changed = append(k.inbox.changed, id)
	return k.small.Load()
}

// Stats returns the counters.
func (k *Keeper) Stats() Stats {
	k.mu.Lock()
	defer k.mu.Unlock()
	stats := k.stats
	stats.Files = int64(len(k.packs))
	return stats
}

// Tick does what is due, and returns how long it is until the next Tick. The
// caller must tick every few seconds in any case: a layer that does not come unasked does not ask for one.
func (k *Keeper) Tick(now time.Duration) time.Duration {
	k.inbox.Lock()
	changed := k.inbox.changed
	k.inbox.changed = nil
	k.inbox.Unlock()

	k.mu.Lock()
	defer k.mu.Unlock()
	k.now = now
	k.followRoster()
	for _, id := range changed {
		k.relist(id)
	}
	wait := min(k.passOn(), k.replan(), k.pump())
	if k.nextPump = now + wait; now >= k.nextTidy {
		k.nextTidy = now + tidyEvery
		k.tidy()
	}
	return wait
}

// followRoster makes room for new members, forgets removed ones, and notes who keeps.
func (k *Keeper) followRoster() {
	var r *roster.Roster
	k.cfg.View.Read(func(s *view.State) { r, k.keepers = s.Roster, s.Keepers })
	if r == k.roster {
		return
	}
	k.roster, k.stale = r, true
	small := len(r.Members) < largeAlliance
	regrouped := k.groups != manifest.Groups(r) || small != k.small.Load()
	k.groups = len(k.keepers.ByGroup)
	k.group = manifest.Group(k.cfg.Self, k.groups)
	k.members = manifest.GroupMembers(r)[k.group]
	k.sharedGroups.Store(int64(k.groups))
	k.small.Store(small)
	known := len(k.owners)
	k.owners = append(k.owners, make([]owner, r.Slots()-len(k.owners))...)
	k.served = append(k.served, make([]ratelimit.Bucket, r.Slots()-len(k.served))...)
	k.relayed = append(k.relayed, make([]ratelimit.Bucket, r.Slots()-len(k.relayed))...)
	for id := range known {
		if _, ok := r.ByID(wire.NodeID(id)); !ok || regrouped {
			k.relist(wire.NodeID(id))
		}
	}
}

func (k *Keeper) manifest(id wire.NodeID) (m *manifest.Manifest) {
	k.cfg.View.Read(func(s *view.State) { m = s.Entries[id].Manifest })
	return m
}
